package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"
)

// RecordsBackward yields a market's records of every kind, from a position down to the first. So it
// yields a bet's cancels and releases before the bet. Take the position from [Client.ReadMarket].
// It asks for shorter pages where they are slow, as old ones from a store are. An error is the last item.
func (c *Client) RecordsBackward(ctx context.Context, market string, position uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var asked []*askedPage
		for window, unasked := widestWindow, position; unasked > 0 || len(asked) > 0; {
			for unasked > 0 && len(asked) < window.pagesAhead() {
				after := (unasked - 1) / window.pageSize() * window.pageSize()
				asked = append(asked, c.askForPage(ctx, window, Read{Market: market, After: after, Limit: uint32(unasked - after), AllKinds: true}))
				unasked = after
			}
			p := asked[0]
			<-p.done
			if p.err == errPageTooSlow {
				for _, other := range asked {
					other.cancel()
				}
				window, unasked, asked = p.window.narrowed(), p.last, nil
				continue
			} else if p.err != nil {
				yield(nil, p.err)
				return
			}
			window, asked = max(window, p.window.after(p.took)), asked[1:]
			for _, r := range slices.Backward(p.records) {
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}

// askedPage is a page that is read in the background.
type askedPage struct {
	window readWindow // That which sized it.
	last   uint64     // The position of its newest record.
	cancel context.CancelFunc

	done    chan struct{} // Closed once the rest is set.
	records []*Record
	took    time.Duration
	err     error
}

func (c *Client) askForPage(ctx context.Context, window readWindow, read Read) *askedPage {
	ctx, cancel := context.WithCancel(ctx)
	p := &askedPage{window: window, last: read.After + uint64(read.Limit), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		defer cancel()
		began := time.Now()
		p.records, p.err = c.wholePage(ctx, window, read)
		p.took = time.Since(began) - c.distance().nearest
	}()
	return p
}

// wholePage reads records that are known to exist. They never change, so any replica that has them will do.
func (c *Client) wholePage(ctx context.Context, window readWindow, read Read) ([]*Record, error) {
	var r Result
	for _, read.Local = range []bool{true, false} {
		if r = c.awaitPage(ctx, window, read); r.Err == nil && len(r.Reading.Records) == int(read.Limit) {
			return r.Reading.Records, nil
		}
	}
	if r.Err == nil {
		r.Err = fmt.Errorf("%w: %s has no record at position %d", ErrNotFound, read.Market, read.After+uint64(read.Limit))
	}
	return nil, r.Err
}
