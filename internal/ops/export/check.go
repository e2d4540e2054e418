package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// A cursor from before protocol 10 is the same text in a second ledger, and takes its fingerprints from whichever
// answers. But a file or a database still has the records. So before the first cursor with fingerprints is
// saved, the sink's newest record of each shard is compared with the ledger's.

const (
	// firstWait is how long an export that follows first waits for a shard's answer.
	firstWait = 2 * time.Second
	// retryEvery is how often it asks again about a shard that gave none, and has no new records.
	retryEvery = 30 * time.Second
)

// Ledger is what an export is compared with. A *client.Client is one.
type Ledger interface {
	ReadMarket(context.Context, client.Read) (*client.Reading, error)
}

// sample tells a record from any other ledger's, by fields that every release has exported.
type sample struct {
	Market    string
	Position  uint64 `json:",string"`
	DecidedAt time.Time
}

// keeper is a sink that can read back what it has written.
type keeper interface {
	newest(ctx context.Context, shardsPerHome int) (map[topology.ShardID]sample, error)
}

type checked struct {
	Sink
	keeper  keeper
	ledger  Ledger
	patient bool

	unproven map[topology.ShardID]sample // Nil until the sink has been read back.
	triedAt  time.Time
}

// Checked returns a sink that Run compares with the ledger, if it has an old cursor. One that is patient waits out any outage.
func Checked(sink Sink, ledger Ledger, patient bool) Sink {
	if k, ok := sink.(keeper); ok {
		return &checked{Sink: sink, keeper: k, ledger: ledger, patient: patient}
	}
	return sink
}

// check is called before the sink takes records, and returns the cursor to save with them. A shard that cannot
// be read holds up only its own records. The cursor keeps its old form meanwhile, so that the next run compares too.
func (c *checked) check(ctx context.Context, records []*client.Record, next string) (string, error) {
	from, err := feed.ParseCursor(c.Cursor())
	if err != nil || from.Fingerprinted() {
		return next, nil
	}
	to, _ := feed.ParseCursor(next)
	if !to.Fingerprinted() {
		return next, nil
	}
	if c.unproven == nil {
		if c.unproven, err = c.keeper.newest(ctx, from.ShardsPerHome()); err != nil {
			return "", fmt.Errorf("cannot read back what was exported, to compare it with the ledger: %w", err)
		}
	}
	if time.Since(c.triedAt) >= retryEvery {
		if err := c.tryAll(ctx); err != nil {
			return "", err
		}
	}
	for _, r := range records {
		id, _ := topology.ShardOf(r.Market, from.ShardsPerHome())
		if err := c.insist(ctx, id); err != nil {
			return "", err
		}
	}
	if len(c.unproven) == 0 {
		return next, nil
	}
	return feed.Cursor{Cluster: to.Cluster, Points: to.Points}.String(), nil
}

// tryAll asks once about each shard that is unproven.
func (c *checked) tryAll(ctx context.Context) error {
	ids := slices.Collect(maps.Keys(c.unproven))
	proven, errs := make([]bool, len(ids)), make([]error, len(ids))
	var asking sync.WaitGroup
	for i, id := range ids {
		asking.Go(func() { proven[i], errs[i] = c.compare(ctx, c.unproven[id], firstWait) })
	}
	asking.Wait()
	c.triedAt = time.Now()
	for i, id := range ids {
		if proven[i] {
			delete(c.unproven, id)
		}
	}
	return cmp.Or(append(errs, ctx.Err())...)
}

// insist returns nil once a shard is proven.
func (c *checked) insist(ctx context.Context, id topology.ShardID) error {
	s, open := c.unproven[id]
	for wait := firstWait; open; wait = min(2*wait, retryEvery) {
		proven, err := c.compare(ctx, s, wait)
		if err == nil && !proven {
			err = pause.For(ctx, time.Second)
		}
		if err != nil {
			return err
		}
		open = !proven
	}
	delete(c.unproven, id)
	return nil
}

// compare returns false and no error if a patient export should ask again. Only the owner
// can show that the ledger lacks a record, but any replica can show that it has one.
func (c *checked) compare(ctx context.Context, s sample, wait time.Duration) (proven bool, err error) {
	has := func(local bool) (bool, error) {
		ctx := ctx
		if c.patient {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, wait)
			defer cancel()
		}
		reading, err := c.ledger.ReadMarket(ctx, client.Read{Market: s.Market, After: s.Position - 1, Limit: 1, Local: local})
		return err == nil && len(reading.Records) == 1 && reading.Records[0].DecidedAt.AsTime().Equal(s.DecidedAt), err
	}
	switch proven, err = has(false); {
	case proven:
		return true, nil
	case err == nil || errors.Is(err, client.ErrNotFound):
		return false, fmt.Errorf("%w: record %d of %s was exported from another ledger, or has been given up: %w", client.ErrCursorRefused, s.Position, s.Market, feed.ErrRefused)
	case !c.patient || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid):
		return false, fmt.Errorf("cannot compare what was exported with the ledger: %w", err)
	}
	proven, _ = has(true)
	return proven, nil
}

func (f *file) newest(ctx context.Context, shardsPerHome int) (map[topology.ShardID]sample, error) {
	in, err := os.Open(f.path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	last := map[topology.ShardID][]byte{}
	lines := bufio.NewScanner(io.LimitReader(in, f.bookmark.Bytes))
	for ctx.Err() == nil && lines.Scan() {
		// The market comes first in either format. The header names none.
		market, _, _ := bytes.Cut(bytes.TrimPrefix(lines.Bytes(), []byte(`{"market":"`)), []byte(","))
		if id, ok := topology.ShardOf(strings.TrimSuffix(string(market), `"`), shardsPerHome); ok {
			last[id] = append(last[id][:0], lines.Bytes()...)
		}
	}
	if err := errors.Join(ctx.Err(), lines.Err()); err != nil {
		return nil, err
	}
	samples := map[topology.ShardID]sample{}
	for id, line := range last {
		if samples[id], err = f.bookmark.Format.sampleOf(line); err != nil {
			return nil, err
		}
	}
	return samples, nil
}

func (f Format) sampleOf(line []byte) (s sample, err error) {
	if f == JSON {
		err = json.Unmarshal(line, &s)
		return s, err
	}
	row := strings.Split(string(line), ",")
	if len(row) < firstColumns {
		return s, fmt.Errorf("%q is not a row", line)
	}
	s.Market = row[0]
	if s.Position, err = strconv.ParseUint(row[slices.Index(columns, "position")], 10, 64); err != nil {
		return s, err
	}
	s.DecidedAt, err = time.Parse(time.RFC3339Nano, row[slices.Index(columns, "decided_at")])
	return s, err
}

// newest goes by the time, since the table keeps no order between markets.
func (p *postgres) newest(ctx context.Context, shardsPerHome int) (map[topology.ShardID]sample, error) {
	samples := map[topology.ShardID]sample{}
	return samples, p.transact(ctx, func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, "SELECT DISTINCT ON (market) market, position, decided_at FROM records ORDER BY market DESC, position DESC") // ForEachRow returns its error.
		var s sample
		_, err := pgx.ForEachRow(rows, []any{&s.Market, &s.Position, &s.DecidedAt}, func() error {
			if id, ok := topology.ShardOf(s.Market, shardsPerHome); ok && s.DecidedAt.After(samples[id].DecidedAt) {
				samples[id] = s
			}
			return nil
		})
		return err
	})
}
