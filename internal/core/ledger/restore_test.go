package ledger_test

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
)

func TestARestoresSuspensionLeapsAndLeavesATradersUnmarked(t *testing.T) {
	const floor = 1000
	goal := ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: final, RequestID: "goal"}, Status: ledger.Suspended}
	for name, c := range map[string]struct {
		history []ledger.Request
		blanket bool
	}{
		"open":                  {[]ledger.Request{create}, true},
		"suspended with others": {[]ledger.Request{create, blanket("all")}, true},
		"suspended by a trader": {[]ledger.Request{create, goal}, false},
	} {
		l, err := ledger.Load(ledger.NewMemIndex(), nil)
		if err == nil {
			err = l.Apply(1, ledgertest.Epoch, seal(newReplica().BeginDraft(), c.history...), nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		was := l.List("", 1)[0]
		live := ledger.LiveMarket{ID: was.ID, Status: was.Status, Blanket: was.Blanket, Position: uint64(len(c.history)), Version: was.Version}
		err = l.Apply(2, ledgertest.Epoch, ledger.Suspensions{RequestID: "restore", VersionFloor: floor}.Batch([]ledger.LiveMarket{live}, 1), nil)
		if got := l.List("", 1)[0]; err != nil || got.Status != ledger.Suspended || got.Blanket != c.blanket || got.Version != floor+1 {
			t.Errorf("%s: got %+v and the error %v", name, got, err)
		}
	}
}
