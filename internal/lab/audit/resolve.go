package audit

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	// resolveWindow bounds the resolves that one client has in flight on streams. Fewer
	// bets than this are settled with a call each, which relies on nothing in the SDK.
	resolveWindow = 1 << 14
	// One client is held back by its own goroutines long before a cluster is.
	maxResolvers  = 8
	resolveLinger = 5 * time.Millisecond
)

// resolve settles keys, and returns the history of doing so.
func (c *cluster) resolve(ctx context.Context, keys []history.Key) (*history.History, error) {
	if len(keys) > resolveWindow || slices.ContainsFunc(keys, func(k history.Key) bool { return !k.IsBet() }) {
		return c.resolveOnStreams(ctx, keys)
	}
	h := history.New()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency())
	for _, key := range keys {
		group.Go(func() error {
			e := history.Entry{Op: history.Resolve, Key: key, Sent: h.Now()}
			ask := &homewardv1.ResolveBetRequest{Market: key.Market, Account: key.Account, RequestId: key.RequestID}
			return c.persist(ctx, &c.anywhere, func(ctx context.Context, n *probe.Node) error {
				answer, err := n.Bets.ResolveBet(ctx, connect.NewRequest(ask))
				if err != nil {
					return fmt.Errorf("resolve %s: %w", key, err)
				}
				e.Answered, e.Result = h.Now(), history.OK
				e.Record, e.DurableIn = history.RecordOf(answer.Msg.GetRecord()), history.SitesOf(answer.Msg.GetDurableIn())
				h.Add(&e)
				return nil
			})
		})
	}
	return h, group.Wait()
}

// resolveOnStreams is for the millions of keys that an overload leaves in doubt.
func (c *cluster) resolveOnStreams(ctx context.Context, keys []history.Key) (*history.History, error) {
	h, resolvers := history.New(), min(1+runtime.GOMAXPROCS(0)/3, maxResolvers)
	group, ctx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(keys, max(resolveWindow, len(keys)/resolvers+1)) {
		group.Go(func() error { return c.resolveShare(ctx, share, h) })
	}
	return h, group.Wait()
}

func (c *cluster) resolveShare(ctx context.Context, keys []history.Key, h *history.History) error {
	// A full window waits in queues on purpose, so a hedge would only add work.
	sdk, err := client.New(c.access, client.Options{Patience: c.patience, HedgeAfter: answerTimeout / 2, Linger: resolveLinger})
	if err != nil {
		return err
	}
	defer sdk.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	window := make(chan struct{}, resolveWindow)
	var open sync.WaitGroup
	for i := 0; i < len(keys) && ctx.Err() == nil; i++ {
		window <- struct{}{}
		open.Add(1)
		sent := h.Now()
		done := func(r client.Result) {
			if r.Err != nil {
				fail(fmt.Errorf("resolve %s: %w", keys[i], r.Err))
			} else {
				h.Add(&history.Entry{
					Op: history.Resolve, Key: keys[i], Sent: sent, Answered: h.Now(), Result: history.OK,
					Record: history.RecordOf(r.Receipt.Record), DurableIn: history.SitesOf(r.Receipt.DurableIn),
				})
			}
			<-window
			open.Done()
		}
		if err := sdk.Send(client.Call{Request: client.Resolve{Market: keys[i].Market, Account: keys[i].Account, RequestID: keys[i].RequestID, Kind: client.Kind(keys[i].Kind)}, Done: done}); err != nil {
			done(client.Result{Err: err})
		}
	}
	open.Wait()
	return context.Cause(ctx)
}
