package schema

// Kind says what a record is. The numbers are stored, and are the API's.
//
// To add a kind, give it a line here, a body in body.go, an operation in ops and its rules in market.decide.
// Its tag keeps its keys apart from all others.
type Kind uint8

// The kinds. An aborted key has the kind of the request that it keeps out.
const (
	KindBet    Kind = iota + 1
	KindChange      // A market's creation, a change of its status, or an amendment of its rules.
	KindHalt
	KindResume
	KindCancel
	KindRelease
	KindPayout

	// The next seven are entries on a funded account's statement, which the API numbers in its own way.

	KindCashier       // A deposit, a withdrawal or a change of the account's status. Its key has no market.
	KindDebit         // It pays for the bet with the same ids, or says why the account cannot.
	KindRefund        // It returns a debit whose bet was rejected or aborted.
	KindReleaseCredit // The arrival of the release with the same ids.
	KindPayoutCredit  // The arrival of the payout with the same ids.
	// Only reconciling takes a credit back: see repair.go.
	KindReleaseUndone
	KindPayoutUndone

	KindReversal // On a market: it returns a payout to the escrow.
	// The next two are entries again.
	KindCharge       // The arrival of the reversal with the same ids. It takes the payout from the account.
	KindChargeUndone // Only reconciling gives that back.

	lastKind = Kind(iota)
)

// Kind returns the kind of the record that the key names.
//
// Bets and changes are older than tags. Their keys are hashed in indexes on disk and so cannot
// gain one. Only a change has no account, and this is the one place that relies on that.
func (k *Key) Kind() Kind {
	switch {
	case k.Tagged != 0:
		return k.Tagged
	case k.Account == "":
		return KindChange
	}
	return KindBet
}

func (k *Key) IsChange() bool { return k.Kind() == KindChange }

// IsCreation reports whether the key names its market's creation.
func (k *Key) IsCreation() bool { return k.IsChange() && k.RequestID == "" }

// IsOfHalt reports whether the key names a halt or a resume. Those are the shard's records, and no market's.
func (k *Key) IsOfHalt() bool { return k.Tagged == KindHalt || k.Tagged == KindResume }

// OnStatement reports whether the key's record is on an account's statement, and not on a market.
func (k *Key) OnStatement() bool { return k.Tagged >= KindCashier && k.Tagged != KindReversal }

// FollowsMarket reports whether the key names an entry that is half of a transfer, or undoes one.
func (k *Key) FollowsMarket() bool { return k.OnStatement() && k.Tagged != KindCashier }

// Settles reports whether the key names a release, a payout or a reversal. With a funded account, an accepted one opens a transfer.
func (k *Key) Settles() bool {
	return k.Tagged == KindRelease || k.Tagged == KindPayout || k.Tagged == KindReversal
}

// IsCredit reports whether the key names the arrival of a release or a payout.
func (k *Key) IsCredit() bool { return k.Tagged == KindReleaseCredit || k.Tagged == KindPayoutCredit }

// IsArrival reports whether the key names a credit or a charge.
func (k *Key) IsArrival() bool { return k.IsCredit() || k.Tagged == KindCharge }

// UndoesCredit reports whether the key names reconciling's taking back of a credit.
func (k *Key) UndoesCredit() bool {
	return k.Tagged == KindReleaseUndone || k.Tagged == KindPayoutUndone
}

// Book returns the market or the account whose shard keeps the key's record.
func (k *Key) Book() string {
	if k.OnStatement() {
		return k.Account
	}
	return k.Market
}

// As returns the key of another kind with the same ids.
func (k Key) As(kind Kind) Key {
	if k.Tagged = kind; kind <= KindChange {
		k.Tagged = 0
	}
	return k
}

var mirrors = [lastKind + 1]Kind{
	KindBet: KindDebit, KindDebit: KindBet, KindRefund: KindBet,
	KindRelease: KindReleaseCredit, KindReleaseCredit: KindRelease, KindReleaseUndone: KindRelease,
	KindPayout: KindPayoutCredit, KindPayoutCredit: KindPayout, KindPayoutUndone: KindPayout,
	KindReversal: KindCharge, KindCharge: KindReversal, KindChargeUndone: KindReversal,
}

// Mirror returns the key of a transfer's other half.
func (k Key) Mirror() Key { return k.As(mirrors[k.Kind()]) }

// Funded reports whether a valid account is one whose money Homeward holds. Only those have a home.
func Funded(account string) bool { return len(account) >= nameStart && account[nameStart-1] == '.' }

// MovesFunds reports whether the key is an entry's, or that of a funded account's bet, release,
// payout or reversal. Whatever its outcome, its record is then a money record, which a [Stamp] counts.
func (k *Key) MovesFunds() bool { return Funded(k.Account) && k.Tagged != KindCancel }
