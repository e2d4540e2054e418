package convert

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The functions here turn messages into valid requests. They check only what
// the conversion would hide, such as an enum too wide for its byte, and leave the
// rest to the ledger's Validate.

// keyed is any message that names a key.
type keyed interface {
	GetMarket() string
	GetAccount() string
	GetRequestId() string
}

// placing is a PlaceBetRequest, or an item on a stream.
type placing interface {
	keyed
	GetBet() *pb.Bet
	GetMarketVersion() uint64
	GetNotAfter() *timestamppb.Timestamp
	GetRef() string
}

// paging is any message that asks for a page.
type paging interface {
	GetAfter() uint64
	GetLimit() uint32
	GetConsistency() pb.Consistency
}

// reading is a ReadMarketRequest, or an item on a stream of reads.
type reading interface {
	paging
	GetMarket() string
	GetAllKinds() bool
}

// DecodeKey returns a key of the kind that op's requests have.
func DecodeKey(m keyed, op schema.Op) schema.Key {
	return schema.Key{Market: m.GetMarket(), Account: m.GetAccount(), RequestID: m.GetRequestId(), Tagged: op.Tag()}
}

// DecodeLookup makes a Resolve or a Get of a key that the operation "of" writes.
func DecodeLookup(r *schema.Request, op, of schema.Op, m keyed) error {
	*r = schema.Request{Op: op, Key: DecodeKey(m, of), OfChange: of == schema.Amend}
	return r.Validate()
}

func DecodePlace(r *schema.Request, m placing) (err error) {
	*r = schema.Request{Op: schema.Place, Key: DecodeKey(m, schema.Place), Ref: m.GetRef(), MarketVersion: m.GetMarketVersion()}
	if r.Bet, err = decodeBet(m.GetBet()); err != nil {
		return err
	}
	if r.NotAfter, err = decodeTime("notAfter", m.GetNotAfter()); err != nil {
		return err
	}
	return r.Validate()
}

func decodeBet(m *pb.Bet) (schema.Bet, error) {
	if m == nil {
		return schema.Bet{}, errors.New("bet is missing: give its selection, side, price and stake")
	}
	if m.Side != pb.Side_SIDE_BACK && m.Side != pb.Side_SIDE_LAY {
		return schema.Bet{}, fmt.Errorf("side is %v: use SIDE_BACK or SIDE_LAY", m.Side)
	}
	return schema.Bet{Selection: m.Selection, Side: schema.Side(m.Side), Price: m.Price, Stake: m.Stake}, nil
}

func decodeTime(field string, t *timestamppb.Timestamp) (schema.Micros, error) {
	if t == nil {
		return 0, nil
	}
	if !t.IsValid() {
		return 0, fmt.Errorf("%s is not a time: give one between the years 1 and 9999, or leave it out", field)
	}
	// The ledger takes zero to mean none, so a time in 1970 or earlier becomes 1.
	return max(1, schema.Micros(t.AsTime().UnixMicro())), nil
}

func DecodeSetStatus(r *schema.Request, m *pb.SetMarketStatusRequest) error {
	if m.Status < pb.MarketStatus_MARKET_STATUS_OPEN || m.Status > pb.MarketStatus_MARKET_STATUS_CLOSED {
		return fmt.Errorf("status is %v: use MARKET_STATUS_OPEN, MARKET_STATUS_SUSPENDED or MARKET_STATUS_CLOSED", m.Status)
	}
	*r = schema.Request{
		Op:            schema.SetStatus,
		Key:           schema.Key{Market: m.Market, RequestID: m.RequestId},
		Status:        schema.Status(m.Status),
		MarketVersion: m.MarketVersion,
		Cause:         schema.Cause{Blanket: m.Blanket},
	}
	return r.Validate()
}

// DecodeChanges decodes the field of a call in bulk that has the given name.
func DecodeChanges[M any](name string, changes []M, decode func(*schema.Request, M) error) ([]schema.Request, error) {
	if len(changes) < 1 || len(changes) > MaxChanges {
		return nil, fmt.Errorf("%s holds %d: give from 1 to %d", name, len(changes), MaxChanges)
	}
	requests := make([]schema.Request, len(changes))
	for i, change := range changes {
		if err := decode(&requests[i], change); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", name, i, err)
		}
	}
	return requests, nil
}

func DecodeRead(r *schema.Request, m reading) error {
	err := decodePage(r, schema.Key{Market: m.GetMarket()}, m)
	r.BetsOnly = m.GetLimit() > 0 && !m.GetAllKinds()
	return err
}

// decodePage sets the request's op and key even if the read is invalid.
func decodePage(r *schema.Request, key schema.Key, m paging) error {
	consistency := m.GetConsistency()
	*r = schema.Request{
		Op:    schema.Read,
		Key:   key,
		After: m.GetAfter(),
		Limit: m.GetLimit(),
		Local: consistency == pb.Consistency_CONSISTENCY_LOCAL,
	}
	if consistency < pb.Consistency_CONSISTENCY_UNSPECIFIED || consistency > pb.Consistency_CONSISTENCY_LOCAL {
		return fmt.Errorf("consistency is %v: use CONSISTENCY_OWNER or CONSISTENCY_LOCAL", consistency)
	}
	return r.Validate()
}

func decodeCreate(r *schema.Request, m *pb.Market) error {
	if m.Status < pb.MarketStatus_MARKET_STATUS_UNSPECIFIED || m.Status > pb.MarketStatus_MARKET_STATUS_SUSPENDED {
		return fmt.Errorf("status is %v, but a market is created open or suspended: leave it out, or use MARKET_STATUS_SUSPENDED", m.Status)
	}
	if len(m.RemovedSelections) > 0 {
		return errors.New("a new market has no removedSelections: create it, and then call AmendMarket")
	}
	*r = schema.Request{
		Op:     schema.Create,
		Key:    schema.Key{Market: m.Id},
		Status: cmp.Or(schema.Status(m.Status), schema.Open),
		Rules:  schema.Rules{Selections: m.Selections, MinStake: m.MinStake, MaxStake: m.MaxStake, MaxLiability: m.MaxLiability, FundedOnly: m.FundedOnly},
	}
	return r.Validate()
}

func DecodeCreates(markets []*pb.Market) ([]schema.Request, error) {
	if len(markets) < 1 || len(markets) > MaxBatch {
		return nil, fmt.Errorf("markets holds %d: give from 1 to %d", len(markets), MaxBatch)
	}
	requests := make([]schema.Request, len(markets))
	seen := make(map[string]*schema.Request, len(markets))
	for i, market := range markets {
		r := &requests[i]
		if err := decodeCreate(r, market); err != nil {
			return nil, fmt.Errorf("markets[%d]: %w", i, err)
		}
		if first := seen[r.Market]; first != nil && *first != *r {
			return nil, fmt.Errorf("markets[%d]: %s is listed twice with different rules or statuses: keep one", i, r.Market)
		}
		seen[r.Market] = r
	}
	return requests, nil
}
