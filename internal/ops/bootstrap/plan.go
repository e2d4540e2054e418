package bootstrap

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// Plan is an operator's choices for a new cluster. Zero asks for the default.
type Plan struct {
	// The host of each node. A host that is named again runs one more node,
	// on the next ports up.
	North, South, Witness []string
	APIPort, PeerPort     int

	Shards, Copies, Seats int
	Lease                 time.Duration
	StandInAfter          string // A duration, or "never".
	VolumeBytes           string // A size.
	Archive               string // As in north=URL,south=URL.
	KeepLocal             string // Such as 30d.
	PlainAccounts         string // As in the configuration.
	CoolingOff            string // Likewise.
}

// The ports of a host's first node.
const (
	DefaultAPIPort  = 7401
	DefaultPeerPort = 7501
)

// Config lays the cluster out. The result is ready for Create, which checks it.
func (p Plan) Config() (*config.Config, error) {
	standIn, err := config.ParseStandIn(cmp.Or(p.StandInAfter, config.DefaultStandInAfter.String()))
	if err != nil {
		return nil, err
	}
	c := &config.Config{
		Shards:        cmp.Or(p.Shards, config.DefaultShards(max(len(p.North), len(p.South)))),
		Copies:        cmp.Or(p.Copies, min(2, len(p.North), len(p.South))),
		FirstProtocol: protocol.Newest,
		Lease:         cmp.Or(p.Lease, config.DefaultLease),
		StandInAfter:  standIn,
		WitnessBudget: config.DefaultWitnessBudget,
	}
	c.Seats = cmp.Or(p.Seats, config.DefaultSeats(c.Copies, len(p.Witness)))
	if c.VolumeBytes, err = config.ParseVolumeBytes(p.VolumeBytes); err != nil {
		return nil, err
	}
	if err = cmp.Or(c.SetKeepLocal(p.KeepLocal), c.SetPlainAccounts(p.PlainAccounts), c.SetCoolingOff(p.CoolingOff)); err != nil {
		return nil, err
	}
	if c.Archive, err = config.ParseArchive(p.Archive); err != nil {
		return nil, err
	}

	for i, hosts := range [][]string{p.North, p.South, p.Witness} {
		site := topology.North + topology.Site(i)
		if len(hosts) == 0 || len(hosts) > topology.MaxNumber {
			return nil, fmt.Errorf("%s has %d hosts: name 1 to %d, as in --%[1]s 10.0.0.1,10.0.0.2", site, len(hosts), topology.MaxNumber)
		}
		for j, host := range hosts {
			n, err := p.Node(c, topology.Node(site, j+1), host)
			if err != nil {
				return nil, err
			}
			c.Nodes = append(c.Nodes, n)
		}
	}
	return c, nil
}

// Node lays out one more node of c, on a host that may already have some.
func (p Plan) Node(c *config.Config, id topology.NodeID, host string) (config.Node, error) {
	host = ParseHost(host)
	if _, err := netip.ParseAddr(host); err != nil && !hostName.MatchString(host) {
		return config.Node{}, fmt.Errorf("%q is not a host: give names or IP addresses with commas between them, and ports with --port and --peer-port", host)
	}
	apiPort, peerPort := usualPorts(c)
	p.APIPort, p.PeerPort = cmp.Or(p.APIPort, apiPort), cmp.Or(p.PeerPort, peerPort)
	for offset := 0; ; offset++ {
		n := p.node(id, host, offset)
		if !slices.ContainsFunc(c.Nodes, func(other config.Node) bool { return other.URL == n.URL || other.PeerAddress == n.PeerAddress }) {
			return n, nil
		}
	}
}

var hostName = regexp.MustCompile(`^[a-z0-9_][a-z0-9._-]*$`)

// ParseHost returns the one spelling of a host as it was typed. An IPv6 address may have its brackets.
func ParseHost(typed string) string { return strings.Trim(input.Word(typed), "[]") }

// usualPorts returns the pair that most of c's nodes have, which firewalls are likely to allow. Of equals it takes the first.
func usualPorts(c *config.Config) (api, peer int) {
	usual, count := [2]int{DefaultAPIPort, DefaultPeerPort}, make(map[[2]int]int)
	for _, n := range c.Nodes {
		pair := [2]int{portOf(n.APIAddress()), portOf(n.PeerAddress)}
		if count[pair]++; count[pair] > count[usual] {
			usual = pair
		}
	}
	return usual[0], usual[1]
}

func portOf(address string) int {
	_, port, _ := net.SplitHostPort(address) // The configuration has been checked.
	number, _ := strconv.Atoi(port)
	return number
}

func (p Plan) node(id topology.NodeID, host string, offset int) config.Node {
	apiPort := strconv.Itoa(p.APIPort + offset)
	peerPort := strconv.Itoa(p.PeerPort + offset)
	// Behind NAT a machine does not own the address at which it is reached.
	scheme, listen := "https://", "0.0.0.0"
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		scheme, listen = "http://", host
	}
	return config.Node{
		ID:          id,
		URL:         scheme + net.JoinHostPort(host, apiPort),
		PeerAddress: net.JoinHostPort(host, peerPort),
		APIListen:   net.JoinHostPort(listen, apiPort),
		PeerListen:  net.JoinHostPort(listen, peerPort),
	}
}
