package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lossyDelay = 17500 * time.Microsecond // each way, so that the sites are 35 ms apart
	lossyShare = 0.01
)

// Wire carries every packet between the nodes of a cluster from init, late, and loses some. TCP is the kernel's own, with packets of 1,500 bytes.
// It needs the network namespace that a plan with lossy is given, and cannot tell sites apart, so each should have one node.
type Wire struct {
	carried, lost atomic.Int64
}

func newWire(peerPort int) *Wire {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		unplayable("opening /dev/net/tun: " + err.Error())
	}
	request, err := unix.NewIfreq("wire")
	must(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	divert := "tc filter add dev lo egress protocol ip u32 match ip %s %d 0xffff action mirred egress redirect dev wire"
	for _, command := range []string{
		"ip link set lo mtu 1500", "ip link set wire up txqueuelen 10000", "tc qdisc add dev lo clsact",
		fmt.Sprintf(divert, "sport", peerPort), fmt.Sprintf(divert, "dport", peerPort),
	} {
		network(command)
	}
	for setting, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		for _, device := range []string{"all", "wire"} {
			must(os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/"+setting, []byte(value), 0))
		}
	}

	type packet struct {
		due   time.Time
		bytes []byte
	}
	w, flying := new(Wire), make(chan packet, 1<<16)
	go func() {
		for {
			bytes := make([]byte, 1600)
			n, err := unix.Read(fd, bytes)
			switch {
			case err != nil:
			case rand.Float64() < lossyShare:
				w.lost.Add(1)
			default:
				flying <- packet{time.Now().Add(lossyDelay), bytes[:n]}
			}
		}
	}()
	go func() {
		for p := range flying {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(fd, p.bytes) // one more that is lost
			w.carried.Add(1)
		}
	}()
	return w
}

// network runs a command of iproute2.
func network(command string) {
	words := strings.Fields(command)
	if out, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		unplayable(fmt.Sprintf("%s: %v: %s", command, err, lastLines(string(out), 1)))
	}
}

// keepsUp judges each five seconds of a lossy run before its first fault. A region that is behind is one for which the witness stands in.
// docs/performance.md measured that for 0.4% of the answers. The limit is 5%.
func (l *Liveness) keepsUp() {
	const from, span = 2 * second, 5 * second
	until := l.Length
	for _, p := range l.Trial.Played {
		if p.Harms != 0 {
			until = min(until, p.At)
		}
	}
	for at := from; at+span <= until; at += span {
		answers, stoodIn := 0, 0
		for a := range l.Answers.all() {
			if a.Kind != lookup && at <= a.At && a.At < at+span {
				answers++
				stoodIn += count(a.DurableIn&3 != 3)
			}
		}
		l.KeptUp = append(l.KeptUp, fmt.Sprintf("%d/%d", stoodIn, answers))
		if due := l.Trial.Rate * int(span/second); 20*stoodIn > answers || answers < due*9/10 {
			l.blame("loss-leaves-no-region-behind", at, at+span, "from %s to %s s, %d bets were due, and the witness stood in for %d of %d answers", secs(at), secs(at+span), due, stoodIn, answers)
		}
	}
}
