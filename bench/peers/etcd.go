package peers

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	etcdWriters  = 32
	etcdMaxBatch = 500
	etcdPrefix   = "bets/"
)

var etcdSites = []string{"north", "south", "witness"}

// etcd has a member in each site, and its leader in North. It keeps no state for
// a market, so its writers need not take turns: a bet's order is its revision.
type etcd struct {
	program string
	client  *clientv3.Client // Of North's member.
}

// Etcd returns the etcd that is installed.
func Etcd() (System, error) {
	program, err := exec.LookPath("etcd")
	if err != nil {
		return nil, errors.New("etcd is not installed: apt-get install etcd-server")
	}
	return &etcd{program: program}, nil
}

func (e *etcd) start(ctx context.Context, on *machine, _ []string) error {
	addresses, err := freeAddresses(2 * len(etcdSites))
	if err != nil {
		return err
	}
	forClients, forPeers := addresses[:len(etcdSites)], addresses[len(etcdSites):]
	// A member has one address for all its peers, so what the witness asks of a
	// region takes the regions' delay. No commit waits for that link.
	var far, members []string
	for i, rtt := range []time.Duration{delays.RTT, delays.RTT, delays.WitnessRTT} {
		address, err := on.behindRelay(forPeers[i], rtt)
		if err != nil {
			return err
		}
		far, members = append(far, address), append(members, etcdSites[i]+"=http://"+address)
	}
	for i, site := range etcdSites {
		err := on.serve(site, e.program, "--name="+site, "--data-dir="+on.path(site), "--initial-cluster="+strings.Join(members, ","),
			"--listen-peer-urls=http://"+forPeers[i], "--initial-advertise-peer-urls=http://"+far[i],
			"--listen-client-urls=http://"+forClients[i], "--advertise-client-urls=http://"+forClients[i],
			fmt.Sprint("--max-txn-ops=", etcdMaxBatch), fmt.Sprint("--quota-backend-bytes=", int64(8<<30)), "--logger=zap", "--log-level=error")
		if err != nil {
			return err
		}
	}
	if e.client, err = dialEtcd(forClients[0]); err != nil {
		return err
	}
	return await(ctx, "a leader in North", func(ctx context.Context) error { return e.leadFromNorth(ctx, forClients) })
}

func dialEtcd(address string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
}

// leadFromNorth returns nil if North leads. If not, it asks whoever does to hand over.
func (e *etcd) leadFromNorth(ctx context.Context, addresses []string) error {
	status, err := e.client.Status(ctx, addresses[0])
	if err != nil || status.Leader == status.Header.MemberId {
		return err
	}
	errs := []error{errors.New("another member leads")}
	for _, address := range addresses[1:] {
		other, err := dialEtcd(address)
		if err == nil {
			_, err = other.MoveLeader(ctx, status.Header.MemberId)
			other.Close()
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (e *etcd) batching() batching {
	return batching{queues: 1, writersPerQueue: etcdWriters, maxBatch: etcdMaxBatch, queueOf: func(string) int { return 0 }}
}

// write puts the batch in one transaction, provided that none of its keys exists.
func (e *etcd) write(ctx context.Context, batch []*history.Entry) error {
	fresh, puts := make([]clientv3.Cmp, len(batch)), make([]clientv3.Op, len(batch))
	for i, b := range batch {
		key := etcdPrefix + b.Key.String()
		fresh[i] = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
		puts[i] = clientv3.OpPut(key, fmt.Sprint(b.Bet.Selection, uint8(b.Bet.Side), b.Bet.Price, b.Bet.Stake, liability(b.Bet)))
	}
	answer, err := e.client.Txn(ctx).If(fresh...).Then(puts...).Commit()
	if err == nil && !answer.Succeeded {
		err = errors.New("etcd holds a key that was never sent before")
	}
	return err
}

func (e *etcd) stored(ctx context.Context) (int64, error) {
	answer, err := e.client.Get(ctx, etcdPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return answer.Count, nil
}

func (e *etcd) disconnect() {
	if e.client != nil {
		e.client.Close()
	}
}
