package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	pageRecords  = 1000    // The most that the API returns at once.
	pagesAtOnce  = 16      // For one book.
	maxPositions = 1 << 31 // Keeps an absurd answer from exhausting memory.
)

// page is one region's records for a range of positions, and the read that ended it.
type page struct {
	region  *region
	records []history.Record
	view    history.View
}

// fetch learns from the owner how long a book is, reads that much of
// it from each region, and compares the two as it goes.
func (c *cluster) fetch(ctx context.Context, b *book) error {
	head, err := c.read(ctx, &c.anywhere, query{Book: b.Book}, 0)
	if err != nil {
		return fmt.Errorf("read %s from its owner: %w", b.Name, err)
	}
	end := head.view.Position
	if end > maxPositions {
		return fmt.Errorf("%s claims that %s has %d records, which is more than can be audited", head.view.ServedBy, b.Name, end)
	}
	b.final = append(b.final, head.view)

	var mu sync.Mutex
	pages := make([][]history.Record, (end+pageRecords-1)/pageRecords)
	err = inParallel(ctx, len(pages), func(ctx context.Context, i int) error {
		after := uint64(i) * pageRecords
		copies, err := c.copies(ctx, b.Book, after, min(after+pageRecords, end))
		if err != nil {
			return err
		}
		pages[i] = copies[0].records
		mu.Lock()
		defer mu.Unlock()
		b.checkCopies(copies, end)
		return nil
	})
	b.records = slices.Concat(pages...)
	return err
}

// inParallel fetches some pages. Most books have one, and it gets no goroutine.
func inParallel(ctx context.Context, pages int, fetch func(context.Context, int) error) error {
	if pages == 1 {
		return fetch(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	for i := range pages {
		group.Go(func() error { return fetch(ctx, i) })
	}
	return group.Wait()
}

func (b *book) checkCopies(copies []page, end uint64) {
	for _, p := range copies {
		b.checkLocal(p.view, p.region.site)
		if p.view.Position == end {
			b.final = append(b.final, p.view)
		}
	}
	if len(copies) < 2 {
		return
	}
	north, south := copies[0], copies[1]
	for i := range max(len(north.records), len(south.records)) {
		b.check(Identical, i < min(len(north.records), len(south.records)) && north.records[i] == south.records[i], func() string {
			return fmt.Sprintf("%s, but %s", north.describe(i), south.describe(i))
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
func (c *cluster) copies(ctx context.Context, of history.Book, after, end uint64) ([]page, error) {
	var copies []page
	var failures []error
	for _, r := range c.regions {
		p, err := c.page(ctx, r, of, after, end)
		if err != nil {
			r.giveUp(fmt.Errorf("it did not serve %s up to position %d: %w", of.Name, end, err))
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

func (c *cluster) page(ctx context.Context, r *region, of history.Book, after, end uint64) (page, error) {
	p := page{region: r, records: make([]history.Record, 0, end-after)}
	for after < end {
		answer, err := c.read(ctx, r, query{Book: of, after: after, limit: uint32(end - after), local: true}, end)
		if err != nil {
			return p, err
		}
		p.view = answer.view
		reached := after
		for _, rec := range answer.records {
			if rec.Position <= end {
				p.records = append(p.records, rec)
				reached = max(reached, rec.Position)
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
func (c *cluster) read(ctx context.Context, r *region, q query, position uint64) (reading, error) {
	if q.limit > 0 {
		weight := int64(max(leastPage, min(uint64(q.limit), position-min(position, q.after))))
		if err := r.pages.Acquire(ctx, weight); err != nil {
			return reading{}, err
		}
		defer r.pages.Release(weight)
	}
	var answer reading
	err := c.persist(ctx, r, func(ctx context.Context, n *probe.Node) (err error) {
		if answer, err = c.readFrom(ctx, n, q); err != nil {
			return err
		}
		if answer.view.Position < position {
			return fmt.Errorf("the replica is still at position %d", answer.view.Position)
		}
		return nil
	})
	return answer, err
}
