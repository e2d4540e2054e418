package gateway

import (
	"cmp"
	"errors"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// decodeItem decodes an item of MoveFunds if funds is set, and otherwise one of PlaceBets. A token's role is checked
// when it opens a stream, so the stream alone decides which kinds may pass, resolves included.
//
// It sets the request's op and key even if the item is invalid.
func decodeItem(r *ledger.Request, m *pb.Item, funds bool) error {
	op, badKind := opOfKind(m.Kind)
	var err error
	switch {
	case m.Resolve:
		err = decodeLookup(r, ledger.Resolve, op, m)
	case op == ledger.Place:
		err = decodePlace(r, m)
	case op == ledger.Cancel:
		err = decodeCancel(r, m)
	case op == ledger.Release:
		err = decodeRelease(r, m, m.Amount)
	case op == ledger.PayOut:
		err = decodePayout(r, m)
	}
	return cmp.Or(badKind, checkStream(op, funds), err, checkNoStrayField(r.Op, m))
}

func checkStream(op ledger.Op, funds bool) error {
	switch movesFunds := op == ledger.Release || op == ledger.PayOut; {
	case movesFunds == funds:
		return nil
	case funds:
		return errors.New("MoveFunds takes only RECORD_KIND_RELEASE and RECORD_KIND_PAYOUT: give the item's kind, or send it on PlaceBets")
	}
	return errors.New("PlaceBets takes only bets and cancels: send releases and payouts on MoveFunds")
}

// checkNoStrayField refuses a field that op would ignore. Its sender may have meant another kind,
// or believe that it cancels only part of a bet.
func checkNoStrayField(op ledger.Op, m *pb.Item) error {
	var (
		ofBet     = m.Bet != nil || m.MarketVersion != 0 || m.NotAfter != nil || m.SentAt != nil || m.Ref != ""
		ofRelease = m.Cause != 0 || m.WholeMarket
		namesBet  = m.BetRequestId != ""
		hasAmount = m.Amount != nil
	)
	switch {
	case op == ledger.Resolve && cmp.Or(ofBet, ofRelease, namesBet, hasAmount):
		return errors.New("a resolve takes only a key and its kind: leave out the rest")
	case ofBet && op != ledger.Place:
		return errors.New("only a bet has bet, marketVersion, notAfter, sentAt and ref: leave them out")
	case ofRelease && op != ledger.Release:
		return errors.New("only a release has cause and wholeMarket: leave them out, or give the item's kind")
	case namesBet && op != ledger.Cancel && op != ledger.Release:
		return errors.New("only a cancel or a release has betRequestId: leave it out, or give the item's kind")
	case hasAmount && op != ledger.Release && op != ledger.PayOut:
		return errors.New("only a release or a payout has an amount: leave it out, or give the item's kind")
	}
	return nil
}
