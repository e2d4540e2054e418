package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// spell returns a log. A letter is a batch, and a dash an entry with no records. A digit is a batch that no reader is shown,
// like the entry that names a generation. A slash begins an epoch. Whatever comes before a bar was written before the chain.
func spell(text string) (log memoryLog) {
	epoch, chained, parent := topology.Epoch(1), !strings.Contains(text, "|"), shardlog.Root
	for _, c := range text {
		batch := []byte(strings.Trim(string(c), "-"))
		switch {
		case c == '/':
			epoch++
			continue
		case c == '|':
			chained = true
			continue
		case chained:
			log = append(log, shardlog.Link(parent, epoch, batch))
		default:
			log = append(log, shardlog.Unchained(shardlog.Point{Index: parent.Index + 1, Epoch: epoch}, batch))
		}
		parent = log[len(log)-1].Place()
	}
	return log
}

// ledgerOf is a cluster as a reader finds it.
type ledgerOf struct {
	lineage      []topology.Generation
	north, south string
}

// The lineages of an upgraded cluster, of two salvages of it that knew nothing of each other, and of a stranger.
var (
	upgraded = []topology.Generation{generation.OfUpgraded("c1")}
	salvaged = []topology.Generation{upgraded[0], 2}
	sibling  = []topology.Generation{upgraded[0], 3}
	stranger = []topology.Generation{generation.OfUpgraded("c2")}
)

// letterReader keeps its cursor, and the letters that it was shown.
type letterReader struct{ saved, got string }

// read tries again, as a client does, until the stream ends well, is refused, or has failed too often.
func (r *letterReader) read(t *testing.T, seed uint64, l ledgerOf, follow bool) (err error) {
	synctest.Test(t, func(t *testing.T) {
		shows := func(e Entry) (bool, error) { return e.Batch()[0] > '9', nil }
		send := func(page []Entry, cursor string) error {
			for _, e := range page {
				r.got += strings.Trim(string(e.Batch()), "0123456789")
			}
			r.saved = cursor
			return nil
		}
		source := shakyReplicas{map[topology.ShardID]memoryLog{north: spell(l.north), south: spell(l.south)}, rand.New(rand.NewPCG(seed, 0))}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 30 {
			s := Stream{Source: source, Generation: l.lineage[len(l.lineage)-1], Follow: follow, Shows: shows, Send: send}
			if s.Cursor, err = Resume(r.saved, Filter{}, l.lineage, 1); err == nil {
				err = s.Run(ctx)
			}
			if errors.Is(err, context.DeadlineExceeded) && follow {
				err = nil
			}
			if err == nil || errors.Is(err, ErrRefused) {
				return
			}
		}
	})
	return err
}

const refused = "(refused)"

func TestACursorIsGoodWhereverItsHashesAreOnTheChain(t *testing.T) {
	idle := strings.Repeat("-", 300)
	for name, c := range map[string]struct {
		first, second ledgerOf
		want          string // What the second adds.
	}{
		"the same ledger":                {ledgerOf{upgraded, "1a-", "-"}, ledgerOf{upgraded, "1a-b/-c", "-"}, "bc"},
		"with nothing new":               {ledgerOf{upgraded, "1a-", "-"}, ledgerOf{upgraded, "1a-", "-"}, ""},
		"across the start of the chain":  {ledgerOf{upgraded, "-a|", "-|"}, ledgerOf{upgraded, "-ab|/1c", "-|/1"}, "bc"},
		"a salvage that lost nothing":    {ledgerOf{upgraded, "1a", "-"}, ledgerOf{salvaged, "1a/2b", "-/2"}, "b"},
		"or only what was not yet read":  {ledgerOf{upgraded, "-a|", "-|"}, ledgerOf{salvaged, "-ab|/2c", "-|/2"}, "bc"},
		"or an election":                 {ledgerOf{upgraded, "1a/--", "-"}, ledgerOf{salvaged, "1a//2b", "-/2"}, "b"},
		"or a recovery, and many":        {ledgerOf{upgraded, "1a/-1-" + idle, "-"}, ledgerOf{salvaged, "1a//2b", "-/2"}, "b"},
		"or one that replaced records":   {ledgerOf{upgraded, "1a/--", "-"}, ledgerOf{salvaged, "1abc//2d", "-/2"}, "bcd"},
		"or a batch that was not shown":  {ledgerOf{upgraded, "1a7", "-"}, ledgerOf{salvaged, "1a/2b", "-/2"}, "b"},
		"in a shard with no records":     {ledgerOf{upgraded, "1/--", "-"}, ledgerOf{salvaged, "1//2b", "-/2"}, "b"},
		"or a salvage that showed none":  {ledgerOf{sibling, "1a/3-", "-/3"}, ledgerOf{salvaged, "1a/2b", "-/2"}, "b"},
		"a salvage that lost records":    {ledgerOf{upgraded, "1a/--b", "-"}, ledgerOf{salvaged, "1a//2cdef", "-/2"}, refused},
		"and has yet to reach the index": {ledgerOf{upgraded, "1abcd", "-"}, ledgerOf{salvaged, "1a/2", "-/2"}, refused},
		"and an election after them":     {ledgerOf{upgraded, "1ab/--", "-"}, ledgerOf{salvaged, "1a//2c", "-/2"}, refused},
		"from before the chain":          {ledgerOf{upgraded, "-ab|", "-|"}, ledgerOf{salvaged, "-a|2c", "-|2"}, refused},
		"in another shard only":          {ledgerOf{upgraded, "1a", "1bc"}, ledgerOf{salvaged, "1a/2x", "1b/2y"}, refused},
		"whose log is still short":       {ledgerOf{upgraded, "1a", "1bcd"}, ledgerOf{salvaged, "1a/2x", "1b/2"}, refused},
		"back on the side given up":      {ledgerOf{salvaged, "1a/2b", "-/2"}, ledgerOf{upgraded, "1a/-cd", "-"}, refused},
		"a salvage of the same epochs":   {ledgerOf{sibling, "1a/3b", "-/3"}, ledgerOf{salvaged, "1a/2bc", "-/2"}, refused},
		"a fork within a generation":     {ledgerOf{upgraded, "1ab", "-"}, ledgerOf{upgraded, "1xbc", "-"}, refused},
		"that has nothing more":          {ledgerOf{upgraded, "1a", "-"}, ledgerOf{upgraded, "1b", "-"}, refused},
		"a stranger":                     {ledgerOf{upgraded, "1a" + idle, "-"}, ledgerOf{stranger, "2a" + idle + "b", "-"}, refused},
		"from before the chain, alike":   {ledgerOf{upgraded, "-a|", "-|"}, ledgerOf{stranger, "-bc|", "-|"}, refused},
	} {
		for seed := range uint64(20) {
			var r letterReader
			if err := r.read(t, seed, c.first, false); err != nil {
				t.Fatal(err)
			}
			r.got = ""
			if err := r.read(t, seed, c.second, seed%2 == 0); errors.Is(err, ErrRefused) {
				r.got += refused
			} else if err != nil {
				t.Fatalf("%s, seed %d: %v", name, seed, err)
			}
			if r.got != c.want {
				t.Errorf("%s, seed %d: it got %q, want %q", name, seed, r.got, c.want)
				break
			}
		}
	}
}

// Each is at entry 3 of north/0 and entry 1 of south/0, in epoch 1 of the cluster c1.
var releasedCursors = map[string]string{
	"plain":             "AQJjMQEDAQEBH2PB4sPOqMY",
	"with fingerprints": "AgJjMQEDAQEBCAAAAAcAAAACAAAAAQAAAOkckYEKH7fT",
	"with fallbacks":    "AwJjMQEDAQEBCAAAAAcAAAACAAAAAQAAAAEAAQkAAAAHAAAAAJozDGvmmRwa",
}

func TestTheCursorOfAnEarlierReleaseGoesOnOnlyInItsOwnLedger(t *testing.T) {
	for form, text := range releasedCursors {
		for name, c := range map[string]struct {
			in   ledgerOf
			want string
		}{
			"upgraded":                      {ledgerOf{upgraded, "-a-b|/1c", "-|/1"}, "bc"},
			"salvaged or restored after it": {ledgerOf{salvaged, "-a-b|/2c", "-|/2"}, "bc"},
			"or before it":                  {ledgerOf{salvaged, "-a|2bc", "-|2"}, refused},
			"founded again, in epoch 1":     {ledgerOf{[]topology.Generation{9}, "9x-bc", "9"}, refused},
			"written again, in epoch 1":     {ledgerOf{upgraded, "1x-bc", "1"}, refused},
			"another cluster's":             {ledgerOf{stranger, "-x-bc|", "-|"}, refused},
		} {
			r := letterReader{saved: text}
			if err := r.read(t, 1, c.in, false); errors.Is(err, ErrRefused) {
				r.got += refused
			} else if err != nil {
				t.Fatal(err)
			}
			if r.got != c.want {
				t.Errorf("%s, in a ledger that is %s: it got %q, want %q", form, name, r.got, c.want)
			}
		}
	}
}

func TestACursorFromAnotherGenerationGetsNothingWhileAShardCannotJudgeIt(t *testing.T) {
	var r letterReader
	if err := r.read(t, 1, ledgerOf{upgraded, "1a", "1b"}, false); err != nil {
		t.Fatal(err)
	}
	before := r
	_ = r.read(t, 1, ledgerOf{salvaged, "1a/2x", ""}, true) // It only runs out of time.
	if r != before {
		t.Errorf("it read %q", r.got)
	}
}

// An old cursor rests on the elections of an idle shard, and must go on in a cluster that is restored from these pages.
func TestOnlyEntriesOnTheChainAreWithheld(t *testing.T) {
	s := streamAfter("", oneAtATime(spell("-a/--|/--")), func([]Entry, string) error { return nil })
	if err := s.Run(t.Context()); err != nil || s.Cursor.Places[0] != (Place{Index: 4, Epoch: 2}) {
		t.Errorf("it ended with %v at %v", err, s.Cursor.Places[0])
	}
}

func TestACursorPassesMoreEntriesWithoutRecordsThanAStreamWithholds(t *testing.T) {
	log := spell("a" + strings.Repeat("-", maxWithheldBytes/entryOverhead))
	var got []Entry
	s := streamAfter("", oneAtATime(log), func(page []Entry, _ string) error {
		got = append(got, slices.DeleteFunc(slices.Clone(page), func(e Entry) bool { return e.Slot != 0 })...)
		return nil
	})
	if err := s.Run(t.Context()); err != nil || len(got) < len(log)/2 || !log[:s.Cursor.Places[0].Index].equals(got) {
		t.Errorf("it ended with %v at %v, after %d entries", err, s.Cursor.Places[0], len(got))
	}
}

// rottenLog cannot read one entry.
type rottenLog struct {
	memoryLog
	hole uint64
}

func (l rottenLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if lo == l.hole {
		return nil, errors.New("it has rotted")
	}
	return l.memoryLog.Entries(lo, hi, maxBytes)
}

func TestRotNeverRefusesACursorAndRotBehindItDoesNotHoldItUp(t *testing.T) {
	log := spell("1a-b")
	replica, want := &shard.Status{Role: shard.Owning, Horizon: log[3].Point}, Want{After: PlaceOf(log[2])}
	if x := Read(replica, rottenLog{log, 2}, want, 1<<20); len(x.Entries) != 1 {
		t.Errorf("with rot behind the cursor, the answer is %+v", x)
	}
	if x := Read(replica, rottenLog{log, 3}, want, 1<<20); x.Lost || x.Problem == "" {
		t.Errorf("with rot at the cursor, the answer is %+v", x)
	}
}
