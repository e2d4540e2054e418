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
)

// memoryLog is a log that starts at entry 1.
type memoryLog []shard.Entry

// logOf returns a log with one batch in each of the epochs, after an entry that holds none.
func logOf(epochs ...topology.Epoch) memoryLog {
	var r shard.Restoration
	log := memoryLog(r.Begin(nil).Entries)
	for i, epoch := range epochs {
		log = append(log, r.Add(epoch, fmt.Appendf(nil, "%-4000d", i)).Entries...)
	}
	return log
}

func (l memoryLog) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	return l[lo-1 : min(hi-1, lo+uint64(maxBytes/4000))], nil
}

func TestAReplicaAnswersOnlyForHistoryThatItShares(t *testing.T) {
	log := logOf(1, 1, 5, 5, 5) // Entries 2 and 3 are of epoch 1, and 4 to 6 of epoch 5.
	at := func(index uint64, epoch topology.Epoch) shard.Point { return shard.Point{Index: index, Epoch: epoch} }
	for name, c := range map[string]struct {
		role           shard.Role
		horizon, after shard.Point
		want           string
	}{
		"from the beginning":                  {shard.Following, at(5, 5), at(0, 0), "5 entries"},
		"nothing beyond the horizon":          {shard.Following, at(5, 5), at(3, 1), "2 entries"},
		"caught up":                           {shard.Following, at(5, 5), at(5, 5), "0 entries"},
		"without an owner, what it has":       {shard.Ownerless, at(5, 5), at(4, 5), "1 entries"},
		"but no word that there is no more":   {shard.Ownerless, at(5, 5), at(5, 5), "problem"},
		"not vouched for":                     {shard.Unvouched, at(0, 0), at(3, 1), "problem"},
		"behind":                              {shard.Following, at(5, 5), at(6, 5), "problem"},
		"an epoch behind":                     {shard.Following, at(3, 1), at(4, 5), "problem"},
		"itself given up by a later recovery": {shard.Following, at(6, 5), at(4, 9), "problem"},
		"the entry was replaced":              {shard.Following, at(6, 5), at(4, 1), "lost"},
		"the newest entry replaced it":        {shard.Following, at(4, 5), at(4, 1), "lost"},
		"a later epoch began before it":       {shard.Following, at(6, 5), at(9, 1), "lost"},
	} {
		x := Read(&shard.Status{Role: c.role, Horizon: c.horizon}, log, c.after, 1<<20)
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
		excerpts = append(excerpts, Read(&replica, log, w.After, s.luck.IntN(2*fullPage)))
	}
	return excerpts
}

var north, south = topology.Shard(topology.North, 0), topology.Shard(topology.South, 0)

func TestStreamsThatBreakAnywhereAddUpToTheLogs(t *testing.T) {
	logs := map[topology.ShardID]memoryLog{north: logOf(slices.Repeat([]topology.Epoch{1}, 300)...), south: logOf(1, 2, 2, 7)}
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			source, saved := shakyReplicas{logs, rand.New(rand.NewPCG(seed, 0))}, ""
			var got [2][]Batch
			send := func(page []Batch, cursor string) error {
				if source.luck.IntN(3) == 0 {
					return errors.New("the connection broke")
				}
				for _, b := range page {
					got[b.Slot] = append(got[b.Slot], b)
				}
				saved = cursor
				return nil
			}
			for err := errors.New("not begun"); err != nil; {
				cursor, _ := Resume(saved, "c1", 1)
				err = (&Stream{Source: source, Cursor: cursor, Send: send}).Run(t.Context())
			}
			for slot, id := range topology.Shards(1) {
				same := func(b Batch, e shard.Entry) bool { return b.Epoch == e.Epoch && slices.Equal(b.Records, e.Batch()) }
				if !slices.EqualFunc(got[slot], logs[id][1:], same) {
					t.Errorf("seed %d: the %d batches of %v are not those of its log", seed, len(got[slot]), id)
				}
			}
		})
	}
}

func TestAStuckShardEndsTheStreamButHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor, _ := Resume("", "c1", 1)
		batches := 0
		stream := Stream{
			Source: shakyReplicas{map[topology.ShardID]memoryLog{south: logOf(1, 1)}, rand.New(rand.NewPCG(1, 0))},
			Cursor: cursor, Follow: true, Send: func(page []Batch, _ string) error { batches += len(page); return nil },
		}
		if err := stream.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "north/0") || errors.Is(err, ErrRefused) || batches != 2 {
			t.Errorf("got %v after %d batches", err, batches)
		}
	})
}

func TestACursorIsRefusedEvenIfTheEraThatWasGivenUpIsTheHigher(t *testing.T) {
	kept, givenUp := topology.Era(5).Start(), topology.Era(9).Start()
	for _, follow := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			stream := Stream{
				Source: shakyReplicas{map[topology.ShardID]memoryLog{north: logOf(1, kept, kept), south: logOf(1)}, rand.New(rand.NewPCG(1, 0))},
				Cursor: Cursor{Points: []shard.Point{{Index: 3, Epoch: givenUp}, {}}}, Follow: follow, Send: func([]Batch, string) error { return nil },
			}
			if err := stream.Run(t.Context()); !errors.Is(err, ErrRefused) {
				t.Errorf("following %v, it ended with %v", follow, err)
			}
		})
	}
}

// twoSides has an owner that has been through a recovery, and a nearer replica that it gave up and has yet to reach.
type twoSides struct{ kept, givenUp memoryLog }

func (s twoSides) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	for _, w := range wants {
		x := Excerpt{Horizon: s.kept[len(s.kept)-1].Point}
		if !w.End {
			x = Read(&shard.Status{Role: shard.Ownerless, Horizon: s.givenUp[len(s.givenUp)-1].Point}, s.givenUp, w.After, 1<<20)
		}
		excerpts = append(excerpts, x)
	}
	return excerpts
}

// To end without an error is to say that the reader has all that was acknowledged, here the record after the recovery.
func TestAStreamDoesNotEndInAHistoryThatItsOwnerHasLeft(t *testing.T) {
	for _, givenUp := range []topology.Epoch{1, topology.Era(9).Start()} {
		synctest.Test(t, func(t *testing.T) {
			cursor, _ := Resume("", "c1", 1)
			source := twoSides{kept: logOf(1, topology.Era(5).Start()), givenUp: logOf(1, givenUp, givenUp)}
			stream := Stream{Source: source, Cursor: cursor, Send: func([]Batch, string) error { return nil }}
			if err := stream.Run(t.Context()); err == nil {
				t.Errorf("it ended well at %v", stream.Cursor.Points)
			}
		})
	}
}

// A backup gives up once its cursor has stood still for long enough. The other shards go
// on taking bets, so if the stream read them the cursor would move at every attempt.
func TestAStreamThatCannotLearnItsEndGetsNoFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursor, _ := Resume("", "c1", 1)
		began := cursor.String()
		stream := Stream{
			Source: shakyReplicas{map[topology.ShardID]memoryLog{south: logOf(1, 1)}, rand.New(rand.NewPCG(1, 0))},
			Cursor: cursor, Send: func([]Batch, string) error { return nil },
		}
		if err := stream.Run(t.Context()); !strings.Contains(fmt.Sprint(err), "north/0") || stream.Cursor.String() != began {
			t.Errorf("got %v, at %v", err, stream.Cursor.Points)
		}
	})
}

var someCursor = Cursor{Cluster: "c1", Points: []shard.Point{{Index: 300, Epoch: 2}, {}}}

func TestOnlyTheClustersOwnCursorIsResumed(t *testing.T) {
	text := someCursor.String()
	if got, err := Resume(text, "c1", 1); err != nil || !reflect.DeepEqual(got, someCursor) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := Resume(text, "c2", 1); !errors.Is(err, ErrRefused) {
		t.Errorf("another cluster said %v", err)
	}
	for i := 1; i < len(text)-1; i++ {
		for _, wrong := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := Resume(wrong, "c1", 1); err != ErrMalformed {
				t.Errorf("%s for %s: %v", wrong, text, err)
			}
		}
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(someCursor.String())
	f.Add(Cursor{Points: someCursor.Points, Fingerprints: []Fingerprint{{1, 2}, {}}}.String())
	f.Add(Cursor{Points: someCursor.Points, Fingerprints: []Fingerprint{{1, 2}, {}}, Fallbacks: []Fallback{{shard.Point{Index: 7, Epoch: 1}, Fingerprint{3, 2}}, {}}}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := ParseCursor(text); err == nil {
			if again, err := ParseCursor(c.String()); err != nil || !reflect.DeepEqual(again, c) {
				t.Errorf("%v came back as %v, %v", c, again, err)
			}
		}
	})
}

func FuzzFetch(f *testing.F) {
	f.Add(appendWants(nil, []Want{{Shard: south, After: shard.Point{Index: 3, Epoch: 1}, End: true}, {Fingerprint: true}}))
	f.Add(appendExcerpts(nil, []Excerpt{{Entries: logOf(), Horizon: shard.Point{Index: 9, Epoch: 2}, Fingerprint: Fingerprint{1, 2}}, {Problem: "late", Lost: true}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, b, readWants, appendWants)
		roundTrip(t, b, readExcerpts, appendExcerpts)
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

// Both ledgers were founded in epoch 1, and the reader has had the first's records.
func TestACursorOfAnotherLedgerOfTheSameEpochsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := logOf(1), logOf(1, 1)
		second[1].Data = second[2].Data
		var saved string
		read := func(log memoryLog) error {
			cursor, _ := Resume(saved, "c1", 1)
			source := shakyReplicas{map[topology.ShardID]memoryLog{north: log, south: logOf(1)}, rand.New(rand.NewPCG(1, 0))}
			return (&Stream{Source: source, Cursor: cursor, Send: func(_ []Batch, at string) error { saved = at; return nil }}).Run(t.Context())
		}
		if err := read(first); err != nil {
			t.Fatal(err)
		}
		if err := read(second); err == nil {
			t.Error("it went on in the second ledger")
		} else if !errors.Is(err, ErrRefused) {
			t.Error(err)
		}
	})
}
