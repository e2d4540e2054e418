package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
)

const (
	recordsPerPage = 1000 // The API's limit.
	pagesAhead     = 8
)

// RecordsBackward yields a market's records of every kind, from a position down to the first. So it
// yields a bet's cancels and releases before the bet. Take the position from [Client.ReadMarket].
// An error is the last item.
func (c *Client) RecordsBackward(ctx context.Context, market string, position uint64) iter.Seq2[*Record, error] {
	type page struct {
		records []*Record
		err     error
	}
	return func(yield func(*Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var asked []chan page
		for unasked := position; unasked > 0 || len(asked) > 0; asked = asked[1:] {
			for unasked > 0 && len(asked) < pagesAhead {
				count, answer := min(unasked, recordsPerPage), make(chan page, 1)
				unasked -= count
				asked = append(asked, answer)
				read := Read{Market: market, After: unasked, Limit: uint32(count), AllKinds: true}
				go func() {
					records, err := c.wholePage(ctx, read)
					answer <- page{records, err}
				}()
			}
			p := <-asked[0]
			if p.err != nil {
				yield(nil, p.err)
				return
			}
			for _, r := range slices.Backward(p.records) {
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}

// wholePage reads records that are known to exist. They never change, so any replica that has them will do.
func (c *Client) wholePage(ctx context.Context, read Read) ([]*Record, error) {
	var err error
	for _, read.Local = range []bool{true, false} {
		var page *Reading
		if page, err = c.ReadMarket(ctx, read); err == nil && len(page.Records) == int(read.Limit) {
			return page.Records, nil
		}
	}
	if err == nil {
		err = fmt.Errorf("%w: %s has no record at position %d", ErrNotFound, read.Market, read.After+uint64(read.Limit))
	}
	return nil, err
}
