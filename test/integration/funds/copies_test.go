package funds

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// idForms has ways to make the nth request id, each followed by what spreadsheets make of that.
var idForms = [][]string{
	{"win-%d"}, {"88412%d"}, {"6f1c2e0a-77b1-4c0e-9d3a-00000000000%d"},
	{"00%d", "%d", "%d.00"}, {"%de2", "%d00"}, {"%d.10", "%d.1", "0%d.Okt"},
	{"3-%d", "0%d-Mar", "2027-03-0%d", "4644%d"}, {"okt-%d", "0%d-okt", "okt-0%d", "4666%d"},
	{"%d234567890123456", "%d234567890123450", "%d234567890123460", "%d234570000000000", "%d.23457E+15"},
}

// debt is what one maker's file owes, and the runs of its copies. Each line has an account of its own,
// so a second payment to one is that line paid twice, under whatever name.
type debt struct {
	*bank
	seed       uint64
	way, where string
	forms      [][]string // Of each line's id.
	lines      []line     // As the maker wrote them.
	stopped    *[]string  // The runs that were killed. All files of deposits share them, as they do a rota.
}

func (b *bank) newDebt(seed uint64) *debt {
	dice := rand.New(rand.NewPCG(seed, 0))
	d := &debt{bank: b, seed: seed, way: []string{"payouts", "deposits"}[seed%2], where: fmt.Sprint("north.file", seed)}
	b.stake(d.where)
	forms := idForms[int(seed/2)%len(idForms)]
	var openings []client.Request
	for n := range 3 + dice.IntN(6) {
		if dice.IntN(8) == 0 {
			forms = idForms[dice.IntN(len(idForms))]
		}
		account := fmt.Sprintf("%s.c%d-%d", []string{"north", "south"}[n%2], seed, n)
		d.forms, d.lines = append(d.forms, forms), append(d.lines, line{account, fmt.Sprintf(forms[0], n+1), 100})
		openings = append(openings, client.Deposit{Account: account, RequestID: "opening", Amount: 1})
	}
	b.accept(openings...)
	return d
}

// marked returns the maker's lines with the cure that a refusal gives.
func (d *debt) marked() []line {
	lines := slices.Clone(d.lines)
	for n := range lines {
		lines[n].id = "#" + lines[n].id
	}
	return lines
}

// drawCopy returns the file after any of the things that people do to it.
func (d *debt) drawCopy(dice *rand.Rand) []line {
	lines := slices.Clone(d.lines)
	switch form := dice.IntN(12); dice.IntN(3) {
	case 0:
		lines = d.marked()
	case 1:
		for n, forms := range d.forms {
			if len(forms) > 1 {
				lines[n].id = fmt.Sprintf(forms[1+form%(len(forms)-1)], n+1)
			}
		}
	}
	switch at := 1 + dice.IntN(len(lines)-1); dice.IntN(8) {
	case 0:
		lines = lines[:at]
	case 1:
		lines = append(lines[:at], d.drawCopy(dice)...)
	case 2:
		lines = append(lines[:at], d.marked()[at:]...)
	case 3:
		lines[at].amount += 50
	}
	dice.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return lines
}

const killAtEnd = -3

// run pays a copy under its own sum, which catches nothing. It is interrupted after so many reports, if there are that many.
// With killAtEnd it is killed instead, as its last answer comes, so that its turn is kept and no request is still to arrive.
func (d *debt) run(lines []line, q payments.Queueing, reports int) (interrupted bool, _ error) {
	ctx, interrupt := context.WithCancel(d.t.Context())
	defer interrupt()
	var total int64
	for _, l := range lines {
		total += l.amount
	}
	killed := reports == killAtEnd
	q.Stopped = *d.stopped
	err := d.pay(ctx, d.way, d.where, lines, total, q, func(p payments.Progress) {
		if killed && !p.Checking && p.Done == p.Total {
			runtime.Goexit()
		} else if !p.Checking {
			if reports--; reports == 0 {
				interrupt()
			}
		}
	})
	for _, l := range lines {
		if paid := d.paidTo(l.account); len(paid) > 1 || err == nil && paid[strings.TrimPrefix(l.id, "#")] != l.amount {
			d.t.Errorf("seed %d: the %s %v ended with %v, and %s has %v", d.seed, d.way, lines, err, l.account, paid)
		}
	}
	return ctx.Err() != nil, err
}

// paidTo returns what an account has had from files, by request id.
func (d *debt) paidTo(account string) map[string]int64 {
	paid := map[string]int64{}
	for e, err := range d.sdk.Statement(d.t.Context(), account, 0) {
		if err != nil {
			d.t.Error(err)
		} else if e.Outcome == client.Accepted && e.RequestId != "opening" {
			paid[e.RequestId] += e.Amount
		}
	}
	return paid
}

// runCopies runs a few at once, any of which may be refused. Those that were interrupted may have kept their turns, and are then run again.
// Those that were killed are named as stopped from then on.
func (d *debt) runCopies(round uint64) {
	dice := rand.New(rand.NewPCG(d.seed, 1+round))
	unfinished := make([][]line, 1+dice.IntN(3))
	var runs sync.WaitGroup
	for i := range unfinished {
		lines, reports := d.drawCopy(dice), dice.IntN(8)-3
		runs.Go(func() {
			if interrupted, _ := d.run(lines, payments.Queueing{Wait: time.Second}, reports); interrupted {
				unfinished[i] = lines
			}
		})
	}
	runs.Wait()
	for _, lines := range unfinished {
		if lines != nil {
			_, _ = d.run(lines, payments.Queueing{}, 0)
		}
	}
	probe := payments.Claim{Markets: []string{d.where}}
	if d.way == "deposits" {
		probe = payments.Claim{Batch: payments.NewBatch(d.where, nil)}
	}
	err := payments.InTurn(d.t.Context(), d.sdk, probe, payments.Queueing{}, func() error { return errors.New("it is nobody's turn") }, nil)
	if _, runs, held := strings.Cut(err.Error(), "--stopped "); held {
		*d.stopped = append(*d.stopped, strings.Split(runs, ",")...)
	}
}

// finish runs the maker's file, which may be refused only if a copy has paid one of its lines in another way.
func (d *debt) finish() (paidWhole bool) {
	_, err := d.run(d.marked(), payments.Queueing{}, 0)
	if err != nil && !slices.ContainsFunc(d.lines, func(l line) bool { paid := d.paidTo(l.account); return len(paid) > 0 && paid[l.id] != l.amount }) {
		d.t.Errorf("seed %d: the maker's %s %v end with %v", d.seed, d.way, d.lines, err)
	}
	return err == nil
}

func (b *bank) newDebts(first, count uint64) (debts []*debt) {
	ofDeposits := new([]string)
	for seed := range count {
		d := b.newDebt(first + seed)
		if d.stopped = new([]string); d.way == "deposits" {
			d.stopped = ofDeposits
		}
		debts = append(debts, d)
	}
	return debts
}

// eachAtOnce takes the debts of deposits one by one, or they would be refused for each other's turns, and pay too little to show anything.
func eachAtOnce(debts []*debt, do func(*debt)) {
	var all sync.WaitGroup
	var deposits sync.Mutex
	for _, d := range debts {
		all.Go(func() {
			if d.way == "deposits" {
				deposits.Lock()
				defer deposits.Unlock()
			}
			do(d)
		})
	}
	all.Wait()
}

func TestNoMixOfCopiesPaysALineTwiceOrSucceedsWithOneUnpaid(t *testing.T) {
	b := open(t, oneOfEach)
	debts := b.newDebts(0, 72)
	eachAtOnce(debts, func(d *debt) {
		for round := range uint64(3) {
			d.runCopies(round)
		}
	})
	var finished atomic.Int64
	eachAtOnce(debts, func(d *debt) {
		if d.finish() {
			finished.Add(1)
		}
	})
	if finished.Load() < int64(len(debts)/2) {
		t.Errorf("only %d of %d files can be finished, so the test shows little", finished.Load(), len(debts))
	}
	t.Log(finished.Load(), "files were finished")
}

// The salvage loses all that North's shard took in the second round, turns included, and keeps the deposits in South's.
func TestNoMixOfCopiesPaysALineTwiceAcrossASalvage(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a salvage")
	}
	b := open(t, rig.Options{Nodes: 2, Copies: 1, Shards: 2})
	debts := b.newDebts(1000, 54)
	eachAtOnce(debts, func(d *debt) { d.runCopies(0) })
	b.AwaitEveryCopy()
	b.Fault("kill", "south-1")
	eachAtOnce(debts, func(d *debt) { d.runCopies(1) })
	b.salvageWithoutNorth()
	b.command(succeeds, "books resend --nothing")
	eachAtOnce(debts, func(d *debt) {
		d.runCopies(2)
		d.finish()
	})
	b.command(succeeds, "books check")
}
