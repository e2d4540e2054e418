package export

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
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
}

// Checked returns a sink that Run compares with the ledger, if it has an old cursor. One that is patient waits out any outage.
func Checked(sink Sink, ledger Ledger, patient bool) Sink {
	if k, ok := sink.(keeper); ok {
		return &checked{Sink: sink, keeper: k, ledger: ledger, patient: patient}
	}
	return sink
}

// check is called before the sink moves on to a cursor.
func (c *checked) check(ctx context.Context, next string) error {
	from, err := feed.ParseCursor(c.Cursor())
	if err != nil || from.Fingerprinted() {
		return nil
	}
	if to, _ := feed.ParseCursor(next); !to.Fingerprinted() {
		return nil
	}
	samples, err := c.keeper.newest(ctx, from.ShardsPerHome())
	if err != nil {
		return fmt.Errorf("cannot read back what was exported, to compare it with the ledger: %w", err)
	}
	for _, s := range samples {
		if err := c.compare(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func (c *checked) compare(ctx context.Context, s sample) error {
	for {
		reading, err := c.ledger.ReadMarket(ctx, client.Read{Market: s.Market, After: s.Position - 1, Limit: 1})
		switch {
		case err == nil && len(reading.Records) == 1 && reading.Records[0].DecidedAt.AsTime().Equal(s.DecidedAt):
			return nil
		case err == nil || errors.Is(err, client.ErrNotFound):
			return fmt.Errorf("%w: record %d of %s was exported from another ledger, or has been given up: %w", client.ErrCursorRefused, s.Position, s.Market, feed.ErrRefused)
		case !c.patient || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid):
			return fmt.Errorf("cannot compare what was exported with the ledger: %w", err)
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return err
		}
	}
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
	rows, err := p.conn.Query(ctx, "SELECT DISTINCT ON (market) market, position, decided_at FROM records ORDER BY market DESC, position DESC")
	if err != nil {
		return nil, err
	}
	samples := map[topology.ShardID]sample{}
	var s sample
	_, err = pgx.ForEachRow(rows, []any{&s.Market, &s.Position, &s.DecidedAt}, func() error {
		if id, ok := topology.ShardOf(s.Market, shardsPerHome); ok && s.DecidedAt.After(samples[id].DecidedAt) {
			samples[id] = s
		}
		return nil
	})
	return samples, err
}
