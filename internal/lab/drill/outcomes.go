package drill

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// ending is how one row of the load ended. It is small, since there may be tens of millions.
type ending struct {
	due     time.Duration
	row     uint32
	op      history.Op
	result  history.Result
	outcome history.Outcome
	reason  history.Reason
}

// saveOutcomes writes a line for each row of the load, in the order of the rows.
func saveOutcomes(path string, h *history.History) error {
	var endings []ending
	for e := range h.All() {
		if !e.Echo && !e.Retry {
			endings = append(endings, ending{e.Due, e.Row, e.Op, e.Result, e.Record.Outcome, e.Record.Reason})
		}
	}
	slices.SortFunc(endings, func(a, b ending) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.row, b.row)) })

	f, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save the outcomes: %w", err)
	}
	w := bufio.NewWriter(f) // It keeps its first error for Flush.
	for _, e := range endings {
		w.WriteString(e.String())
		w.WriteByte('\n')
	}
	return errors.Join(w.Flush(), f.Close())
}

// errorCodes gives the API's code for each result that has no record. A drill's token may do
// everything, so a request that is refused for good is malformed.
var errorCodes = map[history.Result]string{
	history.Unanswered:    "unavailable",
	history.AlreadyExists: "already_exists",
	history.NotFound:      "not_found",
	history.Refused:       "invalid_argument",
}

func (e ending) String() string {
	switch {
	case e.op.Reads():
		return "-"
	case e.result != history.OK:
		return errorCodes[e.result]
	case e.outcome == history.Rejected:
		return "rejected " + homewardv1.Reason(e.reason).String()
	default:
		return e.outcome.String()
	}
}
