package payments

import (
	"context"
	"io"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Deposits is a file of deposits to funded accounts.
type Deposits struct {
	file
	batch *Batch
}

// Deposited counts the deposits of a file that are made, by this run or by an earlier one.
type Deposited struct {
	Deposits int   `json:"deposits"`
	Amount   int64 `json:"amount,string"` // The sum of those.
	Opened   int   `json:"opened"`        // The accounts that they opened, as a deposit to a misspelt name does.
}

// ReadDeposits reads a file as a spreadsheet saves it. An error names its line.
// batch is the name that its maker gave it, which every copy of it keeps: see [Batch].
func ReadDeposits(from io.Reader, batch string, options Options) (*Deposits, error) {
	f, err := readFile(from, "deposit", options, func(r row, _ []string) error {
		request := schema.Request{Op: schema.Deposit, Amount: r.amount}
		request.Key = schema.Key{Account: r.account, RequestID: r.requestID, Tagged: schema.Deposit.Tag()}
		return request.Validate()
	})
	return &Deposits{f, NewBatch(batch, f.entryKeys)}, err
}

func (k key) ofEntry() client.Key {
	return client.Key{Account: k.account, RequestID: k.requestID, Kind: client.KindEntry}
}

func (f *file) entryKeys(yield func(client.Key) bool) {
	for _, r := range f.rows {
		if !yield(r.ofEntry()) {
			return
		}
	}
}

// Make sends every deposit, since one that an earlier run made is only answered again. It stops at
// the first that is not accepted. It calls report very often, on the caller's goroutine.
func (f *Deposits) Make(ctx context.Context, c *client.Client, report func(Progress)) (d Deposited, err error) {
	// Whatever other batches have paid, the check passes a line whose request id is plain text. So only the others wait for them.
	inDoubt := func(yield func(client.Key) bool) {
		for _, r := range f.savedRows() {
			if !yield(r.ofEntry()) {
				return
			}
		}
	}
	var accounts map[string]standing
	check := func() (err error) {
		accounts, err = f.check(ctx, c, report)
		return err
	}
	err = f.batch.InTurn(ctx, c, inDoubt, f.Queueing, check, func(turn *Turn) (err error) {
		d, err = f.send(ctx, c, turn, accounts, report)
		return err
	})
	return d, err
}

func (f *Deposits) send(ctx context.Context, c *client.Client, turn *Turn, accounts map[string]standing, report func(Progress)) (d Deposited, err error) {
	all := func(yield func(client.Request) bool) {
		for _, r := range f.rows {
			if !yield(client.Deposit{Account: r.account, RequestID: r.requestID, Amount: r.amount}) {
				return
			}
		}
	}
	opened := map[string]bool{}
	err = c.SendAll(ctx, all, func(request client.Request, result client.Result) error {
		turn.Note(result.Err)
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
	return d, f.unfinished(err, d.Deposits)
}
