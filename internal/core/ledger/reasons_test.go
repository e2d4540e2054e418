package ledger_test

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The gateway converts a reason by its number, so a client would get one that the schema lacks
// as a bare number.
func TestTheAPINamesEveryReason(t *testing.T) {
	for reason := schema.UnknownMarket; reason <= ledger.LastReason; reason++ {
		if pb.Reason_name[int32(reason)] == "" {
			t.Errorf("the API has no reason %d: add it to proto/homeward/v1/record.proto, and run make generate", reason)
		}
	}
}
