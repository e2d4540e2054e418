package export

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/test/harness"
)

// 2920495c could lose sight of a closed market, and begin it again at position 1.
func TestAMarketThatBeganAgainIsExportedWhole(t *testing.T) {
	db := startPostgres(t)
	sink, err := export.ToPostgres(t.Context(), db.url, "homeward")
	harness.Must(t, err)
	defer sink.Close()
	pages := 0
	write := func(position uint64, decidedAt int64) error {
		pages++
		r := &client.Record{Market: "north.final", Position: position, Kind: client.KindChange, Outcome: client.Accepted, DecidedAt: timestamppb.New(time.Unix(decidedAt, 0))}
		return sink.Write(t.Context(), &client.FeedPage{Records: []*client.Record{r}, Cursor: fmt.Sprint(pages)})
	}
	for decidedAt, position := range []uint64{1, 2, 1, 2} {
		harness.Must(t, write(position, int64(decidedAt)))
		if write(position, int64(decidedAt)) == nil {
			t.Fatal("a record was written twice")
		}
	}
	if rows, missing := db.number("SELECT count(*) FROM homeward.records"), db.number("SELECT missing_records FROM homeward.trial_balance"); rows != 4 || missing != -2 {
		t.Errorf("there are %d rows, and the trial balance misses %d", rows, missing)
	}
}
