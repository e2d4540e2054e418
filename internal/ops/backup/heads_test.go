package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestHeadsShowALedgerThatWasWrittenAgain(t *testing.T) {
	batches := batchesOf(t, 9)
	log := upgradedLog(batches)
	heads := Heads{headOf(log[10].Place()), headOf(shardlog.Root)}
	prove := func(log oneShard) (*Proof, error) {
		f := on(newDisk())
		take(t, f, log)
		return Prove(t.Context(), f, heads)
	}
	proof, err := prove(log)
	if must(t, err); proof.Covered != 2 || proof.Unchained != 6 {
		t.Errorf("the heads cover %d records, and %d are from before the chain", proof.Covered, proof.Unchained)
	}

	forged := slices.Clone(batches)
	forged[6] = []byte(strings.Replace(string(batches[6]), "ana", "bob", 1))
	for want, other := range map[string]oneShard{
		"entry 11 of shard north/0 has hash": upgradedLog(forged),
		"shard north/0 ends at entry 10":     log[:10],
	} {
		if _, err := prove(other); !errors.Is(err, ErrNotAsHeads) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFileOfHeads(t *testing.T) {
	heads := Heads{{1, [16]byte{0xab}}, {20, [16]byte{2}}, {300, [16]byte{3}}, {4, [16]byte{4}}}
	var printed strings.Builder
	must(t, heads.Print(&printed))
	text := printed.String()
	lines := strings.SplitAfter(text, "\n")
	for _, good := range []string{text, "# Monday\n" + strings.ToUpper(strings.ReplaceAll(text, "\n", "\r\n")), lines[4] + lines[3] + lines[2] + lines[1]} {
		if got, err := ParseHeads(good); err != nil || !slices.Equal(got, heads) {
			t.Errorf("%q gives %v and %v", good, got, err)
		}
	}
	for bad, want := range map[string]string{
		"":                          "no line for north/0",
		strings.Join(lines[:4], ""): "no line for south/1",
		strings.Join(lines[:3], ""): "no line for south/0",
		text[:len(text)-3]:          "line 5 is not",
		text + text:                 "names north/0 again",
	} {
		if _, err := ParseHeads(bad); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", bad, err, want)
		}
	}
}
