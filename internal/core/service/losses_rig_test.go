package service

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// lossesRig is the owners of a cluster's two shards. Their errands are late, lost and repeated, and each log can be cut
// anywhere. A seed of the simulator seldom loses half of a transfer, and hardly ever loses its repair too.
type lossesRig struct {
	*testing.T
	dice    *rand.Rand
	owners  [2]*keptOwner
	epoch   topology.Epoch
	errands []errandOnItsWay
}

// keptOwner is an owner and its disk.
type keptOwner struct {
	*replicaRig
	kept []shardlog.Entry
}

func (o *keptOwner) Entries(lo, hi uint64, _ int) ([]shardlog.Entry, error) {
	return o.kept[lo-1 : hi-1], nil
}

// Answer makes an owner the Caller of its errands.
func (o *keptOwner) Answer(tag uint64, a *call.Answer) { o.Answered(o.now, tag, a) }

type errandOnItsWay struct {
	ticket  call.Ticket
	request []byte
}

func newLossesRig(t *testing.T, seed uint64) *lossesRig {
	r := &lossesRig{T: t, dice: rand.New(rand.NewPCG(seed, 0))}
	for i, id := range topology.Shards(1) {
		r.owners[i] = r.elect(id, nil)
	}
	return r
}

// elect starts an owner, in a new generation unless there has been none.
func (r *lossesRig) elect(id topology.ShardID, log []shardlog.Entry) *keptOwner {
	o := &keptOwner{replicaRig: newReplicaRig(r.T, north)}
	o.cfg.Shard, o.cfg.Shards, o.disk.Log = id, 2, o
	if r.epoch > 0 {
		o.cfg.Start = replica.Start{End: log[len(log)-1].Place(), Epoch: r.epoch}
		log = append(slices.Clip(log), shardlog.Link(o.cfg.Start.End, r.epoch, ledger.Opening(id, schema.HaltID(fmt.Sprint(r.epoch)), 1<<32, 1)))
	} else {
		log = emptyEntries(1, 1, 1)
	}
	o.takeOver(log)
	o.acks(o.others()...)
	r.turn(o)
	return o
}

// lose begins a generation without so many of each log's last entries.
func (r *lossesRig) lose(entries [2]int) {
	r.errands, r.epoch = nil, r.epoch+10
	for i, o := range r.owners {
		r.owners[i] = r.elect(o.cfg.Shard, o.kept[:max(3, len(o.kept)-entries[i])])
	}
}

func (r *lossesRig) ownerOf(key *schema.Key) *keptOwner {
	id, _ := topology.ShardOf(key.Book(), 1)
	return r.owners[slices.Index(topology.Shards(1), id)]
}

func (r *lossesRig) send(req schema.Request) {
	o := r.ownerOf(&req.Key)
	o.Submit(o.now, &call.Call{Request: req, Ticket: call.Ticket{Caller: caller("")}})
}

func (r *lossesRig) turn(o *keptOwner) { r.turnAfter(o, replica.RenewEvery) }

func (r *lossesRig) turnAfter(o *keptOwner, wait time.Duration) {
	o.run(wait)
	for o.TakeCalls(o.now); o.HasCalls(); {
		o.TakeCalls(o.now)
	}
	o.Seal(o.now)
	o.sync()
	o.acks(o.others()...)
	e := o.effects
	o.effects = replica.Effects{}
	for _, w := range e.Writes {
		for _, entry := range w.Entries {
			o.kept = append(o.kept[:entry.Index-1], shardlog.Entry{Point: entry.Point, Data: slices.Clone(entry.Data)})
		}
	}
	for _, read := range e.Reads {
		read.Run()
		o.Finish(o.now, read)
	}
	for _, reply := range e.Replies {
		reply.Caller.Answer(reply.Tag, &reply.Answer)
	}
	for _, sent := range e.Calls {
		r.errands = append(r.errands, errandOnItsWay{call.Ticket{Caller: o, Tag: sent.Tag}, schema.AppendRequest(nil, &sent.Request)})
	}
}

// step moves the errands on, and gives each owner a turn.
func (r *lossesRig) step() {
	r.errands = slices.DeleteFunc(r.errands, func(e errandOnItsWay) (gone bool) {
		luck := r.dice.IntN(20)
		if luck < 2 {
			e.ticket.Caller.Answer(e.ticket.Tag, &call.Answer{Code: call.Unavailable})
			return luck == 0
		} else if luck < 8 {
			return false
		}
		call, reader := call.Call{Ticket: e.ticket}, wire.NewReader(e.request)
		if schema.ReadRequest(&reader, &call.Request); reader.Close() != nil {
			r.Fatalf("no other node would take %+v", call.Request)
		}
		o := r.ownerOf(&call.Request.Key)
		o.Submit(o.now, &call)
		return luck > 9
	})
	for _, o := range r.owners {
		r.turn(o)
	}
}

// reopen ends every halt and hold, as an operator might before the shards have reconciled.
func (r *lossesRig) reopen() {
	for _, o := range r.owners {
		if funds := &o.service.ledger.Funds; funds.Reconciling() || funds.OnHold() {
			r.send(schema.ResumeFundsRequest(o.cfg.Shard, topology.Generation(r.epoch)))
		}
		for _, halt := range o.service.ledger.Halts() {
			r.send(schema.HaltRequest(schema.Resume, o.cfg.Shard, halt.ID))
		}
	}
}

func (r *lossesRig) comeToRest() {
	r.Helper()
	busy := func(o *keptOwner) bool {
		funds := &o.service.ledger.Funds
		return o.service.beforeOpening() || funds.Reconciling() || funds.CountTransfers() > 0 || !o.service.calls.idle()
	}
	for range 2000 {
		if r.step(); len(r.errands) == 0 && !slices.ContainsFunc(r.owners[:], busy) {
			return
		}
	}
	r.Fatalf("the shards never came to rest:\n%+v\n%+v", r.owners[0].service.ledger.Books(), r.owners[1].service.ledger.Books())
}

func (r *lossesRig) records() (all []schema.Record) {
	for _, o := range r.owners {
		for _, e := range o.kept {
			if err := ledger.Scan(e.Epoch, e.Batch(), func(rec *schema.Record) { all = append(all, *rec) }); err != nil {
				r.Fatal(err)
			}
		}
	}
	return all
}

// audit reads the logs, and relies on no flow.
func (r *lossesRig) audit() {
	r.Helper()
	made := map[schema.Key]int64{}
	for _, rec := range r.records() {
		switch kind := rec.Kind(); {
		case !rec.IsHalf():
		case kind == schema.KindBet:
			made[rec.Key] += rec.Liability
		case !rec.OnStatement():
			made[rec.Key] -= rec.Drawn()
		case kind == schema.KindDebit || kind == schema.KindCharge || rec.UndoesCredit():
			made[rec.Mirror()] -= rec.Amount
		default:
			made[rec.Mirror()] += rec.Amount
		}
	}
	for key, money := range made {
		if money != 0 {
			r.Fatalf("the halves of %+v differ by %d", key, money)
		}
	}
	var unexplained int64
	for _, o := range r.owners {
		b := o.service.ledger.Books()
		unexplained += int64(b.Deposited-b.Withdrawn) - b.Balances - b.Escrow
	}
	if unexplained != 0 {
		r.Fatalf("the books are out by %d", unexplained)
	}
}
