package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// Heads has an entry of each shard's log, in the order of topology.Shards. Its hash depends on every chained entry before
// it. So whoever keeps the heads apart from the ledger can later prove that none of those has changed, even if every file has.
type Heads []Head

// Head is an entry's index, and the first half of its hash.
type Head struct {
	Index uint64
	Hash  [16]byte
}

func headOf(p shardlog.Place) Head { return Head{p.Index, [16]byte(p.Hash[:])} }

// ReadHeads asks each shard's owner for the entry that holds its newest record.
func ReadHeads(ctx context.Context, cluster *client.Client, interrupted func(error)) (Heads, error) {
	for page, err := range cluster.ReadFeed(ctx, client.Feed{FromNow: true, AllKinds: true, Interrupted: interrupted}) {
		if err != nil {
			return nil, err
		}
		cursor, err := feed.ParseCursor(page.Cursor)
		heads := make(Heads, len(cursor.Places))
		for slot, p := range cursor.Places {
			if heads[slot] = (Head{p.Index, p.Hash}); p.Epoch != 0 || p.Index == 0 {
				at := shardlog.Point{Index: p.Index, Epoch: p.Epoch}
				heads[slot] = headOf(shardlog.Place{Point: at, Hash: shardlog.UnchainedHash(at)})
			}
		}
		return heads, err
	}
	return nil, errors.New("the cluster sent no cursor")
}

var headsColumns = []string{"SHARD", "ENTRY", "HASH"}

// Print writes the table that ParseHeads reads.
func (hs Heads) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(headsColumns, "\t"))
	for slot, id := range topology.Shards(len(hs) / 2) {
		fmt.Fprintf(table, "%v\t%d\t%x\n", id, hs[slot].Index, hs[slot].Hash)
	}
	return table.Flush()
}

// ParseHeads takes the rows in any order. It refuses a table that lacks a shard, which would otherwise go unchecked.
func ParseHeads(text string) (Heads, error) {
	const advice = "pass a file of what homeward heads printed"
	rows := map[string]Head{}
	for i, line := range strings.Split(text, "\n") {
		fields := strings.Fields(input.Word(line))
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") || slices.EqualFunc(fields, headsColumns, strings.EqualFold) {
			continue
		}
		head, ok := parseHead(fields)
		if !ok {
			return nil, fmt.Errorf("line %d is not a shard, an entry and a hash of 32 digits: %s", i+1, advice)
		} else if _, twice := rows[fields[0]]; twice {
			return nil, fmt.Errorf("line %d names %s again: %s, in one run", i+1, fields[0], advice)
		}
		rows[fields[0]] = head
	}
	var heads Heads
	for _, id := range topology.Shards(min(max(1, (len(rows)+1)/2), topology.MaxNumber+1)) {
		head, ok := rows[id.String()]
		if !ok {
			return nil, fmt.Errorf("it has no line for %v: %s", id, advice)
		}
		heads = append(heads, head)
	}
	return heads, nil
}

func parseHead(fields []string) (head Head, ok bool) {
	if len(fields) != len(headsColumns) || len(fields[2]) != hex.EncodedLen(len(head.Hash)) {
		return head, false
	}
	_, badHash := hex.Decode(head.Hash[:], []byte(fields[2]))
	index, badIndex := strconv.ParseUint(fields[1], 10, 64)
	head.Index = index
	return head, badHash == nil && badIndex == nil
}

// ErrNotAsHeads is wrapped by the error for a backup that is sound in itself, and does not lead to the heads.
var ErrNotAsHeads = errors.New("the copy does not match the heads")

// check takes each entry of a chain that is known to be unbroken so far.
func (hs Heads) check(slot int, e shardlog.Entry) error {
	if hs == nil || e.Index != hs[slot].Index || headOf(e.Place()) == hs[slot] {
		return nil
	}
	return fmt.Errorf("%w: entry %d of shard %v has hash %x, and not %x; it or an entry before it was changed, or the heads are of another ledger",
		ErrNotAsHeads, e.Index, topology.Shards(len(hs) / 2)[slot], headOf(e.Place()).Hash, hs[slot].Hash)
}

// checkReached takes where a shard's chain ends.
func (hs Heads) checkReached(slot int, s *shardTally) error {
	if hs == nil || s.end.Index >= hs[slot].Index {
		return nil
	}
	return fmt.Errorf("%w: shard %v ends at entry %d, before its head at entry %d; entries were removed, or the copy is older than the heads: run the backup again, or let the store catch up",
		ErrNotAsHeads, s.id, s.end.Index, hs[slot].Index)
}
