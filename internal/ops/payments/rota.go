package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// rota says whose turn it is. The ledger keeps it as the records of a market that is never created: each is a resolve of a payout,
// which moves no money, and whose request id is a mark. The ledger puts them in one order, so all who replay them agree.
type rota struct {
	name   string
	asked  bool   // This run has sent a request for the turn, which may have arrived.
	length uint64 // At the last read.
	holder
}

// holder is what a replay of a rota's marks comes to.
type holder struct {
	file   string
	runs   []string // Those of the file that may still send a payment. With none, it is nobody's turn.
	began  time.Time
	freeAt uint64 // The last position at which it was nobody's turn.
}

type step string

const (
	asked    step = "ask"  // It is void if it is another file's turn, so a run that is killed as it waits holds up nobody.
	left     step = "left" // This run sends no more, and all that it sent is decided.
	finished step = "done" // Every key of the file is decided, so no run of it can pay anything more.
)

const noteAccount = "homeward"

// isNote passes over any record that another role could have written, such as a rejected bet.
func isNote(r *client.Record) bool {
	return r.Kind == client.KindPayout && r.Outcome == client.Aborted && r.Account == noteAccount
}

// whyNotNoted takes the answer to a resolve that writes a mark, or a batch's keys.
func whyNotNoted(receipt client.Receipt, err error) error {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		return doubt.Cause // Its advice is for the sender of a payment.
	} else if err == nil && !isNote(receipt.Record) {
		return fmt.Errorf("somebody has sent a payout from %s under the request id %s", receipt.Market, receipt.RequestId)
	}
	return err
}

type mark struct {
	step      step
	file, run string
	freeAt    uint64 // As its writer last saw it. A replay can start there, so it does not grow with the rota.
	position  uint64
	at        time.Time
}

func markOf(r *client.Record) (_ mark, ok bool) {
	parts := strings.Split(r.RequestId, ":")
	if len(parts) != 4 || !isNote(r) {
		return mark{}, false
	}
	freeAt, err := strconv.ParseUint(parts[3], 10, 64)
	return mark{step(parts[0]), parts[1], parts[2], freeAt, r.Position, r.DecidedAt.AsTime()}, err == nil
}

func (h *holder) admits(file string) bool { return len(h.runs) == 0 || h.file == file }

func (h *holder) apply(m mark) {
	switch {
	case !h.admits(m.file):
	case m.step == asked:
		if len(h.runs) == 0 {
			h.file, h.began = m.file, m.at
		}
		h.runs = append(h.runs, m.run)
	case m.step == left:
		h.runs = slices.DeleteFunc(h.runs, func(run string) bool { return run == m.run })
	case m.step == finished:
		h.runs = nil
	}
	if len(h.runs) == 0 {
		h.freeAt = m.position
	}
}

func (r *rota) write(ctx context.Context, c *client.Client, s step, file, run string) error {
	id := fmt.Sprintf("%s:%s:%s:%d", s, file, run, r.freeAt)
	receipt, err := c.ResolveBet(ctx, key{noteAccount, id}.in(r.name))
	for zeros := "0"; err == nil && !isNote(receipt.Record); zeros += "0" { // A payout has used that key, and these spell the same mark.
		receipt, err = c.ResolveBet(ctx, key{noteAccount, fmt.Sprintf("%s:%s:%s:%s%d", s, file, run, zeros, r.freeAt)}.in(r.name))
	}
	if err := whyNotNoted(receipt, err); err != nil {
		return fmt.Errorf("the turn could not be recorded: %w", err)
	}
	return nil
}

func (r *rota) read(ctx context.Context, c *client.Client) error {
	head, err := c.ReadMarket(ctx, client.Read{Market: r.name})
	if errors.Is(err, client.ErrNotFound) {
		r.holder, r.length = holder{}, 0
		return nil
	} else if err != nil {
		return err
	}
	var marks []mark // The newest first.
	var start uint64
	// Pages begin small and stop at the start, since any older record may need a store.
	for end, size := head.Position, uint64(1); end > start; size = min(2*size, schema.MaxPage) {
		limit := min(size, end-start)
		end -= limit
		page, err := c.ReadMarket(ctx, client.Read{Market: r.name, After: end, Limit: uint32(limit), AllKinds: true})
		if err != nil || len(page.Records) != int(limit) {
			return cmp.Or(err, fmt.Errorf("%s was longer just now: run this again", r.name))
		}
		for _, record := range slices.Backward(page.Records) {
			if m, ok := markOf(record); ok && m.position > start {
				marks = append(marks, m)
				start = max(start, min(m.freeAt, m.position-1))
			}
		}
	}
	r.holder, r.length = holder{freeAt: start}, head.Position
	for _, m := range slices.Backward(marks) {
		r.apply(m)
	}
	return nil
}
