package feed

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// spell returns a log of epoch 1. A letter is a batch, a digit is a landmark, and a dash is an entry with no data.
func spell(entries string) (log memoryLog) {
	const entryBatch, entryLandmark = 1, 6
	for i, c := range []byte(entries) {
		e := shard.Entry{Point: shard.Point{Index: uint64(i + 1), Epoch: 1}}
		switch {
		case '0' <= c && c <= '9':
			e.Data = wire.Word([]byte{entryLandmark}, uint64(c))
		case c != '-':
			e.Data = []byte{entryBatch, c}
		}
		log = append(log, e)
	}
	return log
}

// landmarks returns those that a replica would remember, if it kept the first and only two more.
func (l memoryLog) landmarks() shard.Landmarks {
	ls := shard.Landmarks{Through: uint64(len(l))}
	for _, e := range l {
		if landmark, ok := e.Landmark(); ok {
			ls.Known = append(ls.Known, landmark)
		}
		if len(ls.Known) > 3 {
			ls.From = ls.Known[1].Index
			ls.Known = slices.Delete(ls.Known, 1, 2)
		}
	}
	return ls
}

// carryOn reads a log to its end at a node that must ask another for it.
func carryOn(t *testing.T, cursor Cursor, entries string) (after Cursor, err error) {
	synctest.Test(t, func(t *testing.T) {
		n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: spell(entries), south: spell("-")})
		_, err = n.read(t.Context(), witnessNode, cursor)
		after, _ = ParseCursor(n.saved)
	})
	return after, err
}

func TestACursorGoesOnOnlyInTheLedgerThatItHasRead(t *testing.T) {
	idle := strings.Repeat("-", maxLookBack)
	for name, c := range map[string]struct {
		read, next string
		refused    bool
	}{
		"the same ledger":                       {"1a-", "1a-b2c", false},
		"with nothing new":                      {"1a-", "1a-", false},
		"whose replica has forgotten landmarks": {"1a2-", "1a2-3b4c5", false},
		"one that parts after the cursor":       {"1a", "1a3c", false},
		"another from the start":                {"1a-", "2b-c", true},
		"that has nothing more":                 {"1a-", "2b-", true},
		"one that has parted since":             {"1aa-", "12b-c", true},
		"or that the reader's parted from":      {"12b-", "1aa-c", true},
		"whose landmark is forgotten":           {"12a", "13b456", true},
		"two from before landmarks":             {"-a", "-bc", true},
		"forgotten, after an empty entry":       {"12a-", "13b-456", true},
		"forgotten, with records in only one":   {"12--", "13b-456", true},
		"no landmarks, after an empty entry":    {"-a-", "-b-c", true},
		"the same, before any records":          {"1--", "1--a", false},
		"the same, long after its last records": {"1a" + idle, "1a" + idle + "b", false},
		"another, long after its last records":  {"1a" + idle, "2a" + idle + "b", true},
	} {
		start, _ := Resume("", "c1", 1)
		cursor, err := carryOn(t, start, c.read)
		if err != nil {
			t.Fatal(err)
		}
		_, err = carryOn(t, cursor, c.next)
		if c.refused != (errors.Is(err, ErrRefused) && strings.Contains(fmt.Sprint(err), "another ledger")) || !c.refused && err != nil {
			t.Errorf("%s: it ended with %v", name, err)
		}
	}
}

func TestAnOldCursorGoesOnAndGainsItsFingerprints(t *testing.T) {
	old, err := ParseCursor("AQJjMQEDAQEBH2PB4sPOqMY") // At entry 3 of north/0, as protocol 9 wrote it.
	if err != nil {
		t.Fatal(err)
	}
	cursor, err := carryOn(t, old, "1a-")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := carryOn(t, cursor, "2b-c"); !errors.Is(err, ErrRefused) {
		t.Errorf("in another ledger it ended with %v", err)
	}
}

func TestAnOldCursorGoesOnInNoOtherLedger(t *testing.T) {
	if knownissue.StillFails(t, "an-old-cursor-crosses-ledgers", "in another ledger it ended with <nil>") {
		return
	}
	start, _ := Resume("", "c1", 1)
	cursor, err := carryOn(t, start, "1a-")
	if err != nil {
		t.Fatal(err)
	}
	cursor.Fingerprints = nil
	if _, err := carryOn(t, cursor, "2b-c"); !errors.Is(err, ErrRefused) {
		t.Errorf("in another ledger it ended with %v", err)
	}
}

// rottenLog cannot read one entry.
type rottenLog struct {
	memoryLog
	hole uint64
}

func (l rottenLog) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	if lo == l.hole {
		return nil, errors.New("it has rotted")
	}
	return l.memoryLog.Entries(lo, hi, maxBytes)
}

func TestRotBehindACursorDoesNotHoldItUp(t *testing.T) {
	log := spell("1a-b")
	x := Read(&shard.Status{Role: shard.Owning, Horizon: log[3].Point}, rottenLog{log, 2}, log[2].Point, 1<<20)
	if len(x.Entries) != 1 || x.Fingerprint.Entry != 0 {
		t.Errorf("the answer is %+v", x)
	}
}

// A node of an older release drops a message that has a fingerprint, or asks for one.
func TestAFetchWithoutFingerprintsIsAnsweredWithoutThem(t *testing.T) {
	n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: spell("1ab")})
	got := newReader(endpoint{n, northNode}).excerpts(t.Context(), []Want{{Shard: north, After: shard.Point{Index: 2, Epoch: 1}}})
	const old = "\x01\x03\x01\x00\x00\x01\x03\x01\x02\x01b"
	if b := appendExcerpts(nil, got); string(b) != old {
		t.Errorf("the answer is %q", b)
	}
}
