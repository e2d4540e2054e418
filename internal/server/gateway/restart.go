package gateway

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// restartNoteTime is how long a restart waits for its audit entry. After that it goes ahead without one.
const restartNoteTime = 2 * time.Second

// Successor is what a node would be after a restart. The program that would take over prints it
// for `serve --check`, and that may be another release, so fields may be added but never changed.
type Successor struct {
	Release        string           `json:"release"`
	OldestProtocol protocol.Version `json:"oldest_protocol"`
	NewestProtocol protocol.Version `json:"newest_protocol"`
	URL            string           `json:"url"`
	PeerAddress    string           `json:"peer_address"`
	TokenHashes    []string         `json:"token_hashes"`
	APIListen      string           `json:"api_listen"`
	PeerListen     string           `json:"peer_listen"`
	DataDir        string           `json:"data_dir"`
}

func (s nodeService) CheckRestart(ctx context.Context, _ *connect.Request[pb.CheckRestartRequest]) (*connect.Response[pb.CheckRestartResponse], error) {
	next, err := s.checkSuccessor(ctx)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.CheckRestartResponse{
		Release:  next.Release,
		Protocol: s.encodeProtocol(next.OldestProtocol, next.NewestProtocol),
	}), nil
}

func (s nodeService) Restart(ctx context.Context, req *connect.Request[pb.RestartRequest]) (*connect.Response[pb.RestartResponse], error) {
	if topology.Boot(req.Msg.Boot) != s.backend.Status().Boot {
		return done[pb.RestartResponse](nil)
	}
	if _, err := s.checkSuccessor(ctx); err != nil {
		return nil, err
	}
	if x := exchangeOf(ctx); !x.stillHolds(ctx, x.holds) {
		return nil, undecided(connect.CodeUnavailable, "this node cannot vouch for the token, since it is out of touch: restart it on its own machine", 0).err()
	}
	if err := ctx.Err(); err != nil { // The command was interrupted, and another may already have found this node sound.
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, restartNoteTime)
	defer cancel()
	_ = s.amend(ctx, registry.Change{Kind: registry.Noted, Detail: "restart " + s.self.String()}) // It logs a failure.
	s.restart()
	return done[pb.RestartResponse](nil)
}

// checkSuccessor refuses a restart that the node would not come back from, while it can still carry on.
func (s nodeService) checkSuccessor(ctx context.Context) (Successor, error) {
	next, err := s.successor()
	if err == nil {
		err = s.objectTo(next, callerOf(ctx))
	}
	if err != nil {
		return next, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the node would not come back, so it has not stopped: %w", err))
	}
	return next, nil
}

func (s nodeService) objectTo(next Successor, caller string) error {
	r, _ := s.backend.Registry()
	me, _ := s.config.Node(s.self)
	peerHost, _, _ := net.SplitHostPort(me.PeerAddress)
	speaks := protocol.Range{Oldest: next.OldestProtocol, Newest: next.NewestProtocol}
	isCaller := func(t registry.Token) bool { return t.Name == caller }
	switch {
	case speaks.Newest < r.InForce():
		return fmt.Errorf("release %s speaks protocol %v, and the cluster has moved on to %d: install a newer one", next.Release, speaks, r.InForce())
	case speaks.Oldest > r.InForce():
		return fmt.Errorf("release %s speaks protocol %v, and the cluster still uses %d: put first_protocol back if you have raised it, or else first upgrade to a release between", next.Release, speaks, r.InForce())
	case next.URL != me.URL || next.PeerAddress != me.PeerAddress:
		return fmt.Errorf("its configuration moves it to %s and %s, where the others would not look: add a node there, and remove this one", next.URL, next.PeerAddress)
	case mayStrand(me.APIListen, next.APIListen, me.Host()):
		return errUntried("api_listen", next.APIListen)
	case mayStrand(me.PeerListen, next.PeerListen, peerHost):
		return errUntried("peer_listen", next.PeerListen)
	case next.DataDir != me.DataDir:
		return errUntried("data_dir", next.DataDir)
	case !slices.ContainsFunc(r.Accepted(next.TokenHashes), isCaller):
		return fmt.Errorf("its configuration no longer has the token %s, which is asking: use one that it will accept", caller)
	}
	return nil
}

// mayStrand reports whether those who call a host might no longer find a node that listens on another address.
func mayStrand(listens, next, called string) bool {
	if next == listens {
		return false
	}
	_, port, _ := net.SplitHostPort(listens)
	nextHost, nextPort, _ := net.SplitHostPort(next)
	everywhere := nextHost == "" || net.ParseIP(nextHost).IsUnspecified()
	return nextPort != port || !everywhere && nextHost != called
}

func errUntried(key, value string) error {
	return fmt.Errorf("its configuration changes %s to %s, which cannot be tried while it runs: if that is meant, stop and start it on its own machine", key, value)
}

func (s *Server) encodeProtocol(oldest, newest protocol.Version) *pb.Protocol {
	r, _ := s.backend.Registry()
	return &pb.Protocol{InForce: uint32(r.InForce()), Oldest: uint32(oldest), Newest: uint32(newest)}
}
