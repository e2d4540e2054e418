package gateway

import (
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// skipsPerRecord is about how many records can be decoded and passed over for the cost of sending one.
const skipsPerRecord = 8

// recordPage is what one message of the feed shows of some batches. It reuses its records' messages for every page.
type recordPage struct {
	filter     feed.Filter
	allKinds   bool
	statements bool
	ids        []topology.ShardID // By slot,
	names      []string           // as are these.

	messages []*convert.RecordMessage
	records  []*pb.Record
	shards   []string // Of each of the records.
	halts    []*pb.HaltRecord
	entries  []*pb.Entry
	skipped  int // Records that were passed over, and have yet to be paid for.
}

func newRecordPage(filter feed.Filter, req *pb.ReadFeedRequest, shardsPerHome int) *recordPage {
	ids := topology.Shards(shardsPerHome)
	return &recordPage{filter: filter, allKinds: req.AllKinds, statements: req.Entries, ids: ids, names: each(ids, topology.ShardID.String)}
}

// passes reports whether the reader is shown a record. A halt covers every market of its shard, so it passes any filter.
func (p *recordPage) passes(r *schema.Record, slot int) bool {
	// A debit with no position was refused by an account that has no statement. Its bet's record says that.
	if r.OnStatement() && (!p.statements || r.Position == 0) {
		return false
	}
	return !r.IsHidden() && (r.IsOfHalt() || p.filter.Shows(r.Book(), p.ids[slot], len(p.ids)/2))
}

// shows implements feed.Stream.Shows.
func (p *recordPage) shows(e feed.Entry) (shows bool, err error) {
	for r, err := range ledger.Records(e.Epoch, e.Batch()) {
		switch {
		case err != nil:
			return false, err
		case !p.passes(r, e.Slot):
			p.skipped++
		case p.allKinds:
			return true, nil
		case r.Kind() > schema.KindResume && !r.OnStatement():
			return false, fmt.Errorf("record %d of %s is a %v: %w", r.Position, r.Market, pb.RecordKind(r.Kind()), errUnaskedKind)
		default:
			shows = true
		}
	}
	return shows, nil
}

// fill makes the page of some entries, and returns its cost, in records.
func (p *recordPage) fill(entries []feed.Entry) (cost int, err error) {
	p.records, p.shards, p.halts, p.entries = p.records[:0], p.shards[:0], nil, p.entries[:0]
	for _, e := range entries {
		if err := ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) { p.add(r, e.Slot) }); err != nil {
			return 0, err
		}
	}
	cost, p.skipped = len(p.records)+len(p.entries)+p.skipped/skipsPerRecord, 0
	return cost, nil
}

func (p *recordPage) add(r *schema.Record, slot int) {
	switch {
	case !p.passes(r, slot):
		p.skipped++
	case r.OnStatement():
		p.entries = append(p.entries, convert.EncodeEntry(r))
	case r.IsOfHalt():
		p.halts = append(p.halts, &pb.HaltRecord{
			Shard: p.names[slot], Halt: r.RequestID, Resume: r.Kind() == schema.KindResume, AfterRecords: uint32(len(p.records)),
			Epoch: uint64(r.Epoch), DecidedAt: convert.EncodeTime(r.DecidedAt), AskedBy: r.AskedBy, Leap: r.Leap,
		})
	default:
		if len(p.records) == len(p.messages) {
			p.messages = append(p.messages, new(convert.RecordMessage))
		}
		p.records = append(p.records, p.messages[len(p.records)].Encode(r))
		p.shards = append(p.shards, p.names[slot])
	}
}
