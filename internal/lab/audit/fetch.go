package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	pageRecords  = 1000    // The most that the API returns at once.
	pagesAtOnce  = 16      // For one market.
	maxPositions = 1 << 31 // Keeps an absurd answer from exhausting memory.
)

// page is one region's records for a range of positions, and the read that ended it.
type page struct {
	region  *region
	records []history.Record
	view    history.View
}

// fetch learns from the owner how long a market's ledger is, reads that much of
// it from each region, and compares the two as it goes.
func (c *cluster) fetch(ctx context.Context, m *market) error {
	head, err := c.read(ctx, &c.anywhere, &homewardv1.ReadMarketRequest{Market: m.id}, 0)
	if err != nil {
		return fmt.Errorf("read %s from its owner: %w", m.id, err)
	}
	end := head.GetPosition()
	if end > maxPositions {
		return fmt.Errorf("%s claims that %s has %d records, which is more than can be audited", head.GetServedBy(), m.id, end)
	}
	m.final = append(m.final, history.ViewOf(head))

	var mu sync.Mutex
	pages := make([][]history.Record, (end+pageRecords-1)/pageRecords)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	for i := range pages {
		group.Go(func() error {
			after := uint64(i) * pageRecords
			copies, err := c.copies(ctx, m.id, after, min(after+pageRecords, end))
			if err != nil {
				return err
			}
			pages[i] = copies[0].records
			mu.Lock()
			defer mu.Unlock()
			m.checkCopies(copies, end)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	m.records = slices.Concat(pages...)
	return nil
}

func (m *market) checkCopies(copies []page, end uint64) {
	for _, p := range copies {
		m.checkLocal(p.view, p.region.site)
		if p.view.Position == end {
			m.final = append(m.final, p.view)
		}
	}
	if len(copies) < 2 {
		return
	}
	a, b := copies[0], copies[1]
	for i := range max(len(a.records), len(b.records)) {
		m.check(Identical, i < min(len(a.records), len(b.records)) && a.records[i] == b.records[i], func() string {
			return fmt.Sprintf("%s, but %s", a.describe(i), b.describe(i))
		})
	}
}

func (p page) describe(i int) string {
	if i >= len(p.records) {
		return fmt.Sprintf("%s has no record there", p.region.site)
	}
	return fmt.Sprintf("%s has %s", p.region.site, describe(&p.records[i]))
}

// copies reads the positions after one and up to another from every region
// that can serve them. It gives up on a region that cannot, and fails if none can.
func (c *cluster) copies(ctx context.Context, market string, after, end uint64) ([]page, error) {
	var copies []page
	var failures []error
	for _, r := range c.regions {
		p, err := c.page(ctx, r, market, after, end)
		if err != nil {
			r.giveUp(fmt.Errorf("it did not serve %s up to position %d: %w", market, end, err))
			failures = append(failures, fmt.Errorf("%s cannot be audited: %w", r.site, r.failed()))
			continue
		}
		copies = append(copies, p)
	}
	if len(copies) == 0 {
		return nil, errors.Join(failures...)
	}
	return copies, nil
}

func (c *cluster) page(ctx context.Context, r *region, market string, after, end uint64) (page, error) {
	p := page{region: r, records: make([]history.Record, 0, end-after)}
	for after < end {
		ask := &homewardv1.ReadMarketRequest{
			Market: market, After: after, Limit: uint32(end - after), Consistency: homewardv1.Consistency_CONSISTENCY_LOCAL, AllKinds: true,
		}
		answer, err := c.read(ctx, r, ask, end)
		if err != nil {
			return p, err
		}
		p.view = history.ViewOf(answer)
		reached := after
		for _, rec := range answer.GetRecords() {
			if rec.GetPosition() <= end {
				if rec.Market == market {
					rec.Market = market // Millions of records can share one copy of the name.
				}
				p.records = append(p.records, history.RecordOf(rec))
				reached = max(reached, rec.GetPosition())
			}
		}
		if reached == after {
			break // Records are missing, which the checks will report.
		}
		after = reached
	}
	return p, nil
}

// read repeats a read until the replica that serves it has reached a position.
// It returns nil for a market that was never heard of.
func (c *cluster) read(ctx context.Context, r *region, ask *homewardv1.ReadMarketRequest, position uint64) (*homewardv1.ReadMarketResponse, error) {
	if ask.Limit > 0 {
		weight := int64(max(leastPage, min(uint64(ask.Limit), position-min(position, ask.After))))
		if err := r.pages.Acquire(ctx, weight); err != nil {
			return nil, err
		}
		defer r.pages.Release(weight)
	}
	var view *homewardv1.ReadMarketResponse
	err := c.persist(ctx, r, func(ctx context.Context, n *probe.Node) (err error) {
		if view, err = c.readFrom(ctx, n, ask); err != nil {
			return err
		}
		if view.GetPosition() < position {
			return fmt.Errorf("the replica is still at position %d", view.GetPosition())
		}
		return nil
	})
	return view, err
}
