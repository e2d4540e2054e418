package load

import (
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Source is a schedule of requests: a *Trace, a Workload, a OneMarket or a *BigDay, or beside a Workload, Sprees, a Settlement or a Resettlement.
type Source interface {
	// MarketIDs lists the markets that must exist before the clock starts.
	MarketIDs() []string
	// Length is the time by which every row is due.
	Length() time.Duration

	validate() error
}

// oneLane is a source whose rows all travel in the same way, as those of any but a BigDay or a OneMarket do.
type oneLane interface {
	// rates returns the writes and reads a second that the senders must be ready for.
	rates() (writes, reads float64)
	// rows yields one of several equal parts of the schedule, in order of time.
	rows(part, parts int) iter.Seq[row]
}

// row is one request, and when it is due.
type row struct {
	history.Key
	bet     history.Bet
	details history.Packed
	due     time.Duration
	number  uint32 // In a trace, from 1.
	// notAfter, if not zero, is a bet's deadline, on the same clock as due.
	notAfter time.Duration
	version  uint64 // If not zero, the market's version that a bet names.
	creates  bool   // The row has no op, and creates its market.
	op       history.Op
	via      history.Sites
	retry    bool
	limit    uint16 // Of a read's page.
	// afterTheRest holds back the row, and so those behind it, until all that its SDK has sent is answered.
	afterTheRest bool
}

// closeOf returns the close of a market, sent to its home.
func closeOf(market string, due time.Duration) row {
	return row{Key: history.Key{Market: market, RequestID: "close"}, due: due, op: history.Close, via: history.SiteOf(market)}
}

// selections is how many each market has.
const selections = 8

// readOp makes every tenth read, counting from 1, an owner read.
func readOp(n int) history.Op {
	if n%10 == 0 {
		return history.ReadOwner
	}
	return history.ReadLocal
}

func otherRegion(region history.Sites) history.Sites {
	return (history.North | history.South) &^ region
}
