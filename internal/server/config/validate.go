package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const (
	maxShards = 1024
	// A shorter lease would run out between two renewals across the regions.
	minLease, maxLease = 200 * time.Millisecond, 8 * time.Second
	// That wait may follow a whole failover, and bets must go on within 10 s.
	minStandIn, maxStandIn = time.Millisecond, 2 * time.Second
	minWitnessBudget       = 1 << 10
)

var (
	clusterPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`) // It is part of a certificate's name.
	hashPattern    = regexp.MustCompile(`^[0-9a-f]{64}$`)
	hostPattern    = regexp.MustCompile(`^[A-Za-z0-9._:%-]*$`)
)

// Validate returns the first thing that is wrong with the configuration.
func (c *Config) Validate() error {
	return cmp.Or(c.checkShape(), c.checkTuning(), c.checkTokens(), c.checkNodes(), c.checkSites())
}

func (c *Config) checkShape() error {
	switch {
	case !clusterPattern.MatchString(c.Cluster):
		return fmt.Errorf("cluster is %q: use the id that `homeward init` wrote", c.Cluster)
	case c.Shards < 1 || c.Shards > maxShards:
		return fmt.Errorf("shards is %d: use 1 to %d", c.Shards, maxShards)
	case c.Copies != 1 && c.Copies != 2:
		return fmt.Errorf("copies is %d: use 1 or 2", c.Copies)
	case c.Seats != 1 && c.Seats != 3:
		return fmt.Errorf("seats is %d: use 1 or 3", c.Seats)
	case c.Seats > 2*c.Copies:
		return errors.New("with 3 seats and 1 copy the witness would be a majority by itself: use 1 seat or 2 copies")
	}
	return nil
}

func (c *Config) checkTuning() error {
	switch {
	case c.Lease < minLease || c.Lease > maxLease:
		return fmt.Errorf("lease is %v: use %v to %v", c.Lease, minLease, maxLease)
	case c.StandInAfter != 0 && (c.StandInAfter < minStandIn || c.StandInAfter > maxStandIn):
		return fmt.Errorf(`stand_in_after is %v: use %v to %v, or "never"`, c.StandInAfter, minStandIn, maxStandIn)
	case c.WitnessBudget < minWitnessBudget:
		return fmt.Errorf("witness_budget is %d bytes: use %s or more", c.WitnessBudget, formatSize(minWitnessBudget))
	}
	return nil
}

func (c *Config) checkTokens() error {
	if len(c.TokenHashes) == 0 {
		return errors.New("token_hashes is empty, so no client could call: add the SHA-256 of a token")
	}
	for i, hash := range c.TokenHashes {
		// The value is not quoted back, in case it is the token itself.
		if !hashPattern.MatchString(hash) {
			return fmt.Errorf("entry %d of token_hashes is not 64 hex digits: use `printf %%s TOKEN | sha256sum`", i+1)
		}
	}
	return nil
}

func (c *Config) checkSites() error {
	for _, region := range []topology.Site{topology.North, topology.South} {
		if n := c.Count(region); n < c.Copies {
			return fmt.Errorf("copies is %d, and %s has %d node(s): each copy needs a node of its own", c.Copies, region, n)
		}
	}
	if n := c.Count(topology.Witness); n < c.Seats {
		return fmt.Errorf("seats is %d, and the witness has %d node(s): each seat needs a node of its own", c.Seats, n)
	}
	return nil
}

func (c *Config) checkNodes() error {
	named := make(map[topology.NodeID]bool)
	users := make(map[string]topology.NodeID)
	for _, n := range c.Nodes {
		if named[n.ID] {
			return fmt.Errorf("node %s is listed twice: remove or rename one", n.ID)
		}
		named[n.ID] = true
		if err := cmp.Or(n.check(), c.checkVia(n)); err != nil {
			return fmt.Errorf("node %s: %w", n.ID, err)
		}
		for _, address := range []string{n.URL, n.PeerAddress} {
			if other, taken := users[address]; taken {
				return fmt.Errorf("%s and %s are both at %s: give each an address of its own", other, n.ID, address)
			}
			users[address] = n.ID
		}
	}
	return nil
}

func (n Node) check() error {
	switch {
	case n.DataDir == "":
		return errors.New("data_dir is missing: name the folder that holds the node's data")
	case n.Credentials == "":
		return errors.New("credentials is missing: name the folder that holds the node's certificate")
	case n.APIListen != "" && n.APIListen == n.PeerListen:
		return fmt.Errorf("api_listen and peer_listen are both %s: give each a port of its own", n.APIListen)
	}
	return cmp.Or(
		CheckAddresses(n.URL, n.PeerAddress),
		checkAddress("api_listen", n.APIListen),
		checkAddress("peer_listen", n.PeerListen),
	)
}

// CheckAddresses checks where a node is said to be.
func CheckAddresses(forClients, forPeers string) error {
	if u, err := url.Parse(forClients); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return fmt.Errorf(`url is %q: use one such as "https://10.0.0.1:7401"`, forClients)
	}
	return checkAddress("peer_address", forPeers)
}

func (c *Config) checkVia(n Node) error {
	for peer, address := range n.Via {
		if _, ok := c.Node(peer); !ok || peer == n.ID {
			return fmt.Errorf("via names %s, which is not another node of this cluster: remove it", peer)
		}
		if err := checkAddress("via."+peer.String(), address); err != nil {
			return err
		}
	}
	return nil
}

func checkAddress(key, address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || portErr != nil || number == 0 || !hostPattern.MatchString(host) {
		return fmt.Errorf("%s is %q: use HOST:PORT, with a port from 1 to 65535", key, address)
	}
	return nil
}
