// Package lookup dials hosts by name, and waits for a name server only the first time.
//
// A name server often dies with its region. The system's resolver then takes 5 s or more for every name, which is longer
// than Homeward waits for a node. So a name's last addresses are used at once, and looked up again meanwhile.
// A host that has moved is reached by the dial after that.
package lookup

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxNames is far above the hosts of any cluster. Past it, every name is forgotten.
	maxNames = 4096
	// maxLookup outlasts the resolver's own tries of three silent name servers.
	maxLookup = 40 * time.Second
	// nextAddressAfter is the head start of each of a host's addresses over the next, as in RFC 8305.
	nextAddressAfter = 250 * time.Millisecond
)

// System asks the system's resolver. A process needs no other.
var System = New(net.DefaultResolver.LookupHost)

// Names remembers the addresses of hosts. Any goroutine may use it.
type Names struct {
	lookUp func(ctx context.Context, host string) ([]string, error)

	mu    sync.Mutex
	known map[string]*name
}

// name is guarded by the mutex of its Names.
type name struct {
	addresses []string      // The last that were found. A failure leaves them.
	err       error         // Of the last lookup.
	first     chan struct{} // Closed when the first lookup has ended.
	asking    bool
}

// New returns Names that know no host yet.
func New(lookUp func(ctx context.Context, host string) ([]string, error)) *Names {
	return &Names{lookUp: lookUp, known: make(map[string]*name)}
}

// Find returns a host's addresses. A lookup goes on if ctx ends, so that a later call has its result.
func (ns *Names) Find(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	n := ns.refresh(host)
	select {
	case <-n.first:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if len(n.addresses) == 0 {
		return nil, n.err
	}
	return n.addresses, nil
}

// refresh starts a lookup, unless one is under way.
func (ns *Names) refresh(host string) *name {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n, seen := ns.known[host]
	if !seen {
		if len(ns.known) >= maxNames {
			clear(ns.known)
		}
		n = &name{first: make(chan struct{})}
		ns.known[host] = n
	}
	if n.asking {
		return n
	}
	n.asking = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxLookup)
		defer cancel()
		addresses, err := ns.lookUp(ctx, host)
		ns.mu.Lock()
		defer ns.mu.Unlock()
		if n.asking, n.err = false, err; err == nil {
			n.addresses = addresses
		}
		if !seen {
			close(n.first)
		}
	}()
	return n
}

// Dial has the form of net.Dialer's DialContext.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Through returns a Dial that finds the host, and gives its addresses to dialer. The dialer's Timeout leaves out the lookup.
func (ns *Names) Through(dialer *net.Dialer) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		addresses, err := ns.Find(ctx, host)
		if err != nil {
			return nil, err
		}
		return firstToConnect(ctx, addresses, func(ctx context.Context, ip string) (net.Conn, error) {
			return dialer.DialContext(ctx, network, net.JoinHostPort(ip, port))
		})
	}
}

// firstToConnect starts on the next address when one fails or is slow. If all fail, it returns the first error.
func firstToConnect(ctx context.Context, addresses []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failures []error
	for started := 0; len(failures) < len(addresses); {
		if started < len(addresses) {
			go func(address string) {
				conn, err := dial(ctx, address)
				select {
				case results <- result{conn, err}:
				case <-over:
					if err == nil {
						_ = conn.Close()
					}
				}
			}(addresses[started])
			started++
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			failures = append(failures, r.err)
		case <-time.After(nextAddressAfter):
		}
	}
	return nil, failures[0]
}
