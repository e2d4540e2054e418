package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// logOf returns entries of the epoch after a place, each with one record.
func logOf(last shardlog.Place, keys ...string) shardlog.Write {
	w, epoch := shardlog.Write{Shard: shards[0]}, last.Epoch+1
	for _, key := range keys {
		e := shardlog.Link(last, epoch, ledger.Opening(w.Shard, schema.HaltID(key), 0, 1))
		w.Entries, last = append(w.Entries, e), e.Place()
	}
	return w
}

var (
	answeredKeys = []string{"first", "second", "third"}
	answeredLog  = logOf(shardlog.Root, answeredKeys...)
	rivalLog     = logOf(shardlog.Place{Point: shardlog.Point{Epoch: 1}}, "rival")
)

// withAnsweredLog returns a directory whose last boot stored that log.
func withAnsweredLog(t *testing.T) directory {
	dir := formatted(t)
	d := mustOpen(t, dir)
	must(t, write(d, answeredLog))
	must(t, d.Close())
	return dir
}

// copiedOut returns the keys on the lines of replaced.jsonl that can be parsed.
func copiedOut(t *testing.T, dir directory) (keys []string) {
	for line := range strings.Lines(contentsOf(t, dir.fs, dir.path)[filepath.Join(dir.join(asideName), replacedName)]) {
		var record struct{ RequestID, Unreadable string }
		if json.Unmarshal([]byte(line), &record) == nil {
			if record.Unreadable != "" {
				record.RequestID = "(unreadable)"
			}
			keys = append(keys, record.RequestID)
		}
	}
	return keys
}

// The owner sends its entry again after each power cut, so in the end the log is replaced.
func TestPowerLossWhileATailIsReplacedLeavesItInPlaceOrCopied(t *testing.T) {
	dir := withAnsweredLog(t)
	runner := dir.runner
	dir.runner = new(background.Manual)
	d := mustOpen(t, dir)
	var remains []directory
	dir.mem().Intercept(func(op memfs.Op) error {
		for _, percent := range []int{0, 30, 50, 70, 100} {
			if op.Kind.Changes() {
				remains = append(remains, crashed(dir, percent))
			}
		}
		return nil
	})
	d.Write([]shardlog.Write{rivalLog}, func(err error) { must(t, err) })
	must(t, d.Close())
	for i, dir := range append(remains, crashed(dir, 0)) {
		dir.runner = runner
		d := mustOpen(t, dir)
		must(t, write(d, rivalLog))
		must(t, d.Close())
		if kept := copiedOut(t, crashed(dir, 0)); slices.ContainsFunc(answeredKeys, func(key string) bool { return !slices.Contains(kept, key) }) {
			t.Fatalf("after crash %d of %d, only %q are kept", i, len(remains), kept)
		}
	}
}

func TestATailWithARottenEntryHasItsOtherRecordsCopiedOut(t *testing.T) {
	dir := withAnsweredLog(t)
	must(t, mustOpen(t, dir).Close()) // This finalizes the newest segment.
	for path, data := range contentsOf(t, dir.fs, dir.join(logName)) {
		putFile(t, dir.fs, path, []byte(strings.ReplaceAll(data, "second", "secomd")))
	}
	dir.alone = false
	d := mustOpen(t, dir)
	must(t, write(d, rivalLog))
	must(t, d.Close())
	if kept := fmt.Sprint(copiedOut(t, dir)); kept != "[first (unreadable) third]" {
		t.Errorf("it has kept %s", kept)
	}
}

func TestATailThatCannotBeCopiedOutIsNotReplaced(t *testing.T) {
	for _, refusal := range []error{syscall.ENOSPC, syscall.EACCES} {
		dir := withAnsweredLog(t)
		d := mustOpen(t, dir)
		dir.mem().Intercept(func(op memfs.Op) error {
			if op.Kind == memfs.OpWrite && strings.Contains(op.Path, asideName) {
				return refusal
			}
			return nil
		})
		for range 2 {
			if err := write(d, rivalLog); !errors.Is(err, refusal) {
				t.Errorf("the write ends with %v", err)
			}
		}
		_ = d.Close() // It may repeat the refusal.
		dir.mem().Intercept(nil)
		d = mustOpen(t, dir)
		must(t, write(d, rivalLog))
		must(t, d.Close())
		if kept := copiedOut(t, dir); !slices.Equal(kept, answeredKeys) {
			t.Errorf("after %v, it has kept %s", refusal, kept)
		}
	}
}

func TestANearlyFullDiskStillCopiesOutAShortTail(t *testing.T) {
	dir := withAnsweredLog(t)
	d := mustOpen(t, dir)
	putFile(t, dir.fs, "/ballast", make([]byte, 16<<20))
	s := d.Space()
	if dir.mem().SetCapacity((s.Size - s.Free) * 100 / 93); d.Space().RoomForResolves() {
		t.Fatalf("the disk has %+v", d.Space())
	}
	must(t, write(d, rivalLog))
	must(t, d.Close())
	if kept := copiedOut(t, dir); !slices.Equal(kept, answeredKeys) {
		t.Errorf("it has kept %s", kept)
	}
}
