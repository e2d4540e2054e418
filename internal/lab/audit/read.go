package audit

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	// Most markets have a few records, and a call costs far more than they do. A
	// longer page is worth a call, which has a goroutine of its own to decode it.
	maxStreamedRecords = 32
	streamPatience     = 2 * time.Second
)

// openStream returns a client that knows one node, so that the audit still
// chooses whom it asks.
func openStream(access client.Cluster, n *probe.Node) (*client.Client, error) {
	access.Nodes = []client.Node{{Name: n.Name, Site: history.SiteOf(n.Name).String(), URL: n.URL}}
	return client.New(access, client.Options{NoResend: true, HedgeAfter: streamPatience})
}

// readFrom asks one node. It returns nil for a market that was never heard of.
// Whatever the stream fails to bring is asked for again in a call.
func (c *cluster) readFrom(ctx context.Context, n *probe.Node, ask *homewardv1.ReadMarketRequest) (*homewardv1.ReadMarketResponse, error) {
	if ask.Limit <= maxStreamedRecords {
		local := ask.Consistency == homewardv1.Consistency_CONSISTENCY_LOCAL
		streamCtx, cancel := context.WithTimeout(ctx, streamPatience)
		view, err := c.streams[n].ReadMarket(streamCtx, client.Read{Market: ask.Market, After: ask.After, Limit: ask.Limit, AllKinds: true, Local: local})
		if cancel(); err == nil || errors.Is(err, client.ErrNotFound) {
			return view, nil
		}
	}
	answer, err := n.Markets.ReadMarket(ctx, connect.NewRequest(ask))
	switch {
	case err == nil:
		return answer.Msg, nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, nil
	}
	return nil, err
}
