package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// history is spell with epochs. What follows a slash is of the next epoch, and what follows one of "=!^" of another era.
// The first is a recovery that keeps everything, the second accepts loss, and the third does too, in a higher era.
func history(text string) (log memoryLog) {
	eras := map[rune]topology.Epoch{'=': topology.Era(5).Start(), '!': afterLoss, '^': afterLoss + topology.Era(2).Start()}
	epoch := topology.Epoch(1)
	for _, c := range text {
		switch {
		case c == '/':
			epoch++
		case eras[c] != 0:
			epoch = eras[c]
		default:
			log = append(log, shard.Entry{Point: shard.Point{Index: uint64(len(log) + 1), Epoch: epoch}, Data: spell(string(c))[0].Data})
		}
	}
	return log
}

// letterReader reads histories, and is shown every batch but the dots.
type letterReader struct {
	saved, got string
	plain      bool
}

// read tries again, as a client does, until the stream ends well, is refused, or has failed too often.
func (r *letterReader) read(t *testing.T, source Source) (err error) {
	synctest.Test(t, func(t *testing.T) {
		send := func(page []Batch, cursor string) error {
			for _, b := range page {
				r.got += strings.Trim(string(b.Records), ".")
			}
			r.saved = cursor
			return nil
		}
		hidden := func(_ topology.Epoch, records []byte) bool { return string(records) == "." }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 10 {
			var cursor Cursor
			if cursor, err = Resume(r.saved, "c1", 1); err != nil {
				t.Fatal(err)
			}
			err = (&Stream{Source: source, Cursor: cursor, Plain: r.plain, Hidden: hidden, Send: send}).Run(ctx)
			if err == nil || errors.Is(err, ErrRefused) {
				return
			}
		}
	})
	return err
}

func replicasOf(seed uint64, inNorth, inSouth string) Source {
	return shakyReplicas{map[topology.ShardID]memoryLog{north: history(inNorth), south: history(inSouth)}, rand.New(rand.NewPCG(seed, 0))}
}

func TestACursorFallsBackOnlyOverWhatShowedNothingAndWasGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		read, next, want string
		refused          bool
	}{
		"an election":                           {"1a/--", "1a!-2b", "ab", false},
		"several, of which one is kept":         {"1a/--/--/--", "1a/--!-2b", "ab", false},
		"one that replaced records, now kept":   {"1a/--", "1abc!-2d", "abcd", false},
		"in a shard with no records":            {"-1/--", "-1!-2b", "b", false},
		"a batch that the reader was not shown": {"1a/--.", "1a!-2b", "ab", false},
		"after an earlier recovery":             {"1a!-2/--", "1a!-2^-3b", "ab", false},

		"records":                              {"1a/--b", "1a!-2c", "ab", true},
		"records, and an election after them":  {"1ab/--", "1a!-2c", "ab", true},
		"an election by everyone":              {"1a/-2-", "1a!-3b", "a", true},
		"a recovery":                           {"1a=-2-", "1a!-3b", "a", true},
		"a recovery, short of its landmark":    {"1a!--", "1a^-3b", "a", true},
		"an owner that came of no recovery":    {"1a/--", "1a//--b", "a", true},
		"or of one that accepted no loss":      {"1a/--", "1a=-2b", "a", true},
		"or that has been given up itself":     {"1a!-2/--", "1a//-----b", "a", true},
		"a second ledger, recovered with loss": {"1a/--", "2b!-3c", "a", true},
		"whose last records are not the same":  {"1a/--.", "1b!-3c", "a", true},
		"whose recovery was before those":      {"1aa/--", "1a!ab", "aa", true},
	} {
		for seed := range uint64(20) {
			var r letterReader
			if err := r.read(t, replicasOf(seed, c.read, "-")); err != nil {
				t.Fatal(err)
			}
			err := r.read(t, replicasOf(seed, c.next, "-"))
			if r.got != c.want || errors.Is(err, ErrRefused) != c.refused || !c.refused && err != nil {
				t.Errorf("%s, seed %d: it read %q, and ended with %v", name, seed, r.got, err)
				break
			}
		}
	}
}

// Every answer is a replica's own, so here the reader knows the landmarks too.
func TestACursorFallsBackIntoNoLedgerOfAnotherLandmark(t *testing.T) {
	for next, refused := range map[string]bool{"-1!-3b": false, "-2!-3b": true} {
		var r letterReader
		if err := r.read(t, steady{north: "-1/--", south: "-"}); err != nil {
			t.Fatal(err)
		}
		if err := r.read(t, steady{north: next, south: "-"}); errors.Is(err, ErrRefused) != refused {
			t.Errorf("in %s it ended with %v", next, err)
		}
	}
}

// steady has each shard's history at its owner, and perhaps after a space another at the nearest replica.
type steady map[topology.ShardID]string

func (s steady) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	for _, w := range wants {
		texts := strings.Fields(s[w.Shard])
		if w.End {
			log := history(texts[0])
			excerpts = append(excerpts, Excerpt{Horizon: log[len(log)-1].Point})
			continue
		}
		log := history(texts[len(texts)-1])
		replica := shard.Status{Role: shard.Following, Horizon: log[len(log)-1].Point, Landmarks: log.landmarks()}
		excerpts = append(excerpts, Read(&replica, log, w.After, 1<<20))
	}
	return excerpts
}

func TestAReaderIsGivenNothingUntilEveryShardIsKnownToGoOn(t *testing.T) {
	for name, next := range map[string]steady{
		"another shard gave up records":         {north: "1a!-2x", south: "1b!-2y"},
		"and its replica has yet to hear of it": {north: "1a!-2x", south: "1b!-2y 1bc/--z"},
		"the replica is on a third history":     {north: "1a!-2xxx 1a//--z", south: "1bc/--y"},
		"or on another recovery's":              {north: "1a^-2xxx 1a!-3z", south: "1bc/--y"},
	} {
		var r letterReader
		if err := r.read(t, steady{north: "1a/--", south: "1bc/--"}); err != nil {
			t.Fatal(err)
		}
		before := r
		if err := r.read(t, next); err == nil || r != before {
			t.Errorf("%s: it read %q, and ended with %v", name, r.got, err)
		}
	}
}

// An older node could not parse a fallback, and without a fingerprint none could be checked.
func TestAPlainCursorHasNoFallback(t *testing.T) {
	r := letterReader{plain: true}
	if err := r.read(t, steady{north: "1a/--", south: "-"}); err != nil {
		t.Fatal(err)
	}
	if plain := (Cursor{Cluster: "c1", Points: []shard.Point{{Index: 4, Epoch: 2}, {Index: 1, Epoch: 1}}}); r.saved != plain.String() {
		t.Errorf("the cursor is %s", r.saved)
	}
	r.plain = false
	if err := r.read(t, steady{north: "1a!-2b", south: "-"}); !errors.Is(err, ErrRefused) {
		t.Errorf("it ended with %v", err)
	}
}
