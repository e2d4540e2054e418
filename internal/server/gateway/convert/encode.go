package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// RecordMessage holds a record and the messages that it points to, so that they
// cost one allocation, or none when it is reused.
type RecordMessage struct {
	record pb.Record
	innerMessages
}

// innerMessages are those that a record or an entry points to.
type innerMessages struct {
	bet       pb.Bet
	decidedAt timestamppb.Timestamp
	notAfter  timestamppb.Timestamp
}

// fill returns nil for each that r lacks.
func (m *innerMessages) fill(r *schema.Record) (bet *pb.Bet, decidedAt, notAfter *timestamppb.Timestamp) {
	if r.Bet != (schema.Bet{}) {
		m.bet = pb.Bet{Selection: r.Bet.Selection, Side: pb.Side(r.Bet.Side), Price: r.Bet.Price, Stake: r.Bet.Stake}
		bet = &m.bet
	}
	if r.NotAfter != 0 {
		notAfter = setTime(&m.notAfter, r.NotAfter)
	}
	return bet, setTime(&m.decidedAt, r.DecidedAt), notAfter
}

// Encode relies on the API's enums having the ledger's numbers. A test checks that.
func (m *RecordMessage) Encode(r *schema.Record) *pb.Record {
	m.record = pb.Record{
		Market:        r.Market,
		Position:      r.Position,
		Epoch:         uint64(r.Epoch),
		Account:       r.Account,
		RequestId:     r.RequestID,
		Outcome:       pb.Outcome(r.Outcome),
		Reason:        pb.Reason(r.Reason),
		Liability:     r.Liability,
		Rebuilt:       r.Rebuilt,
		Status:        pb.MarketStatus(r.Status),
		Version:       r.Version,
		MarketVersion: r.MarketVersion,
		Blanket:       r.Blanket,
		BeginsStop:    r.Begins,
		EndsStop:      r.Ends,
		AskedBy:       r.AskedBy,
		Kind:          pb.RecordKind(r.Kind()),
		Ref:           r.Ref,
		BetRequestId:  r.BetRequestID,
		Cause:         pb.ReleaseCause(r.ReleaseCause),
		Amount:        r.Amount,
		Remaining:     r.Remaining,
		WholeMarket:   r.WholeMarket,
	}
	if r.Tagged == schema.KindReversal {
		m.record.PayoutRequestId, m.record.BetRequestId = r.BetRequestID, ""
	}
	if r.Amends != 0 {
		m.record.Amendment = encodeAmendment(r)
	} else {
		m.record.Rules = encodeRules(r.Rules)
	}
	m.record.Bet, m.record.DecidedAt, m.record.NotAfter = m.fill(r)
	return &m.record
}

func setTime(into *timestamppb.Timestamp, t schema.Micros) *timestamppb.Timestamp {
	*into = timestamppb.Timestamp{Seconds: int64(t / 1e6), Nanos: int32(t%1e6) * 1e3}
	return into
}

func EncodeRecord(r *schema.Record) *pb.Record { return new(RecordMessage).Encode(r) }

func encodeRules(r schema.Rules) *pb.Rules {
	if r == (schema.Rules{}) {
		return nil
	}
	return setRules(new(pb.Rules), r)
}

func setRules(into *pb.Rules, r schema.Rules) *pb.Rules {
	*into = pb.Rules{
		Selections: r.Selections, MinStake: r.MinStake, MaxStake: r.MaxStake, MaxLiability: r.MaxLiability,
		RemovedSelections: r.Removed.List(), FundedOnly: r.FundedOnly,
	}
	return into
}

func EncodeMarket(m *schema.Listed) *pb.Market {
	return &pb.Market{
		Id:           m.ID,
		Selections:   m.Rules.Selections,
		MinStake:     m.Rules.MinStake,
		MaxStake:     m.Rules.MaxStake,
		MaxLiability: m.Rules.MaxLiability,
		Status:       pb.MarketStatus(m.Status),
		Version:      m.Version,
		Blanket:      m.Blanket,
		Halted:       m.Halted,
		Suspensions:  encodeSuspensions(m.Stops),
		FundedOnly:   m.Rules.FundedOnly,

		RemovedSelections: m.Rules.Removed.List(),
	}
}

// ReadingMessage is to a reading what RecordMessage is to a record.
type ReadingMessage struct {
	reading  pb.ReadMarketResponse
	rules    pb.Rules
	servedBy topology.NodeID // That of reading, whose name costs an allocation.
}

// EncodeReading returns a market as the API shows it.
func EncodeReading(r *call.Reading) *pb.ReadMarketResponse { return new(ReadingMessage).Encode(r) }

// Encode is EncodeReading. The result is good until the next call.
func (m *ReadingMessage) Encode(r *call.Reading) *pb.ReadMarketResponse {
	servedBy := m.reading.ServedBy
	if servedBy == "" || m.servedBy != r.ServedBy {
		servedBy, m.servedBy = r.ServedBy.String(), r.ServedBy
	}
	messages := make([]RecordMessage, len(r.Records))
	records := make([]*pb.Record, len(r.Records))
	for i := range r.Records {
		records[i] = messages[i].Encode(&r.Records[i])
	}
	m.reading = pb.ReadMarketResponse{
		Status:        pb.MarketStatus(r.Status),
		Version:       r.Version,
		Escrow:        r.Escrow,
		Epoch:         uint64(r.Epoch),
		Position:      r.Position,
		ServedBy:      servedBy,
		Authoritative: r.Authoritative,
		Records:       records,
		Halted:        r.Halted,
		Suspensions:   encodeSuspensions(r.Stops),
		PaidOut:       r.PaidOut,
		FundedEscrow:  r.FundedEscrow,
	}
	if r.Rules != (schema.Rules{}) {
		m.reading.Rules = setRules(&m.rules, r.Rules)
	}
	return &m.reading
}

// SiteNames has the names for every set of sites, so that answers need not allocate them.
var SiteNames = func() (names [1 << (topology.Witness + 1)][]string) {
	for set := range names {
		names[set] = topology.Sites(set).Names()
	}
	return names
}()

// EncodeTime returns a time as the API shows it.
func EncodeTime(t schema.Micros) *timestamppb.Timestamp {
	return setTime(new(timestamppb.Timestamp), t)
}
