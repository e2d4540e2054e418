package service

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// failingLog fails so many reads of one entry.
type failingLog struct {
	shardlog.Log
	index uint64
	err   error
	times int
}

func (l *failingLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if lo <= l.index && l.index < hi && l.times > 0 {
		l.times--
		return nil, l.err
	}
	return l.Log.Entries(lo, hi, maxBytes)
}

func TestAnEntryThatCannotBeReadRebuildsNoRefundedBet(t *testing.T) {
	for _, err := range []error{ledger.ErrMending, shardlog.ErrReadLater, shardlog.ErrNoStore} {
		t.Run(fmt.Sprint(err), func(t *testing.T) {
			r, sound := newLosingRig(t)
			r.settle(onSouth(fundedBet("accepted", 7)), onSouth(fundedBet("too-large", 100)))
			r.cutSouthTo(sound)
			account := r.owners[0]
			disk := &failingLog{Log: account, err: err, times: 100}
			for _, e := range account.kept {
				_ = ledger.Scan(e.Epoch, e.Batch(), func(rec *schema.Record) {
					if rec.Undoes() {
						disk.index = e.Index
					}
				})
			}
			account.disk.Log = disk
			r.comeToRest()
			account.want("the reads of the refund that were still to fail", disk.times, 0)
			r.wantBalance(1000 - 50 - 7)
		})
	}
}

type alwaysLucky struct{}

func (alwaysLucky) Uint64() uint64 { return math.MaxUint64 }

// The first pass goes by the credit, since the market has yet to get its stake.
func TestReconcilingDoesNotWaitForAnEntryThatItDoesNotNeed(t *testing.T) {
	for _, err := range []error{ledger.ErrMending, shardlog.ErrNoStore} {
		t.Run(fmt.Sprint(err), func(t *testing.T) {
			r, sound := newLosingRig(t)
			old := uint64(len(r.owners[0].kept))
			r.settle(onSouth(fundedBet("accepted", 7)))
			r.settle(schema.Request{Op: schema.PayOut, Key: schema.Key{Market: "south.m", Account: ana, RequestID: "win", Tagged: schema.KindPayout}, Amount: 57})
			r.wantBalance(1000)
			r.dice = rand.New(alwaysLucky{}) // A lost question would end the pass too.
			r.cutSouthTo(sound)
			r.owners[0].disk.Log = &failingLog{Log: r.owners[0], index: old, err: err, times: 1 << 30}
			r.comeToRest()
			r.wantBalance(1000)
		})
	}
}

func TestReconcilingThatCannotEndSaysSo(t *testing.T) {
	r, sound := newLosingRig(t)
	debit := uint64(len(r.owners[0].kept)) + 1
	r.settle(onSouth(fundedBet("accepted", 7)))
	r.cutSouthTo(sound)
	account := r.owners[0]
	disk := &failingLog{Log: account, index: debit, err: shardlog.ErrNoStore, times: 1 << 30}
	account.disk.Log = disk
	for _, inVain := range []bool{false, true} {
		for range 3 * inVainAfter / 4 / replica.RenewEvery {
			r.step()
		}
		account.want("the alarm", account.Status().ReconcilingInVain, inVain)
	}
	disk.times = 0
	r.comeToRest()
	account.want("the alarm, once the entry is back", account.Status().ReconcilingInVain, false)
	r.wantBalance(1000 - 50 - 7)
}

func TestWithAnyEntriesUnreadableReconcilingEndsOrSaysThatItCannot(t *testing.T) {
	seeds, alarms := uint64(200), 0
	if testing.Short() {
		seeds = 15
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newLossesRig(t, seed)
			for range 100 {
				r.send(r.anyRequest())
				r.step()
			}
			r.lose([2]int{r.dice.IntN(40), r.dice.IntN(40)})
			for _, o := range r.owners {
				err := []error{ledger.ErrMending, shardlog.ErrReadLater, shardlog.ErrNoStore}[r.dice.IntN(3)]
				o.disk.Log = &failingLog{Log: o, index: 1 + r.dice.Uint64N(o.cfg.Start.End.Index), err: err, times: math.MaxInt}
			}
			for steps := 0; ; steps++ {
				r.step()
				a, b := r.owners[0].Status(), r.owners[1].Status()
				if a.ReconcilingInVain || b.ReconcilingInVain {
					alarms++
					break
				} else if a.FundsOnHold && b.FundsOnHold {
					break
				} else if steps > int(3*inVainAfter/replica.RenewEvery) {
					t.Fatal("reconciling neither ends nor raises its alarm")
				}
			}
			for _, o := range r.owners {
				o.disk.Log = o
			}
			r.comeToRest()
			r.audit()
		})
	}
	if t.Log(alarms, "alarms"); alarms == 0 {
		t.Error("no entry that was needed was ever unreadable")
	}
}
