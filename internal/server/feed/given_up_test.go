package feed

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// afterLoss is the first epoch of a recovery that accepts loss.
var afterLoss = (topology.Eras/256 + 1).Start() + 1

// elected adds an entry that holds no records, as an election does.
func (l memoryLog) elected(epoch topology.Epoch) memoryLog {
	return append(l, shard.Entry{Point: shard.Point{Index: uint64(len(l) + 1), Epoch: epoch}})
}

// readInTurn reads each log to its end, with the cursor that the one before gave. It returns how the last ended.
func readInTurn(t *testing.T, logs ...memoryLog) (batches int, err error) {
	synctest.Test(t, func(t *testing.T) {
		var saved string
		send := func(page []Batch, cursor string) error {
			batches += len(page)
			saved = cursor
			return nil
		}
		for _, log := range logs {
			if err != nil {
				t.Fatal(err)
			}
			cursor, _ := Resume(saved, "c1", 1)
			source := shakyReplicas{map[topology.ShardID]memoryLog{north: log, south: logOf()}, rand.New(rand.NewPCG(1, 0))}
			err = (&Stream{Source: source, Cursor: cursor, Send: send}).Run(t.Context())
		}
	})
	return batches, err
}

func TestACursorGoesOnIfOnlyAnElectionWasGivenUp(t *testing.T) {
	if _, err := readInTurn(t, logOf(1).elected(2), logOf(1).elected(afterLoss)); err != nil {
		t.Error(err)
	}
}

// Only the recovery's own entries, which hold no records, say which history the reader is in.
func TestACursorThatHasPassedARecoveryReadsNothingThatItGaveUp(t *testing.T) {
	if batches, err := readInTurn(t, logOf(1).elected(afterLoss), logOf(1, 2)); batches != 1 || !errors.Is(err, ErrRefused) {
		t.Errorf("it read %d batches, and ended with %v", batches, err)
	}
}

func TestACursorGoesOnIfOnlyARecoveryWithNoRecordsWasGivenUp(t *testing.T) {
	if knownissue.StillFails(t, "a-cursor-names-a-lost-recovery", "which a recovery has given up") {
		return
	}
	var r letterReader
	for _, log := range []string{"1a=-2-", "1a!-3bc"} {
		if err := r.read(t, steady{north: log, south: "-"}); err != nil {
			t.Error(err)
		}
	}
}
