package backup

import (
	"encoding/base64"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// upgradedLog has an election before every third batch. The chain begins after six batches.
func upgradedLog(batches [][]byte) (log oneShard) {
	parent := shardlog.Root
	add := func(chained bool, batch []byte) {
		e := shardlog.Unchained(shardlog.Point{Index: parent.Index + 1, Epoch: 1}, batch)
		if chained {
			e = shardlog.Link(parent, 1, batch)
		}
		log, parent = append(log, e), e.Place()
	}
	for i, batch := range batches {
		if i%3 == 0 {
			add(i >= 6, nil)
		}
		add(i >= 6, batch)
	}
	return log
}

// bareFolder writes what a release before the chain made of a log.
func bareFolder(t *testing.T, fs files.FS, log oneShard) Folder {
	f := on(fs)
	must(t, durable.MakeDir(fs, f.path))
	written, err := f.createPart(0)
	must(t, err)
	for _, e := range log {
		if len(e.Batch()) > 0 {
			must(t, written.add(&pb.LogEntry{Epoch: 1, Data: e.Batch()}))
		}
	}
	part, err := f.finishPart(written)
	must(t, err)
	cursor := append(wire.Bytes([]byte{1}, oldCluster), 1, byte(len(log)), 1, 0, 0)
	must(t, f.writeManifest(&Manifest{
		Format: 1, Cluster: oldCluster, CompleteBefore: time.Unix(1, 0).UTC(), Parts: []Part{part},
		Cursor: base64.RawURLEncoding.EncodeToString(wire.Word(cursor, xxh3.Hash(cursor))),
	}))
	return f
}

func TestAFolderOfAnEarlierReleaseIsCompletedToTheLogAsItWas(t *testing.T) {
	log := upgradedLog(batchesOf(t, 9))
	for held := 1; held <= 8; held++ {
		f := bareFolder(t, newDisk(), log[:held])
		before := contents(t, f, partName(0))
		take(t, f, log)
		if got := restoredLog(t, f); !got.equals(log) || !slices.Equal(before, contents(t, f, partName(0))) {
			t.Errorf("from %d entries, it was restored as %v", held, got)
		}
	}
}

func TestAFolderThatWasNeverCompletedIsRestoredOnANewChain(t *testing.T) {
	batches := batchesOf(t, 5)
	if got := restoredLog(t, bareFolder(t, newDisk(), upgradedLog(batches))); !got.equals(chain(batches...)) {
		t.Errorf("it was restored as %v", got)
	}
}

func TestAFolderOfAnEarlierReleaseGoesOnOnlyInTheLedgerThatItHolds(t *testing.T) {
	batches := batchesOf(t, 9)
	for name, other := range map[string]oneShard{
		"whose first record differs": upgradedLog(slices.Concat(batches[8:], batches[1:])),
		"that lacks its last":        upgradedLog(batches[:3]),
		"that was written again":     chain(batches...),
	} {
		f := bareFolder(t, newDisk(), upgradedLog(batches[:4]))
		if _, _, err := f.Take(t.Context(), other, nil); !errors.Is(err, client.ErrCursorRefused) || verified(t, f) != 4 {
			t.Errorf("in a ledger %s it ended with %v, and has %d records", name, err, verified(t, f))
		}
	}
}

func TestACrashWhileAFolderIsCompletedLeavesItGood(t *testing.T) {
	log, disk := upgradedLog(batchesOf(t, 9)), newDisk()
	f := bareFolder(t, disk, log[:6])
	var crashes []files.FS
	disk.Intercept(func(memfs.Op) error {
		crashes = append(crashes, disk.AfterPowerLoss(0.5))
		return nil
	})
	take(t, f, log)
	for i, fs := range crashes {
		kept := verified(t, on(fs))
		if take(t, on(fs), log); kept < 4 || verified(t, on(fs)) != 9 {
			t.Errorf("crash %d left %d records, and the next run %d", i, kept, verified(t, on(fs)))
		}
	}
}
