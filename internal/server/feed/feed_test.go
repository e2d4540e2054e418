package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// memoryLog is a log that starts at entry 1.
type memoryLog []shardlog.Entry

// logOf returns a log with one batch in each of the epochs, after an entry that holds none.
func logOf(epochs ...topology.Epoch) memoryLog {
	log := memoryLog{shardlog.Link(shardlog.Root, 1, nil)}
	for i, epoch := range epochs {
		log = append(log, shardlog.Link(log[i].Place(), epoch, fmt.Appendf(nil, "%-4000d", i)))
	}
	return log
}

// lineage is that of most tests' cluster.
var lineage = []topology.Generation{1}

// streamAfter returns a stream of that cluster.
func streamAfter(saved string, source Source, send func([]Entry, string) error) *Stream {
	cursor, _ := Resume(saved, Filter{}, lineage, 1)
	return &Stream{Source: source, Generation: lineage[0], Cursor: cursor, Send: send}
}

// equals reports whether a reader has got just this log.
func (l memoryLog) equals(got []Entry) bool {
	return slices.EqualFunc(got, l, func(g Entry, e shardlog.Entry) bool { return g.Point == e.Point && slices.Equal(g.Data, e.Data) })
}

func (l memoryLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	return l[lo-1 : min(hi-1, lo+uint64(maxBytes/4000))], nil
}

func TestAReplicaAnswersOnlyForHistoryThatItShares(t *testing.T) {
	log := logOf(1, 1, 5, 5, 5)         // Entries 2 and 3 are of epoch 1, and 4 to 6 of epoch 5.
	other := logOf(1, 1, 1, 1, 1, 1, 1) // It parts from that at entry 4.
	at := func(l memoryLog, index int) Place { return PlaceOf(l[index-1]) }
	for name, c := range map[string]struct {
		role    shard.Role
		horizon int
		after   Place
		want    string
	}{
		"from the beginning":                {shard.Following, 5, Place{}, "5 entries"},
		"nothing beyond the horizon":        {shard.Following, 5, at(log, 3), "2 entries"},
		"caught up":                         {shard.Following, 5, at(log, 5), "0 entries"},
		"without an owner, what it has":     {shard.Ownerless, 5, at(log, 4), "1 entries"},
		"but no word that there is no more": {shard.Ownerless, 5, at(log, 5), "problem"},
		"not vouched for":                   {shard.Unvouched, 0, at(log, 3), "problem"},
		"behind":                            {shard.Following, 5, at(log, 6), "problem"},
		"an epoch behind":                   {shard.Following, 3, at(log, 4), "problem"},
		"it cannot know of a later entry":   {shard.Following, 6, at(other, 8), "problem"},
		"the entry was replaced":            {shard.Following, 6, at(other, 4), "lost"},
		"the newest entry replaced it":      {shard.Following, 4, at(other, 4), "lost"},
	} {
		replica := shard.Status{Role: c.role}
		if c.horizon > 0 {
			replica.Horizon = log[c.horizon-1].Point
		}
		x := Read(&replica, log, Want{After: c.after}, 1<<20)
		got := fmt.Sprint(len(x.Entries), " entries")
		if x.Lost {
			got = "lost"
		} else if x.Problem != "" {
			got = "problem"
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// shakyReplicas answers each want from a replica that lags by any amount, or has just started.
type shakyReplicas struct {
	logs map[topology.ShardID]memoryLog
	luck *rand.Rand
}

func (s shakyReplicas) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	for _, w := range wants {
		log := s.logs[w.Shard]
		replica := shard.Status{Role: shard.Following}
		switch {
		case len(log) == 0 || s.luck.IntN(5) == 0:
		case w.End:
			excerpts = append(excerpts, Excerpt{Horizon: log[len(log)-1].Point})
			continue
		default:
			replica.Horizon = log[min(s.luck.IntN(2*len(log)), len(log)-1)].Point
		}
		excerpts = append(excerpts, Read(&replica, log, w, s.luck.IntN(2*fullPage)))
	}
	return excerpts
}

var north, south = topology.Shard(topology.North, 0), topology.Shard(topology.South, 0)

func TestStreamsThatBreakAnywhereAddUpToTheLogs(t *testing.T) {
	logs := map[topology.ShardID]memoryLog{north: logOf(slices.Repeat([]topology.Epoch{1}, 300)...), south: logOf(1, 2, 2, 7)}
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			source, saved := shakyReplicas{logs, rand.New(rand.NewPCG(seed, 0))}, ""
			var got [2][]Entry
			luck := rand.New(rand.NewPCG(seed, 1)) // A heartbeat may be sent while the source uses its own.
			send := func(page []Entry, cursor string) error {
				if luck.IntN(3) == 0 {
					return errors.New("the connection broke")
				}
				for _, b := range page {
					got[b.Slot] = append(got[b.Slot], b)
				}
				saved = cursor
				return nil
			}
			for err := errors.New("not begun"); err != nil; {
				err = streamAfter(saved, source, send).Run(t.Context())
			}
			for slot, id := range topology.Shards(1) {
				if !logs[id].equals(got[slot]) {
					t.Errorf("seed %d: the %d entries of %v are not those of its log", seed, len(got[slot]), id)
				}
			}
		})
	}
}

func TestAStuckShardEndsTheStreamButHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries := 0
		source := shakyReplicas{map[topology.ShardID]memoryLog{south: logOf(1, 1)}, rand.New(rand.NewPCG(1, 0))}
		stream := streamAfter("", source, func(page []Entry, _ string) error { entries += len(page); return nil })
		stream.Follow = true
		if err := stream.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "north/0") || errors.Is(err, ErrRefused) || entries != 3 {
			t.Errorf("got %v after %d entries", err, entries)
		}
	})
}

// A backup gives up once its cursor has stood still for long enough. The other shards go
// on taking bets, so if the stream read them the cursor would move at every attempt.
func TestAStreamThatCannotLearnItsEndGetsNoFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := shakyReplicas{map[topology.ShardID]memoryLog{south: logOf(1, 1)}, rand.New(rand.NewPCG(1, 0))}
		stream := streamAfter("", source, func([]Entry, string) error { return nil })
		began := stream.Cursor.String()
		if err := stream.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "north/0") || stream.Cursor.String() != began {
			t.Errorf("got %v, at %v", err, stream.Cursor.Places)
		}
	})
}

var someCursor = Cursor{Generation: lineage[0], Places: []Place{{Index: 300, Epoch: 2}, PlaceOf(logOf(1)[1])}}

func TestOnlyTheClustersOwnCursorIsResumed(t *testing.T) {
	text := someCursor.String()
	if got, err := Resume(text, Filter{}, lineage, 1); err != nil || !reflect.DeepEqual(got, someCursor) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := Resume(text, Filter{}, stranger, 1); !errors.Is(err, ErrRefused) {
		t.Errorf("another cluster said %v", err)
	}
	for i := 1; i < len(text)-1; i++ {
		for _, wrong := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := Resume(wrong, Filter{}, lineage, 1); err != ErrMalformed {
				t.Errorf("%s for %s: %v", wrong, text, err)
			}
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(someCursor.String())
	f.Add(Cursor{Places: someCursor.Places, Filter: Filter{"north.a", 1, 2}}.String())
	for _, text := range releasedCursors {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := ParseCursor(text); err == nil {
			if again, err := ParseCursor(c.String()); err != nil || !reflect.DeepEqual(again, c) {
				t.Errorf("%v came back as %v, %v", c, again, err)
			}
		}
	})
}

func FuzzFetch(f *testing.F) {
	f.Add(appendWants(nil, []Want{{Shard: south, After: someCursor.Places[0], End: true}, {Generation: 1, After: someCursor.Places[1], Proven: true}}))
	f.Add(appendExcerpts(nil, []Excerpt{{Entries: logOf(), Horizon: shardlog.Point{Index: 9, Epoch: 2}}, {Problem: "late", Lost: true}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, readWants, appendWants)
		roundTrip(t, b, readExcerpts, appendExcerpts)
		roundTrip(t, b, readShards, appendShards)
		roundTrip(t, b, readNews, appendNews)
	})
}

func roundTrip[T any](t *testing.T, b []byte, read func(*wire.Reader) T, write func([]byte, T) []byte) {
	r := wire.NewReader(b)
	if first := read(&r); r.Err() == nil {
		r = wire.NewReader(write(nil, first))
		if again := read(&r); r.Close() != nil || !reflect.DeepEqual(again, first) {
			t.Errorf("%v came back as %v", first, again)
		}
	}
}
