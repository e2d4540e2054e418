package gateway

import (
	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// recordPage is what one message of the feed shows of some batches. It reuses its records' messages for every page.
type recordPage struct {
	messages []*recordMessage
	records  []*pb.Record
	shards   []string // Of each of the records.
	halts    []*pb.HaltRecord
}

func (p *recordPage) reset() { p.records, p.shards, p.halts = p.records[:0], p.shards[:0], nil }

func (p *recordPage) addBatch(shard topology.ShardID, epoch topology.Epoch, batch []byte) error {
	name := shard.String()
	return ledger.Scan(epoch, batch, func(r *ledger.Record) {
		switch {
		case r.IsHidden():
		case r.IsOfHalt():
			p.halts = append(p.halts, &pb.HaltRecord{
				Shard: name, Halt: r.RequestID, Resume: r.Kind() == ledger.KindResume, AfterRecords: uint32(len(p.records)),
				Epoch: uint64(r.Epoch), DecidedAt: encodeTime(r.DecidedAt), AskedBy: r.AskedBy, Leap: r.Leap,
			})
		default:
			if len(p.records) == len(p.messages) {
				p.messages = append(p.messages, new(recordMessage))
			}
			p.records = append(p.records, p.messages[len(p.records)].encode(r))
			p.shards = append(p.shards, name)
		}
	})
}
