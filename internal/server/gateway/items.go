package gateway

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// decodeItem decodes an item of MoveFunds if funds is set, and otherwise one of PlaceBets. A token's role is checked
// when it opens a stream, so the stream alone decides which kinds may pass, resolves included.
//
// It sets the request's op and key even if the item is invalid.
func decodeItem(r *ledger.Request, m *pb.Item, funds bool) error {
	if m.Kind == pb.RecordKind_RECORD_KIND_ENTRY || m.EntryKind != 0 {
		err := decodeEntryItem(r, m)
		return cmp.Or(checkStream(true, funds), err, checkNoStrayField(r.Op, m))
	}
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
	return cmp.Or(badKind, checkStream(op == ledger.Release || op == ledger.PayOut, funds), err, checkNoStrayField(r.Op, m))
}

// decodeEntryItem decodes a deposit, a withdrawal, a change of an account's status, or a resolve of their key.
func decodeEntryItem(r *ledger.Request, m *pb.Item) error {
	op, known := entryOps[m.EntryKind]
	err := decodeEntryLookup(r, ledger.Resolve, m) // Even an invalid item's error names its key.
	switch {
	case m.Kind != 0 && m.Kind != pb.RecordKind_RECORD_KIND_ENTRY:
		return fmt.Errorf("kind is %v, but the item has an entryKind: leave one of them out", m.Kind)
	case m.Market != "":
		return errors.New("a request about an account has no market: leave it out")
	case m.Resolve && (known || m.EntryKind == 0):
		return err
	case !known:
		return fmt.Errorf("entryKind is %v: use ENTRY_KIND_DEPOSIT, ENTRY_KIND_WITHDRAWAL or ENTRY_KIND_STATUS_CHANGE", m.EntryKind)
	case op == ledger.SetAccountStatus:
		return decodeAccountChange(r, m)
	}
	return decodeCash(r, op, m, m.GetAmount())
}

// entryOps has the kinds of entry that a client may ask for.
var entryOps = map[pb.EntryKind]ledger.Op{
	pb.EntryKind_ENTRY_KIND_DEPOSIT:       ledger.Deposit,
	pb.EntryKind_ENTRY_KIND_WITHDRAWAL:    ledger.Withdraw,
	pb.EntryKind_ENTRY_KIND_STATUS_CHANGE: ledger.SetAccountStatus,
}

func checkStream(movesFunds, funds bool) error {
	switch {
	case movesFunds == funds:
		return nil
	case funds:
		return errors.New("MoveFunds takes only releases, payouts and the writes of accounts: give the item's kind or entryKind, or send it on PlaceBets")
	}
	return errors.New("PlaceBets takes only bets and cancels: send releases, payouts and the writes of accounts on MoveFunds")
}

// checkNoStrayField refuses a field that op would ignore. Its sender may have meant another kind,
// or believe that it cancels only part of a bet.
func checkNoStrayField(op ledger.Op, m *pb.Item) error {
	var (
		ofBet     = m.Bet != nil || m.MarketVersion != 0 || m.NotAfter != nil || m.SentAt != nil || m.Ref != ""
		ofRelease = m.Cause != 0 || m.WholeMarket
		namesBet  = m.BetRequestId != ""
		hasAmount = m.Amount != nil
		ofChange  = m.Status != 0 || m.AccountVersion != 0

		movesAmount = op == ledger.Release || op == ledger.PayOut || op == ledger.Deposit || op == ledger.Withdraw
	)
	switch {
	case op == ledger.Resolve && cmp.Or(ofBet, ofRelease, namesBet, hasAmount, ofChange):
		return errors.New("a resolve takes only a key and its kind: leave out the rest")
	case ofBet && op != ledger.Place:
		return errors.New("only a bet has bet, marketVersion, notAfter, sentAt and ref: leave them out")
	case ofRelease && op != ledger.Release:
		return errors.New("only a release has cause and wholeMarket: leave them out, or give the item's kind")
	case namesBet && op != ledger.Cancel && op != ledger.Release:
		return errors.New("only a cancel or a release has betRequestId: leave it out, or give the item's kind")
	case hasAmount && !movesAmount:
		return errors.New("only a release, a payout, a deposit or a withdrawal has an amount: leave it out, or give the item's kind")
	case ofChange && op != ledger.SetAccountStatus:
		return errors.New("only ENTRY_KIND_STATUS_CHANGE has status and accountVersion: leave them out")
	}
	return nil
}
