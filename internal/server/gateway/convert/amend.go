package convert

import (
	"fmt"
	"math"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func DecodeAmendment(r *schema.Request, m *pb.AmendMarketRequest) error {
	if m.MarketVersion > math.MaxInt64 {
		return VersionTooHigh(m.MarketVersion)
	}
	if len(m.RemovedSelections) > schema.MaxRemoved {
		return fmt.Errorf("removedSelections holds %d: a market can lose at most %d", len(m.RemovedSelections), schema.MaxRemoved)
	}
	*r = schema.Request{Op: schema.Amend, Key: schema.Key{Market: m.Market, RequestID: m.RequestId}, MarketVersion: m.MarketVersion}
	r.Rules = schema.Rules{
		Selections:   m.Selections,
		Removed:      schema.SelectionsOf(m.RemovedSelections...),
		MinStake:     m.GetMinStake(),
		MaxStake:     m.GetMaxStake(),
		MaxLiability: m.GetMaxLiability(),
	}
	for rule, given := range map[schema.RuleSet]bool{
		schema.RuleSelections:   m.Selections != 0,
		schema.RuleRemoved:      len(m.RemovedSelections) > 0,
		schema.RuleMinStake:     m.MinStake != nil,
		schema.RuleMaxStake:     m.MaxStake != nil,
		schema.RuleMaxLiability: m.MaxLiability != nil,
	} {
		if given {
			r.Amends |= rule
		}
	}
	return r.Validate()
}

// encodeAmendment returns what an amendment's record says was asked for.
func encodeAmendment(r *schema.Record) *pb.Amendment {
	limit := func(rule schema.RuleSet, value int64) *int64 {
		if !r.Amends.Has(rule) {
			return nil
		}
		return &value
	}
	return &pb.Amendment{
		Selections:        r.Rules.Selections,
		RemovedSelections: r.Rules.Removed.List(),
		MinStake:          limit(schema.RuleMinStake, r.Rules.MinStake),
		MaxStake:          limit(schema.RuleMaxStake, r.Rules.MaxStake),
		MaxLiability:      limit(schema.RuleMaxLiability, r.Rules.MaxLiability),
	}
}

func VersionTooHigh(version uint64) error {
	return fmt.Errorf("marketVersion is %d, and no market gets that far: give a version that the market has had", version)
}
