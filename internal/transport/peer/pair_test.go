package peer

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
	"github.com/kestrel-odds/homeward/internal/transport/poll"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

var (
	north   = topology.Node(topology.North, 1)
	south   = topology.Node(topology.South, 1)
	witness = topology.Node(topology.Witness, 1)
)

// patience bounds a wait for something that must happen. It is no measure of speed.
const patience = 30 * time.Second

// pair is a cluster in which North and South may run, with a relay between them.
type pair struct {
	testing.TB
	dir    string
	config *config.Config
	toward map[topology.NodeID]*relay.Gate // The link's direction that ends there.
	power  map[topology.NodeID]*relay.Gate
}

func newPair(t testing.TB, delay time.Duration) *pair {
	hosts := []string{"127.0.0.1"}
	c, err := bootstrap.Plan{North: hosts, South: hosts, Witness: hosts}.Config()
	p := &pair{TB: t, dir: t.TempDir(), config: c}
	p.must(err)
	p.must(bootstrap.Create(p.dir, c, "cluster.json"))
	for i := range c.Nodes {
		c.Nodes[i].PeerListen = p.freeAddress()
		c.Nodes[i].PeerAddress = c.Nodes[i].PeerListen
	}
	p.toward = map[topology.NodeID]*relay.Gate{north: {}, south: {}}
	p.power = map[topology.NodeID]*relay.Gate{north: {}, south: {}}
	r := relay.New()
	t.Cleanup(r.Close)
	for i := range 2 {
		from, to := &c.Nodes[i], c.Nodes[1-i]
		front, err := socket.Listen("127.0.0.1:0")
		p.must(err)
		from.Via = map[topology.NodeID]string{to.ID: front.Addr().String()}
		r.Serve(front, relay.Route{
			Target: to.PeerListen, Delay: delay,
			Forward: p.toward[to.ID], Back: p.toward[from.ID],
			Caller: p.power[from.ID], Callee: p.power[to.ID],
		})
	}
	return p
}

// freeAddress stays reserved until the test ends, so that no other test takes it.
func (p *pair) freeAddress() string {
	address, release, err := rig.ReserveAddress()
	p.must(err)
	p.Cleanup(release)
	return address
}

func (p *pair) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) eventually(what string, happened func() bool) {
	p.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("gave up waiting until %s", what)
		}
	}
}

// member is a running mesh, and all that it has received and logged.
type member struct {
	*Mesh
	mu       sync.Mutex
	received []delivery
	log      strings.Builder
}

type delivery struct {
	from    Sender
	channel Channel
	payload string
}

func (p *pair) start(id topology.NodeID, boot topology.Boot, changes ...func(*Options)) *member {
	m := new(member)
	own := *p.config
	own.Nodes = slices.Clone(own.Nodes)
	opts := Options{
		Config: &own, Credentials: p.credentials(id), Self: id, Boot: boot,
		Disk:    func() (topology.Incarnation, topology.Mark) { return 7, 9 },
		Peers:   map[topology.NodeID]string{north: p.config.Nodes[0].PeerAddress, south: p.config.Nodes[1].PeerAddress},
		InForce: func() protocol.Version { return protocol.Oldest },
		Poller:  p.poller(),
		Receive: m.receive,
		Log:     slog.New(slog.NewTextHandler(m, nil)),
	}
	for _, change := range changes {
		change(&opts)
	}
	var err error
	m.Mesh, err = Listen(opts)
	p.must(err)
	p.Cleanup(m.Close)
	return m
}

// poller returns one that is waited on until the test ends.
func (p *pair) poller() *poll.Poller {
	poller, err := poll.New()
	p.must(err)
	ctx := p.Context()
	var waiter sync.WaitGroup
	waiter.Go(func() {
		defer poller.Close()
		for ctx.Err() == nil && poller.Wait(time.Now().Add(patience)) == nil {
		}
	})
	p.Cleanup(func() {
		poller.Wake()
		waiter.Wait()
	})
	return poller
}

func (p *pair) credentials(id topology.NodeID) *credentials.Folder {
	n, _ := p.config.Node(id)
	folder, err := p.config.OpenCredentials(n)
	p.must(err)
	return folder
}

// reach sends payload again and again, until it has arrived.
func (p *pair) reach(from, to *member, ch Channel, payload string) {
	p.Helper()
	p.eventually(payload+" arrives", func() bool {
		from.Send(to.opts.Self, ch, []byte(payload))
		return to.has(payload)
	})
}

func (m *member) receive(from Sender, ch Channel, payload []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.received = append(m.received, delivery{from, ch, string(payload)})
}

func (m *member) deliveries() []delivery {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.received
}

func (m *member) has(payload string) bool {
	return slices.ContainsFunc(m.deliveries(), func(d delivery) bool { return d.payload == payload })
}

func (m *member) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(line)
}

func (m *member) logged(text string) func() bool {
	return func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return strings.Contains(m.log.String(), text)
	}
}
