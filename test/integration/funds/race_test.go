package funds

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestAFileAndItsSavedCopyThatRunAtOncePayOnce(t *testing.T) {
	if knownissue.StillFails(t, "two-files-at-once-pay-twice", "200 was paid, of the 100 that is owed") {
		return
	}
	b := open(t, oneOfEach)
	b.create("north.final")
	b.accept(client.Deposit{Account: "north.ana", RequestID: "card", Amount: 1000})
	b.accept(bet("north.final", "north.ana", "b", 1000))
	pay := func(id string, report func(payments.Progress)) {
		f, err := payments.ReadPayouts(strings.NewReader(payments.Header+"\nnorth.ana,"+id+",100\n"), "north.final", payments.Options{Total: 100})
		harness.Must(t, err)
		_, err = f.Pay(t.Context(), b.sdk, report)
		t.Logf("the file with %s ends with %v", id, err) // Either may be refused.
	}
	pay("007", func(p payments.Progress) {
		if isCheckedAndUnsent := !p.Checking && p.Done == 0; isCheckedAndUnsent {
			pay("7", func(payments.Progress) {})
		}
	})
	if paid := 1000 - b.escrow("north.final"); paid != 100 {
		t.Errorf("%d was paid, of the 100 that is owed", paid)
	}
}
