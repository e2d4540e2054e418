package generation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// logOf has an entry for each letter. A capital is one from before the hash chain.
func logOf(letters string) (log []shardlog.Entry) {
	end := shardlog.Root
	for _, letter := range []byte(letters) {
		batch := bytes.Repeat([]byte{letter}, MaxReadBytes/3)
		e := shardlog.Link(end, 1, batch)
		if letter < 'a' {
			e = shardlog.Unchained(e.Point, batch)
		}
		log, end = append(log, e), e.Place()
	}
	return log
}

func TestANodeTakesOnlyCopiesThatItsChainProves(t *testing.T) {
	forged := func(index int) []shardlog.Entry {
		log := logOf("abcdefg")
		log[index-1].Data[100]++
		return log
	}
	for name, c := range map[string]struct {
		own  string
		copy []shardlog.Entry
		want string
	}{
		"the same history":               {"abcdefg", logOf("abcdef"), "5 taken, <nil>"},
		"the same, across an upgrade":    {"ABCdefg", logOf("ABCdefg"), "5 taken, <nil>"},
		"the same, before one":           {"ABCDEFG", logOf("ABCDEFG"), "5 taken, <nil>"},
		"a fork after the hole":          {"abcdefg", logOf("abcdefz"), "5 taken, <nil>"},
		"a fork at the hole's end":       {"abcdefg", logOf("abcdezg"), "0 taken, " + ErrOtherHistory.Error()},
		"an old backup, chained afresh":  {"ABCDEFG", logOf("Abcdefg"), "0 taken, " + ErrOtherHistory.Error()},
		"a backup that ends in the hole": {"abcdefg", logOf("abcde"), "0 taken, the copy lacks entry 6"},
		"a changed first entry":          {"abcdefg", forged(2), "0 taken, " + ErrOtherHistory.Error()},
		"a changed later entry":          {"abcdefg", forged(5), "0 taken, the copy's chain is broken at entry 5"},
	} {
		id, own, taken := topology.Shard(topology.North, 0), logOf(c.own), 0
		patches := PatchesFor(0, []Hole{{id, 5, 6}, {id, 2, 4}})
		Mend(patches, func(_ []Hole, visit func(topology.ShardID, shardlog.Entry)) error {
			for _, e := range c.copy {
				visit(id, e)
			}
			return nil
		}, func(_ topology.NodeID, req Request) (Reply, error) {
			first := req.Entries[0].Index
			err := CheckFill(req, own[first-2].Place(), own[req.End.Index])
			for _, e := range req.Entries {
				if err == nil && !slices.Equal(e.Data, own[e.Index-1].Data) {
					t.Errorf("%s: it took a false entry %d", name, e.Index)
				} else if err == nil {
					taken++
				}
			}
			return Reply{}, err
		})
		if got := fmt.Sprintf("%d taken, %v", taken, patches[0].Err); got != c.want || len(patches) != 1 {
			t.Errorf("%s: %s, in %d patches", name, got, len(patches))
		}
	}
}

func TestNothingIsSentThatTheFirstReadingDidNotFind(t *testing.T) {
	id, readings := topology.Shard(topology.North, 0), []string{"ABCDEFG", "AZCDEFG"}
	patches := PatchesFor(0, []Hole{{id, 2, 6}})
	Mend(patches, func(_ []Hole, visit func(topology.ShardID, shardlog.Entry)) error {
		for _, e := range logOf(readings[0]) {
			visit(id, e)
		}
		readings = readings[1:]
		return nil
	}, func(_ topology.NodeID, req Request) (Reply, error) {
		t.Errorf("it sent the entries from %d", req.Entries[0].Index)
		return Reply{}, nil
	})
	if patches[0].Err == nil {
		t.Error("it calls the hole mended")
	}
}
