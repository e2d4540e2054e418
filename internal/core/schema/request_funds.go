package schema

// Verdict is what one shard tells another of a key: its released record's outcome, if it
// has one, and a stamp up to which that is so.
type Verdict struct {
	Outcome Outcome
	Reason  Reason
	// EndDay, unless it is zero, is the day after that of a provisional debit, counted from 1970. The account's owner may have been
	// frozen, and have counted the bet in a period that was over. So the bet is placed only if checked clocks show that this day has yet to begin.
	EndDay uint32
	Stamp  Stamp
}

// PlaceBy returns the first moment of EndDay.
func (v Verdict) PlaceBy() Micros { return Micros(v.EndDay) * Day }

// Verdict returns what to tell another shard of a record that is applied up to a stamp.
func (r *Record) Verdict(at Stamp) Verdict {
	return Verdict{Outcome: r.Outcome, Reason: r.Reason, Stamp: at}
}

// Verdict returns what a payout must hear of its account. Accounts never close, so any
// replica may say that one is opened. Only the owner knows that one is not.
func (v *View) Verdict(at Stamp) Verdict {
	if v.Opened {
		return Verdict{Outcome: Accepted, Stamp: at}
	}
	return Verdict{Outcome: Rejected, Reason: UnknownAccount, Stamp: at}
}

// NeedsDebit reports whether this is a funded bet whose account has yet to be asked for the money.
func (r *Request) NeedsDebit() bool {
	return r.Op == Place && r.Heard.Outcome == 0 && Funded(r.Account)
}

// NeedsAccount reports whether this is a payout that has yet to hear whether its funded account exists.
func (r *Request) NeedsAccount() bool {
	return r.Op == PayOut && r.Heard.Outcome == 0 && Funded(r.Account)
}

// Debited reports whether this is a funded bet whose account has answered, whether or not it could pay.
func (r *Request) Debited() bool { return r.Op == Place && r.Heard.Outcome != 0 }

// LateAt reports whether a bet is past its notAfter.
func (r *Request) LateAt(now Micros) bool { return r.NotAfter != 0 && now > r.NotAfter }

// Unpaid reports whether a funded bet's record was made without a word from its account.
func (r *Record) Unpaid() bool { return r.Needs.Epoch == 0 }

// MeetsBalance reports whether the request's answer may turn on a funded account's balance.
func (r *Request) MeetsBalance() bool { return r.Op == Withdraw || r.Op == Debit || r.Op == Deposit }

// Sum returns the money that an entry on a statement asks to move.
func (r *Request) Sum() int64 {
	if r.Op == Debit {
		liability, _ := r.Bet.Liability()
		return liability
	}
	return r.Amount
}

// DebitRequest returns the Debit for a bet of which its market has no record up to a stamp.
func (r *Request) DebitRequest(absentUpTo Stamp) Request {
	debit := *r
	debit.Op, debit.Tagged, debit.Heard = Debit, KindDebit, Verdict{Stamp: absentUpTo}
	return debit
}

// PaidBy gives a bet its debit's verdict, and its debit's terms too. Otherwise a retry with a larger stake, or a
// later deadline, could ride on the first debit. It reports whether the terms that it replaced were in conflict.
func (r *Request) PaidBy(debit *Record, at Stamp) (otherTerms bool) {
	otherTerms = r.Bet != debit.Bet || r.Ref != debit.Ref
	r.Bet, r.Ref, r.MarketVersion, r.NotAfter = debit.Bet, debit.Ref, debit.MarketVersion, debit.NotAfter
	if r.Heard = debit.Verdict(at); debit.Provisional {
		r.Heard.EndDay = uint32(debit.DecidedAt/Day) + 1
	}
	return otherTerms
}

// WantsRecords reports whether a Read's page could have any, if its market or account has so many.
func (r *Request) WantsRecords(position uint64) bool {
	if r.NewestFirst {
		return r.Limit > 0 && position > 0 && r.After != 1
	}
	return r.Limit > 0 && r.After < position
}
