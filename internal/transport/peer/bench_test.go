package peer

import (
	"runtime"
	"strconv"
	"testing"
	"time"
)

// BenchmarkSend measures frames on their way through a direct connection.
func BenchmarkSend(b *testing.B) {
	for _, size := range []int{200, 64 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			p := newPair(b, 0)
			p.config.Nodes[0].Via = nil
			n := p.start(north, 1)
			p.start(south, 2, func(o *Options) { o.Receive = func(Sender, Channel, []byte) {} })
			payload := make([]byte, size)
			p.eventually("they connect", func() bool { return n.Send(south, Live, payload) })
			b.SetBytes(int64(size))
			for b.Loop() {
				for !n.Send(south, Live, payload) {
					runtime.Gosched()
				}
			}
		})
	}
}

// BenchmarkReturn times a dead peer's return, up to the first frame that
// reaches it from 35 ms away.
func BenchmarkReturn(b *testing.B) {
	p := newPair(b, 17500*time.Microsecond)
	n, s := p.start(north, 1), p.start(south, 2)
	p.reach(n, s, Live, "first")
	for b.Loop() {
		b.StopTimer()
		p.power[south].Shut()
		s.Close()
		time.Sleep(2 * maxMissedHeartbeats * heartbeatEvery)
		b.StartTimer()
		p.power[south].Open()
		s = p.start(south, s.opts.Boot+1)
		p.reach(n, s, Live, "again")
	}
}
