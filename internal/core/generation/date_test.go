package generation

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func batchOf(rec schema.Record) []byte { return batchAt(rec.DecidedAt, rec) }

// batchAt returns a batch of one record. That is a header of the first format, and the record without its epoch.
func batchAt(clock schema.Micros, rec schema.Record) []byte {
	rec.DecidedAt -= clock
	return append(wire.Uint([]byte{1}, clock), ledger.AppendRecord(nil, &rec)[len(wire.Uint(nil, rec.Epoch)):]...)
}

// In a log's picture, a is an accepted bet, r a rejected one, n a note, f a bet from the future, and c one that carries a time from a clock that ran ahead.
// A salvage's opening is |.
// Entry N was decided at time N.
func TestWhatDatesAShard(t *testing.T) {
	for name, c := range map[string]struct {
		log   string
		first uint64
		want  schema.Micros
	}{
		"any record, in a ledger that has lost nothing": {"arn", 1, 3},
		"no note after a salvage":                       {"ar|n", 1, 2},
		"no bet that its halt rejected":                 {"ar|nr", 1, 2},
		"nor in a shard that it kept nothing of":        {"|nr", 1, 0},
		"nor in a witness's tail":                       {"ar|ar", 5, 0},
		"any record, once a bet has been accepted":      {"ar|rar", 1, 6},
		"no time that has yet to come":                  {"aff", 1, 1},
		"no time that a market only repeats":            {"acc", 1, 3},
	} {
		plan, log := new(Plan), []shardlog.Entry(nil)
		for i, letter := range c.log {
			rec := schema.Record{Key: schema.Key{Market: "north.m", Account: "ana", RequestID: "k"}, Position: 1, Outcome: schema.Accepted, DecidedAt: schema.Micros(i + 1)}
			rec.Bet = schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 10}
			switch letter {
			case 'r':
				rec.Outcome, rec.Reason = schema.Rejected, schema.MarketSuspended
			case 'n':
				rec.Market, rec.Account, rec.Note, rec.Status = schema.NotesMarket, "", "a token was made", schema.Open
			case 'f':
				rec.DecidedAt += 3600
			}
			batch := batchOf(rec)
			if letter == 'c' {
				rec.DecidedAt = 50
				batch = batchAt(schema.Micros(i+1), rec)
			} else if letter == '|' {
				batch = ledger.Opening(first, "salvaged", 0, rec.DecidedAt)
				plan.Shards = []ShardPlan{{Shard: first, End: shardlog.Place{Point: shardlog.Point{Index: uint64(i)}}, Through: schema.Micros(i)}}
			}
			log = append(log, shardlog.Link(shardlog.Root, 1, batch))
		}
		req := Request{Shard: first, First: c.first, Last: uint64(len(log)), Now: 100}
		if got, err := NewestRecord(plan, req, func(index uint64) (shardlog.Entry, error) { return log[index-1], nil }); got != c.want || err != nil {
			t.Errorf("%s: it is verified through %d, with error %v", name, got, err)
		}
	}
}

func TestAClockThatTheLogShowsToBeFastDatesNothing(t *testing.T) {
	const minute = 60e6
	for name, c := range map[string]struct {
		clocks []schema.Micros // In minutes. The command runs at 100.
		want   schema.Micros
	}{
		"it leapt by an hour":            {[]schema.Micros{29, 30, 91, 99, 105, 120}, 30},
		"it always was":                  {[]schema.Micros{91, 99, 105, 120}, 0},
		"bets came as the command began": {[]schema.Micros{99, 100, 101}, 100},
	} {
		read := func(index uint64) (shardlog.Entry, error) {
			rec := schema.Record{Key: schema.Key{Market: "north.m", Account: "ana", RequestID: "k"}, Position: 1, Outcome: schema.Aborted, DecidedAt: c.clocks[index-1] * minute}
			return shardlog.Link(shardlog.Root, 1, batchOf(rec)), nil
		}
		if got, err := NewestRecord(nil, Request{First: 1, Last: uint64(len(c.clocks)), Now: 100 * minute}, read); got != c.want*minute || err != nil {
			t.Errorf("%s: it is verified through minute %d, with error %v", name, got/minute, err)
		}
	}
}

// Most voters' clocks say 50 at the true time 1. They are set right, and a bet is taken at time 2, and lost.
func TestAFastClockDatesNoShardAfterABetThatItLacks(t *testing.T) {
	known := knownissue.Limit(t, "a-fast-clock-dates-a-log-too-late")
	kept := shardlog.Link(shardlog.Root, 1, batchOf(schema.Record{Key: schema.Key{Market: "north.m", Account: "ana", RequestID: "k"}, Position: 1, Outcome: schema.Aborted, DecidedAt: 50}))
	if got, err := NewestRecord(nil, Request{First: 1, Last: 1, Now: 100}, func(uint64) (shardlog.Entry, error) { return kept, nil }); got >= 2 || err != nil {
		known.Miss(got == 50 && err == nil, "it is verified through %d, with error %v", got, err)
	}
}
