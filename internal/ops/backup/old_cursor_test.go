package backup

import (
	"context"
	"errors"
	"iter"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// upgraded is a oneMarket that judges and gives fingerprints, from the entry at which it was upgraded.
type upgraded struct {
	batches oneMarket
	at      uint64
}

func (u upgraded) ReadLog(_ context.Context, after string, _ func(error)) iter.Seq2[*client.LogPage, error] {
	return func(yield func(*client.LogPage, error) bool) {
		cursor, _ := feed.Resume(after, "old", 1)
		at := &cursor.Points[0]
		if cursor.Fingerprinted() && cursor.Fingerprints[0] != feed.FingerprintOf(u.batches[at.Index-1]) {
			yield(nil, client.ErrCursorRefused)
			return
		}
		for _, batch := range u.batches[at.Index:] {
			if at.Index++; at.Index >= u.at {
				cursor.Fingerprints = []feed.Fingerprint{feed.FingerprintOf(batch), {}}
			}
			if !yield(&client.LogPage{Batches: []*pb.LogBatch{{Epoch: 1, Records: batch}}, Cursor: cursor.String()}, nil) {
				return
			}
		}
	}
}

func TestABackupWithAnOldCursorGoesOnOnlyInTheLedgerThatItHolds(t *testing.T) {
	batches := withRecords(t, 9)
	for at := range uint64(10) {
		f := on(newDisk())
		take(t, f, batches[:4])
		_, _, err := f.Take(t.Context(), upgraded{batches, at}, nil)
		if must(t, err); verified(t, f) != 9 {
			t.Errorf("upgraded at entry %d, it has %d records", at, verified(t, f))
		}
	}

	f := on(newDisk())
	take(t, f, batches[:4])
	if _, _, err := f.Take(t.Context(), upgraded{batches: batches[1:]}, nil); !errors.Is(err, client.ErrCursorRefused) {
		t.Fatalf("in another ledger it ended with %v", err)
	}
	if got := verified(t, f); got != 4 {
		t.Errorf("it has %d records", got)
	}
}
