package payments

import (
	"context"
	"io"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Deposits is a file of deposits to funded accounts.
type Deposits struct {
	file
	batch    *Batch
	rejected map[key]pb.Reason // The lines that their accounts have turned away, in this run or an earlier one.
}

// Deposited counts the deposits of a file that are made, by this run or by an earlier one.
type Deposited struct {
	Deposits int   `json:"deposits"`
	Amount   int64 `json:"amount,string"` // The sum of those.
	Opened   int   `json:"opened"`        // The accounts that they opened, as a deposit to a misspelt name does.

	// Rejected has the other lines, in the file's order.
	Rejected []Rejection `json:"rejected,omitempty"`
}

// Rejection is a line that its account has turned away, for an exclusion or a limit. That is final for its request id.
type Rejection struct {
	Line      int    `json:"line"`
	Account   string `json:"account"`
	RequestID string `json:"requestId"`
	Amount    int64  `json:"amount,string"`
	Reason    string `json:"reason"`
}

// noteRejection reports whether an entry is such a rejection. It says nothing about the other lines, so they go on.
func (f *Deposits) noteRejection(e *client.Entry) bool {
	switch e.GetReason() {
	case pb.Reason_REASON_ACCOUNT_FROZEN, pb.Reason_REASON_ACCOUNT_LIMIT:
		f.rejected[key{e.Account, e.RequestId}] = e.Reason
		return true
	}
	return false
}

func (f *Deposits) rejections() (all []Rejection) {
	for _, r := range f.rows {
		if reason, ok := f.rejected[r.key]; ok {
			all = append(all, Rejection{r.line, r.account, r.requestID, r.amount, reason.String()})
		}
	}
	return all
}

// ReadDeposits reads a file as a spreadsheet saves it. An error names its line.
// batch is the name that its maker gave it, which every copy of it keeps: see [Batch].
func ReadDeposits(from io.Reader, batch string, options Options) (*Deposits, error) {
	f, err := readFile(from, "deposit", "", options, func(r row, _ []string) error {
		request := schema.Request{Op: schema.Deposit, Amount: r.amount}
		request.Key = schema.Key{Account: r.account, RequestID: r.requestID, Tagged: schema.Deposit.Tag()}
		return request.Validate()
	})
	return &Deposits{f, NewBatch(batch, f.keys), map[key]pb.Reason{}}, err
}

// Make sends every deposit, since one that an earlier run made is only answered again. It stops at the first
// that is neither accepted nor a [Rejection], so look at those even if there is no error. It calls report very often, on the caller's goroutine.
func (f *Deposits) Make(ctx context.Context, c *client.Client, report func(Progress)) (d Deposited, err error) {
	var accounts map[string]standing
	check := func() (err error) {
		accounts, err = f.check(ctx, c, report)
		return err
	}
	err = InTurn(ctx, c, f.claim(Claim{Batch: f.batch}), f.Queueing, check, func(turn *Turn) (err error) {
		d, err = f.send(ctx, c, turn, accounts, report)
		return err
	})
	return d, err
}

func (f *Deposits) send(ctx context.Context, c *client.Client, turn *Turn, accounts map[string]standing, report func(Progress)) (d Deposited, err error) {
	all := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if _, rejected := f.rejected[r.key]; !rejected && !yield(client.Deposit{Account: r.account, RequestID: r.requestID, Amount: r.amount}) {
				return
			}
		}
	}
	opened := map[string]bool{}
	err = c.SendAll(ctx, all, func(request client.Request, result client.Result) error {
		turn.Note(result.Err)
		if f.noteRejection(result.Entry.Entry) {
			return nil
		}
		deposit := request.(client.Deposit)
		if err := f.whyNotPaid(key{deposit.Account, deposit.RequestID}, result.Entry, result.Err); err != nil {
			return err
		}
		d.Deposits++
		d.Amount += deposit.Amount
		if result.Entry.Position == 1 || !accounts[deposit.Account].opened { // A name can have entries before it is opened.
			opened[deposit.Account] = true
			d.Opened = len(opened)
		}
		report(Progress{Done: d.Deposits, Total: len(f.rows)})
		return nil
	})
	d.Rejected = f.rejections()
	return d, f.unfinished(err, d.Deposits)
}
