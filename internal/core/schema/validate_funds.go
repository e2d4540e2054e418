package schema

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// MaxDeposit is a thousand million million pounds, in pence.
const MaxDeposit = 100_000_000_000_000_000

// ValidateFunded says what is wrong with the name of a funded account.
func ValidateFunded(account string) error {
	home, name, _ := strings.Cut(account, ".")
	if (home != "north" && home != "south") || !idCharset.matches(name, MaxNameLength) {
		return fmt.Errorf("funded account %.80q is not valid: use north.NAME or south.NAME, where NAME is 1 to %d of A-Z, a-z, 0-9, _ and -",
			account, MaxNameLength)
	}
	return nil
}

func validateAccount(account string) error {
	if Funded(account) {
		return ValidateFunded(account)
	}
	err := validateID("account", account)
	if err != nil && strings.Contains(account, ".") {
		return fmt.Errorf("%w, or for a funded account north.NAME or south.NAME", err)
	}
	return err
}

// validateCashier checks what a client may ask of an account.
func (r *Request) validateCashier() error {
	if r.Market != "" {
		return errors.New("a request about an account has no market: leave it out")
	}
	if r.Op == Read {
		return cmp.Or(ValidateFunded(r.Account), r.validatePage())
	}
	err := cmp.Or(ValidateFunded(r.Account), validateRequestID("requestId", r.RequestID), r.validateCause())
	switch r.Op {
	case Deposit:
		if r.Amount > MaxDeposit {
			return fmt.Errorf("amount %d could overflow a balance: deposit at most %d", r.Amount, MaxDeposit)
		}
		return cmp.Or(err, validateAmount(r.Amount))
	case Withdraw:
		return cmp.Or(err, validateAmount(r.Amount))
	case SetAccountStatus:
		return cmp.Or(err, r.validateAccountChange())
	case SetAccountLimit:
		return cmp.Or(err, r.validateLimit())
	case Resolve, Get:
		return err
	}
	return fmt.Errorf("a request of kind %d cannot have an account's key", r.Op)
}

// validateAccountChange is validateChange for an account.
func (r *Request) validateAccountChange() error {
	switch {
	case r.Status != Open && r.Status != Frozen && r.Status != Excluded:
		return errors.New("status is not valid: choose open, excluded or frozen")
	case r.Status == Open && r.MarketVersion == 0:
		return errors.New("a reopen has no accountVersion: give the version in the entry of the freeze or exclusion that it should end")
	case r.Until != 0 && r.Status != Excluded:
		return errors.New("only an exclusion has until: leave it out")
	case r.Amount != 0:
		return errors.New("a change of status has no amount: leave it out")
	}
	return nil
}

// validateBetweenShards checks a request that says what another shard has decided, or that names half of a transfer.
func (r *Request) validateBetweenShards() error {
	err := cmp.Or(validateMarket(r.Market), ValidateFunded(r.Account), validateRequestID("requestId", r.RequestID))
	heard := func(reason Reason) bool { return r.Heard.Outcome == Rejected && r.Heard.Reason == reason }
	accepted := r.Heard.Outcome == Accepted && r.Heard.Reason == 0
	switch {
	case r.Rebuilt:
		return cmp.Or(err, r.validateOffer())
	case r.Op == Get && r.OnStatement():
		return err
	case r.Op == Credit && r.Tagged == KindReleaseCredit:
		return cmp.Or(err, validateAmount(r.Amount), validateRequestID("betRequestId", r.BetRequestID), r.validateRelease())
	case r.Op == Credit && r.Tagged == KindPayoutCredit:
		return cmp.Or(err, validateAmount(r.Amount))
	case r.Op == Credit && r.Tagged == KindCharge:
		return cmp.Or(err, validateAmount(r.Amount), validateRequestID("payoutRequestId", r.BetRequestID))
	case r.Op >= Ops || r.Tagged != r.Op.Tag():
	case r.Op == Debit, r.Op == Place && (accepted || heard(InsufficientFunds) || heard(AccountFrozen) || heard(AccountLimit)):
		return cmp.Or(err, r.Bet.validate(), r.validateRef())
	case r.Op == PayOut && (accepted || heard(UnknownAccount)):
		return cmp.Or(err, validateAmount(r.Amount))
	case (r.Op == Settle || r.Op == Resolve) && r.Heard.Outcome != 0:
		return err
	}
	return fmt.Errorf("shards send no request of kind %d with a key of kind %d and that verdict", r.Op, r.Kind())
}

func (r *Request) validateOffer() error {
	kind, accepted := r.Kind(), r.Heard.Outcome == Accepted
	switch {
	case r.Op == Agree && UndoneBy[kind] != 0 && r.Heard.Outcome != 0:
		if kind = mirrors[kind]; !accepted {
			return nil // Its terms are not used.
		}
	case r.Op != Place && r.Op != Release && r.Op != PayOut && r.Op != ReversePayout, r.Tagged != r.Op.Tag(), !accepted:
		return fmt.Errorf("shards offer no request of kind %d with a key of kind %d and that verdict", r.Op, kind)
	}
	switch kind {
	case KindBet:
		if liability, _ := r.Bet.Liability(); r.Op == Agree && liability != r.Amount {
			return errors.New("a debit must be of its bet's liability")
		}
		return cmp.Or(r.Bet.validate(), r.validateRef())
	case KindRelease:
		return cmp.Or(validateAmount(r.Amount), validateRequestID("betRequestId", r.BetRequestID), r.validateRelease())
	case KindReversal:
		if err := validateRequestID("payoutRequestId", r.BetRequestID); err != nil || r.Op != Agree {
			return err // The market takes the amount from the payout.
		}
	}
	return validateAmount(r.Amount)
}
