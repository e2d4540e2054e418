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
	// Most books have a few records, and a call costs far more than they do. A
	// longer page is worth a call, which has a goroutine of its own to decode it.
	maxStreamedRecords = 32
	streamPatience     = 2 * time.Second
)

// openStreams returns a client that knows only some nodes, so that the audit still
// chooses whom it asks.
func openStreams(access client.Cluster, nodes ...*probe.Node) (*client.Client, error) {
	access.Nodes = nil
	for _, n := range nodes {
		access.Nodes = append(access.Nodes, client.Node{Name: n.Name, Site: history.SiteOf(n.Name).String(), URL: n.URL})
	}
	return client.New(access, client.Options{NoResend: true, KeepToListed: true, HedgeAfter: streamPatience})
}

// query asks for a book, and a page of its records.
type query struct {
	history.Book
	after uint64
	limit uint32
	local bool
}

// reading is the answer to a query. It is zero for a book that was never heard of.
type reading struct {
	view    history.View
	records []history.Record
}

// readFrom asks one node. Whatever the stream fails to bring is asked for again in a call.
func (c *cluster) readFrom(ctx context.Context, n *probe.Node, q query) (reading, error) {
	if q.limit <= maxStreamedRecords {
		streamCtx, cancel := context.WithTimeout(ctx, streamPatience)
		answer, err := q.stream(streamCtx, c.streams[n])
		if cancel(); err == nil || errors.Is(err, client.ErrNotFound) {
			return answer, nil
		}
	}
	answer, err := q.call(ctx, n)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return reading{}, nil
	}
	return answer, err
}

func (q query) stream(ctx context.Context, c *client.Client) (reading, error) {
	if q.Statement {
		answer, err := c.ReadAccount(ctx, client.AccountRead{Account: q.Name, After: q.after, Limit: q.limit, Local: q.local})
		return accountReading(answer), err
	}
	answer, err := c.ReadMarket(ctx, client.Read{Market: q.Name, After: q.after, Limit: q.limit, AllKinds: true, Local: q.local})
	return q.marketReading(answer), err
}

func (q query) call(ctx context.Context, n *probe.Node) (reading, error) {
	consistency := homewardv1.Consistency_CONSISTENCY_OWNER
	if q.local {
		consistency = homewardv1.Consistency_CONSISTENCY_LOCAL
	}
	if q.Statement {
		ask := &homewardv1.ReadAccountRequest{Account: q.Name, After: q.after, Limit: q.limit, Consistency: consistency}
		answer, err := n.Accounts.ReadAccount(ctx, connect.NewRequest(ask))
		if err != nil {
			return reading{}, err
		}
		return accountReading(answer.Msg), nil
	}
	ask := &homewardv1.ReadMarketRequest{Market: q.Name, After: q.after, Limit: q.limit, AllKinds: true, Consistency: consistency}
	answer, err := n.Markets.ReadMarket(ctx, connect.NewRequest(ask))
	if err != nil {
		return reading{}, err
	}
	return q.marketReading(answer.Msg), nil
}

func (q query) marketReading(answer *homewardv1.ReadMarketResponse) reading {
	r := reading{
		view:    history.ViewOf(answer),
		records: make([]history.Record, len(answer.GetRecords())),
	}
	for i, rec := range answer.GetRecords() {
		if rec.Market == q.Name {
			rec.Market = q.Name // Millions of records can share one copy of the name.
		}
		r.records[i] = history.RecordOf(rec)
	}
	return r
}

func accountReading(answer *homewardv1.ReadAccountResponse) reading {
	r := reading{view: history.AccountViewOf(answer), records: make([]history.Record, len(answer.GetEntries()))}
	for i, entry := range answer.GetEntries() {
		r.records[i] = history.LineOf(entry)
	}
	return r
}
