package call

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	betTerms  = " Bet Ref MarketVersion NotAfter "
	drawTerms = " BetRequestID Amount ReleaseTerms "
)

// termsOf names the fields that each operation uses, as the comments on schema.Request give them. fieldsOf adds the rest.
var termsOf = [schema.Ops]string{
	schema.Place: betTerms, schema.Debit: betTerms, schema.Agree: betTerms + drawTerms + "After",
	schema.Release: drawTerms + "Resent", schema.Credit: drawTerms + "AllLeft", schema.Cancel: "BetRequestID", schema.PayOut: "Amount Resent", schema.ReversePayout: "BetRequestID Resent",
	schema.Resolve: "OfChange", schema.Get: "OfChange Local", schema.Read: "After Limit Local BetsOnly NewestFirst Since Until", schema.List: "From Limit",
	schema.Create: "Status Rules Cause", schema.SetStatus: "Status MarketVersion Note Cause", schema.Amend: "MarketVersion Amends Rules Cause",
	schema.Halt: "Cause", schema.AbortHalt: "Cause", schema.Resume: "Cause", schema.ResumeFunds: "Cause",
	schema.Deposit: "Amount Cause Resent", schema.Withdraw: "Amount Cause Resent", schema.SetAccountStatus: "Status MarketVersion Until Cause",
	schema.SetAccountLimit: "LimitTerms Amount Cause",
}

func fieldsOf(req *schema.Request) []string {
	fields := strings.Fields("Op Key Bearer Rebuilt " + termsOf[req.Op])
	if schema.Funded(req.Account) || req.Op == schema.Compare {
		fields = append(fields, "Heard")
	}
	if req.Rebuilt && slices.Contains(fields, "ReleaseTerms") {
		fields = append(fields, "AllLeft")
	}
	if req.Resent && req.Op == schema.PayOut {
		fields = append(fields, "ToBeReversed")
	}
	return fields
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// randomRequest gives a value to each field. Most of its results are not valid.
func randomRequest(r *rand.Rand, op schema.Op) schema.Request {
	yes := func() bool { return r.IntN(2) == 0 }
	number := func() uint64 { return oneOf(r, 0, 1, 128, math.MaxUint64, r.Uint64()) }
	amount := func() int64 { return oneOf[int64](r, 0, 1, 128, schema.MaxDeposit, math.MaxInt64) }
	id := func() string { return oneOf(r, "", "a", "b-7", strings.Repeat("i", schema.MaxIDLength)) }
	name, shard := strings.Repeat("n", schema.MaxNameLength), topology.Shard(topology.South, 3)
	all := schema.Request{
		Op: op,
		Key: schema.Key{
			Market:    oneOf(r, "", "north.a", "south."+name, schema.NotesMarket, schema.HaltsMarket(shard)),
			Account:   oneOf(r, "", id(), "south."+name),
			RequestID: id(),
			Tagged:    oneOf(r, op.Tag(), schema.KindHalt+schema.Kind(r.IntN(int(schema.KindChargeUndone-schema.KindChange)))),
		},
		Bet: schema.Bet{
			Selection: oneOf[uint32](r, 1, math.MaxUint32), Side: oneOf(r, schema.Back, schema.Lay),
			Price: oneOf[uint32](r, schema.MinPrice, schema.MaxPrice), Stake: amount(),
		},
		Ref: id(), MarketVersion: number(), NotAfter: schema.Micros(number()), BetRequestID: id(), Amount: amount(),
		ReleaseTerms: schema.ReleaseTerms{ReleaseCause: oneOf(r, schema.Cancelled, schema.Lapsed, schema.Void), WholeMarket: yes()},
		Heard: oneOf(r, schema.Verdict{}, schema.Verdict{Outcome: schema.Accepted},
			schema.Verdict{Outcome: schema.Rejected, Reason: oneOf(r, schema.InsufficientFunds, schema.LastReason)}),
		AllLeft: yes(), Rebuilt: r.IntN(4) == 0, Resent: yes(), ToBeReversed: yes(), OfChange: yes(), Local: yes(), BetsOnly: yes(),
		Status: schema.Status(r.IntN(int(schema.Excluded) + 1)), Amends: schema.RuleSet(r.IntN(int(schema.EveryRule) + 1)),
		Note: oneOf(r, "", strings.Repeat("n", schema.MaxNote)),
		Rules: schema.Rules{
			Selections: oneOf[uint32](r, 1, math.MaxUint32), FundedOnly: yes(), MinStake: amount(), MaxStake: amount(), MaxLiability: amount(),
			Removed: oneOf(r, "", schema.SelectionsOf(1, 300, math.MaxUint32)),
		},
		Cause:  schema.Cause{Blanket: r.IntN(4) == 0, AskedBy: id()},
		Bearer: number(), After: number(), Limit: oneOf[uint32](r, 0, schema.MaxPage, schema.MaxList), From: id(),
		LimitTerms:  schema.LimitTerms{LimitKind: oneOf(r, schema.DepositLimit, schema.LossLimit), LimitPeriod: oneOf(r, schema.Daily, schema.Monthly), Lifts: yes()},
		NewestFirst: yes(), Since: schema.Micros(amount()), Until: oneOf(r, 0, schema.Micros(amount())),
	}
	all.Heard.Stamp = schema.Stamp{Shard: shard, Epoch: topology.Epoch(number()), Serial: number()}
	switch op { // Chance would seldom make these valid.
	case schema.Amend:
		all.Rules = schema.Rules{}.Amended(all.Amends, all.Rules)
	case schema.Agree:
		all.Rebuilt, all.Tagged = true, oneOf(r, schema.KindDebit, schema.KindReleaseCredit, schema.KindPayoutCredit, schema.KindCharge)
	}
	return all
}

// trimmed returns a request with only the fields that its operation uses.
func trimmed(all schema.Request) (req schema.Request) {
	for _, field := range fieldsOf(&all) {
		reflect.ValueOf(&req).Elem().FieldByName(field).Set(reflect.ValueOf(all).FieldByName(field))
	}
	return req
}

// A request is encoded even on its way to this node's own replica, so a field that the encoding left out would be lost everywhere.
func TestEveryValidRequestSurvivesASlab(t *testing.T) {
	const perOp, mostTries = 100, 100_000
	r := rand.New(rand.NewPCG(1, 1))
	unused := reflect.VisibleFields(reflect.TypeFor[schema.Request]())
	for op := schema.Place; op < schema.Ops; op++ {
		var s Slab
		var sent []Call
		for tries := 0; len(sent) < perOp; tries++ {
			if tries == mostTries {
				t.Fatalf("only %d requests to %s were valid", len(sent), op.Name())
			}
			if req := trimmed(randomRequest(r, op)); req.ValidateFromNode() == nil {
				sent = append(sent, Call{Request: req})
				s.Add(&sent[len(sent)-1])
			}
		}
		for i, got := range callsOf(&s) {
			if got != sent[i] || schema.OpOf(s.At(i).Encoded()) != op {
				t.Fatalf("sent %+v\ngot  %+v", sent[i].Request, got.Request)
			}
			unused = slices.DeleteFunc(unused, func(f reflect.StructField) bool {
				return !reflect.ValueOf(got.Request).FieldByIndex(f.Index).IsZero()
			})
		}
	}
	for _, f := range unused {
		if f.Name != "Leaps" { // Only a record has it.
			t.Errorf("no request had a value for %s", f.Name)
		}
	}
}
