package export

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// Earlier releases let a change name any 64-bit version, and its rejection keeps that for ever.
func TestAHugeMarketVersionIsExportedAsItWasNamed(t *testing.T) {
	rejected := &client.Record{
		Market: "north.final", Position: 2, Epoch: 1, RequestId: "r", DecidedAt: timestamppb.Now(),
		Outcome: client.Rejected, Reason: pb.Reason_REASON_VERSION_CHANGED, Status: client.Suspended, Version: 1,
		MarketVersion: math.MaxUint64,
	}
	text, err := CSV.lines([]*client.Record{rejected}, false, len(columns))
	if err != nil || !strings.Contains(string(text), ",18446744073709551615,") {
		t.Errorf("the record named version 18446744073709551615, and its row is %q, %v", text, err)
	}
}
