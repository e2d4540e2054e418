package ledger_test

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Every scenario also checks the form in which Apply packs its records.
func TestEveryRecordSurvivesPacking(t *testing.T) {
	var scratch ledger.Unpacker
	var room []byte
	for seed := range uint64(4) {
		for _, rec := range (ledgertest.Scenario{Seed: seed, Requests: 1500, MaxBatch: 30, Funds: seed%2 == 0}).Run(t, newMemDisk) {
			packed, before := ledger.Pack(&rec), len(room)
			r := wire.NewReader(ledger.AppendRecord(nil, &rec))
			for how, p := range map[string]ledger.Packed{"packed": packed, "copied": packed.CopyTo(&room), "relayed": ledger.ReadRecord(&r, new(schema.Record))} {
				if got := scratch.Unpack(p); *got != rec {
					t.Fatalf("%s, it is %+v\nwant %+v", how, *got, rec)
				}
			}
			if len(room)-before != packed.Size() {
				t.Fatalf("a record of %d bytes took %d", packed.Size(), len(room)-before)
			}
		}
		if got := scratch.Unpack(ledger.Packed{}); *got != (schema.Record{}) {
			t.Fatalf("the zero value is %+v", *got)
		}
	}
}

func TestACopyOfARecordDoesNotPointIntoItsPacket(t *testing.T) {
	rec := schema.Record{Key: place("a", 1).Key, Position: 2, Epoch: 3, Outcome: schema.Aborted, DecidedAt: 4}
	packet := ledger.AppendRecord(nil, &rec)
	r := wire.NewReader(packet)
	copied := ledger.ReadRecord(&r, new(schema.Record)).CopyTo(new([]byte))
	if clear(packet); *copied.Unpack() != rec {
		t.Errorf("got %+v", *copied.Unpack())
	}
}
