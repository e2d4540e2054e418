package main

import (
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// laterSpoilings each break one rule, in a shallow copy of a history that passes.
var laterSpoilings = map[string]func(*Lives){
	"no-over-release":          letThrough(pb.Reason_REASON_OVER_RELEASE),
	"escrow-is-never-negative": letThrough(pb.Reason_REASON_INSUFFICIENT_ESCROW),
	"voided-or-paid":           letThrough(pb.Reason_REASON_MARKET_VOIDED),
	"amendments-hold":          letThrough(pb.Reason_REASON_SELECTION_REMOVED),
	"remaining-is-right":       rewrite(isAccepted(kindRelease), func(r *pb.Record) { r.Remaining++ }),
	"books-balance":            rewrite(isAccepted(kindPayout), func(r *pb.Record) { r.Amount-- }),
	"unknown-bet-is-aborted":   rewrite(isAccepted(kindCancel), func(r *pb.Record) { r.BetRequestId = "unheard-of" }),
	"nothing-invented":         rewrite(isAccepted(kindBet), func(r *pb.Record) { r.Ref += "?" }),
	"releases-free-the-cap": rewrite(isAccepted(kindBet), func(r *pb.Record) {
		r.Outcome, r.Reason, r.Liability = pb.Outcome(rejected), pb.Reason_REASON_OVER_LIABILITY_CAP, 0
	}),
	"halt-stops-money": func(h *Lives) {
		h.Pages = slices.Concat([]*pb.ReadFeedResponse{{Halts: []*pb.HaltRecord{{Shard: "north/0"}, {Shard: "north/1"}}}}, h.Pages)
	},
	"void-releases-everything": func(h *Lives) {
		h.Voids = map[string]bool{}
		for id := range h.Created {
			h.Voids[id] = true
		}
	},
	"no-kind-passes-for-a-bet": resift(func(s *Sieve) { s.Unaware = len(s.Records) }),
	"filters-hold":             resift(func(s *Sieve) { s.Prefix = "north." }),
	"from-now-is-now":          resift(func(s *Sieve) { s.Answered = 0 }),
}

func isAccepted(kind pb.RecordKind) func(*pb.Record) bool {
	return func(r *pb.Record) bool { return r.Kind == kind && uint8(r.Outcome) == accepted }
}

// letThrough accepts one request that was rejected.
func letThrough(reason pb.Reason) func(*Lives) {
	return rewrite(func(r *pb.Record) bool { return r.Reason == reason && (r.Amount > 0 || r.Kind == kindBet) },
		func(r *pb.Record) { r.Outcome, r.Reason = pb.Outcome(accepted), 0 })
}

// rewrite changes the first record of the ledger that matches.
func rewrite(match func(*pb.Record) bool, change func(*pb.Record)) func(*Lives) {
	return func(h *Lives) {
		h.Pages = slices.Clone(h.Pages)
		for p, page := range h.Pages {
			if i := slices.IndexFunc(page.Records, match); i >= 0 {
				h.Pages[p] = proto.CloneOf(page)
				change(h.Pages[p].Records[i])
				return
			}
		}
	}
}

func resift(change func(*Sieve)) func(*Lives) {
	return func(h *Lives) {
		h.Sieves = slices.Clone(h.Sieves)
		for i, s := range h.Sieves {
			h.Sieves[i] = &Sieve{proto.CloneOf(s.ReadFeedRequest), s.Records, s.Called, s.Answered, s.Unaware}
			change(h.Sieves[i])
		}
	}
}

// plantInLives reports a rule as breached only if it caught the error that was planted for it.
func plantInLives(h *Lives) Breaches {
	caught := Breaches{}
	for rule, spoil := range laterSpoilings {
		spoilt := *h
		spoil(&spoilt)
		if breaches, _ := checkLives(&spoilt); breaches[rule] != nil {
			caught[rule] = breaches[rule]
		}
	}
	return caught
}
