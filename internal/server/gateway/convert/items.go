package convert

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// DecodeItem decodes an item of MoveFunds if funds is set, and otherwise one of PlaceBets. A token's role is checked
// when it opens PlaceBets, and not for each item, so that stream must let no other kind pass, resolves included.
//
// It sets the request's op and key even if the item is invalid.
func DecodeItem(r *schema.Request, m *pb.Item, funds bool) error {
	if m.Kind == pb.RecordKind_RECORD_KIND_ENTRY || m.EntryKind != 0 {
		err := decodeEntryItem(r, m)
		return cmp.Or(checkStream(true, funds), err, checkNoStrayField(r.Op, m))
	}
	op, badKind := OpOfKind(m.Kind)
	var err error
	switch {
	case m.Resolve:
		err = DecodeLookup(r, schema.Resolve, op, m)
	case op == schema.Place:
		err = DecodePlace(r, m)
	case op == schema.Cancel:
		err = DecodeCancel(r, m)
	case op == schema.Release:
		err = DecodeRelease(r, m, m.Amount)
	case op == schema.PayOut:
		err = DecodePayout(r, m)
	case op == schema.ReversePayout:
		err = DecodeReversal(r, m)
	}
	return cmp.Or(badKind, checkStream(r.Settles(), funds), err, checkNoStrayField(r.Op, m))
}

// decodeEntryItem decodes a deposit, a withdrawal, a change of an account's status or limit, or a resolve of their key.
func decodeEntryItem(r *schema.Request, m *pb.Item) error {
	op, known := entryOps[m.EntryKind]
	err := DecodeEntryLookup(r, schema.Resolve, m) // Even an invalid item's error names its key.
	switch {
	case m.Kind != 0 && m.Kind != pb.RecordKind_RECORD_KIND_ENTRY:
		return fmt.Errorf("kind is %v, but the item has an entryKind: leave one of them out", m.Kind)
	case m.Market != "":
		return errors.New("a request about an account has no market: leave it out")
	case m.Resolve && (known || m.EntryKind == 0):
		return err
	case !known:
		return fmt.Errorf("entryKind is %v: use ENTRY_KIND_DEPOSIT, ENTRY_KIND_WITHDRAWAL, ENTRY_KIND_STATUS_CHANGE or ENTRY_KIND_LIMIT_CHANGE", m.EntryKind)
	case op == schema.SetAccountStatus:
		return DecodeAccountChange(r, m)
	case op == schema.SetAccountLimit:
		return DecodeLimit(r, m, m.LimitKind, m.LimitPeriod, m.Amount)
	}
	return DecodeCash(r, op, m, m.GetAmount())
}

// entryOps has the kinds of entry that a client may ask for.
var entryOps = map[pb.EntryKind]schema.Op{
	pb.EntryKind_ENTRY_KIND_DEPOSIT:       schema.Deposit,
	pb.EntryKind_ENTRY_KIND_WITHDRAWAL:    schema.Withdraw,
	pb.EntryKind_ENTRY_KIND_STATUS_CHANGE: schema.SetAccountStatus,
	pb.EntryKind_ENTRY_KIND_LIMIT_CHANGE:  schema.SetAccountLimit,
}

func checkStream(movesFunds, funds bool) error {
	switch {
	case movesFunds == funds:
		return nil
	case funds:
		return errors.New("MoveFunds takes only releases, payouts, reversals and the writes of accounts: give the item's kind or entryKind, or send it on PlaceBets")
	}
	return errors.New("PlaceBets takes only bets and cancels: send releases, payouts, reversals and the writes of accounts on MoveFunds")
}

// checkNoStrayField refuses a field that op would ignore. Its sender may have meant another kind,
// or believe that it cancels only part of a bet.
func checkNoStrayField(op schema.Op, m *pb.Item) error {
	var (
		ofBet     = m.Bet != nil || m.MarketVersion != 0 || m.NotAfter != nil || m.SentAt != nil || m.Ref != ""
		ofRelease = m.Cause != 0 || m.WholeMarket
		namesBet  = m.BetRequestId != ""
		hasAmount = m.Amount != nil
		ofChange  = m.Status != 0 || m.AccountVersion != 0 || m.Until != nil
		ofLimit   = m.LimitKind != 0 || m.LimitPeriod != 0

		movesAmount = op == schema.Release || op == schema.PayOut || op == schema.Deposit || op == schema.Withdraw
	)
	switch {
	case op == schema.Resolve && cmp.Or(ofBet, ofRelease, namesBet, hasAmount, ofChange, ofLimit):
		return errors.New("a resolve takes only a key and its kind: leave out the rest")
	case ofBet && op != schema.Place:
		return errors.New("only a bet has bet, marketVersion, notAfter, sentAt and ref: leave them out")
	case ofRelease && op != schema.Release:
		return errors.New("only a release has cause and wholeMarket: leave them out, or give the item's kind")
	case namesBet && op != schema.Cancel && op != schema.Release:
		return errors.New("only a cancel or a release has betRequestId: leave it out, or give the item's kind")
	case m.PayoutRequestId != "" && op != schema.ReversePayout:
		return errors.New("only a reversal has payoutRequestId, and not its resolve: leave it out, or give the item's kind")
	case hasAmount && !movesAmount && op != schema.SetAccountLimit:
		return errors.New("only a release, a payout, a deposit, a withdrawal or a limit has an amount: leave it out, or give the item's kind")
	case ofChange && op != schema.SetAccountStatus:
		return errors.New("only ENTRY_KIND_STATUS_CHANGE has status, accountVersion and until: leave them out")
	case ofLimit && op != schema.SetAccountLimit:
		return errors.New("only ENTRY_KIND_LIMIT_CHANGE has limitKind and limitPeriod: leave them out")
	}
	return nil
}
