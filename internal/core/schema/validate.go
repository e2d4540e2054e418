package schema

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// The bounds of a request.
const (
	MaxNameLength = 48   // Of a market's id, after its home.
	MaxIDLength   = 64   // Of an account, a request id or a ref.
	MaxPage       = 1000 // Records in one read.
	MaxList       = 4096 // Markets in one list of a shard.
	// SafeList markets fit one answer between nodes, even if each has the most removed selections and suspensions.
	SafeList = 1024

	MaxNote = 1024

	MaxMarketLength = nameStart + MaxNameLength
)

// Validate says what is wrong with a request, in words meant for whoever sent
// it. A valid request can always be decided, if only by a rejection.
func (r *Request) Validate() error {
	switch {
	case r.Heard.Outcome != 0, r.Rebuilt:
		return errors.New("only a shard may say what another has decided")
	case r.Tagged == KindCashier:
		return r.validateCashier()
	}
	if err := validateMarket(r.Market); err != nil {
		return err
	}
	return r.validateOp()
}

// ValidateFromNode also allows what only a node may ask: the use of NotesMarket, a halt, the record of a change, and the steps of a transfer.
func (r *Request) ValidateFromNode() error {
	switch {
	case r.Op == Compare && IsHaltsMarket(r.Market):
		return nil
	case r.Heard.Outcome != 0, r.FollowsMarket(), r.Rebuilt:
		return r.validateBetweenShards()
	case r.Op == Get && r.IsChange():
		return cmp.Or(validateMarket(r.Market), r.validateKeyOfChange())
	case r.Market == NotesMarket && !Funded(r.Account) && len(r.Note) <= MaxNote:
		return r.validateOp()
	case r.Note != "":
		return errors.New("the note is too long, or on the wrong market")
	case r.Op == Get && r.IsOfHalt() && IsHaltsMarket(r.Market):
		return cmp.Or(absent("account", r.Account), validateID("the halt's id", r.RequestID))
	case r.IsOfHalt() && IsHaltsMarket(r.Market):
		return r.validateOp()
	}
	return r.Validate()
}

func (r *Request) validateOp() error {
	if !r.keyFitsOp() {
		return fmt.Errorf("unknown kind of request %d, or a key of another kind", r.Op)
	}
	switch r.Op {
	case Place:
		return cmp.Or(r.validateKey(), r.Bet.validate(), r.validateRef())
	case Resolve, Get:
		if r.OfChange {
			return r.validateKeyOfChange()
		}
		return r.validateKey()
	case GetRemaining:
		return r.validateKey()
	case Cancel:
		return cmp.Or(r.validateKey(), validateRequestID("betRequestId", r.BetRequestID))
	case Release:
		return cmp.Or(r.validateKey(), validateRequestID("betRequestId", r.BetRequestID), r.validateRelease())
	case PayOut:
		return cmp.Or(r.validateKey(), validateAmount(r.Amount))
	case ReversePayout:
		return cmp.Or(r.validateKey(), validateRequestID("payoutRequestId", r.BetRequestID))
	case Create:
		return cmp.Or(absent("account", r.Account), absent("requestId", r.RequestID), r.validateCreation(), r.validateCause())
	case SetStatus:
		return cmp.Or(r.validateKeyOfChange(), r.validateChange(), r.validateCause())
	case Amend:
		return cmp.Or(r.validateKeyOfChange(), r.validateAmendment(), r.validateCause())
	case Halt, AbortHalt, Resume:
		return cmp.Or(absent("account", r.Account), validateID("the halt's id", r.RequestID), r.validateCause())
	case ResumeFunds:
		return cmp.Or(absent("account", r.Account), validateRequestID("requestId", r.RequestID), r.validateCause())
	case Read:
		return cmp.Or(absent("account", r.Account), absent("requestId", r.RequestID), r.validatePage())
	case List:
		if r.Limit > MaxList {
			return fmt.Errorf("limit is %d: ask a shard for at most %d markets", r.Limit, MaxList)
		}
		return cmp.Or(absent("account", r.Account), absent("requestId", r.RequestID))
	}
	return fmt.Errorf("unknown kind of request %d", r.Op)
}

func (r *Request) validatePage() error {
	if r.Limit > MaxPage {
		return fmt.Errorf("limit is %d: ask for at most %d records, and page on with after", r.Limit, MaxPage)
	}
	return nil
}

func (r *Request) keyFitsOp() bool {
	switch {
	case r.Op >= Ops || r.IsOfHalt() != IsHaltsMarket(r.Market):
		return false
	case r.Tagged == r.Op.Tag(), r.Op == GetRemaining && r.Tagged == KindPayout:
		return true
	}
	namesAnyKind := (r.Op == Resolve || r.Op == Get) && !r.OfChange
	return namesAnyKind && (r.Tagged == KindCancel || r.Settles())
}

// Conflicts reports whether r reuses rec's key with other terms. If not, rec is
// r's answer. A bet's market version and deadline are conditions, not terms: a
// retry may change them, and still gets the first decision. A change's market
// version is a term: "reopen version 2" and "reopen version 4" are different requests.
// A debit never conflicts: its caller needs the first terms, to place the bet that they paid for.
func (r *Request) Conflicts(rec *Record) bool {
	if rec.Outcome == Aborted || r.Rebuilt {
		return false
	}
	switch r.Op {
	case Place:
		return rec.Bet != r.Bet || rec.Ref != r.Ref
	case Cancel, Release, PayOut:
		return rec.BetRequestID != r.BetRequestID || rec.ReleaseTerms != r.ReleaseTerms || rec.asked() != r.Amount
	case ReversePayout:
		return rec.BetRequestID != r.BetRequestID
	case Deposit, Withdraw:
		return rec.Op != r.Op || rec.Amount != r.Amount
	case SetAccountLimit:
		return rec.Op != r.Op || rec.LimitTerms != r.LimitTerms || rec.Amount != r.Amount
	case SetAccountStatus:
		return rec.Op != r.Op || rec.askedStatus() != r.Status || rec.MarketVersion != r.MarketVersion || rec.Until != r.Until
	case Create:
		return rec.Rules != r.Rules || rec.Status != cmp.Or(r.Status, Open)
	case Amend:
		return rec.Amends != r.Amends || rec.Rules != r.Rules || rec.MarketVersion != r.MarketVersion
	case SetStatus:
		// Batch format 1 has reopens that named no version. A retry of one now has
		// to name some version, and must still get its record.
		anyVersion := rec.Status == Open && rec.MarketVersion == 0
		otherVersion := rec.MarketVersion != r.MarketVersion && !anyVersion
		return rec.Amends != 0 || rec.askedStatus() != r.Status || rec.Blanket != r.Blanket || otherVersion
	}
	return false
}

// asked returns the Amount of the record's request.
func (r *Record) asked() int64 {
	if r.AllLeft {
		return 0
	}
	return r.Amount
}

func (k *Key) validateKey() error {
	return cmp.Or(validateAccount(k.Account), validateRequestID("requestId", k.RequestID))
}

func (k *Key) validateKeyOfChange() error {
	return cmp.Or(absent("account", k.Account), validateRequestID("requestId", k.RequestID))
}

func validateMarket(id string) error {
	home, name, _ := strings.Cut(id, ".")
	if (home != "north" && home != "south") || !nameCharset.matches(name, MaxNameLength) {
		return fmt.Errorf("market %.80q is not valid: use north.NAME or south.NAME, where NAME is 1 to %d of a-z, 0-9, _, . and -",
			id, MaxNameLength)
	}
	return nil
}

func validateID(field, id string) error {
	if !idCharset.matches(id, MaxIDLength) {
		return fmt.Errorf("%s %.80q is not valid: use 1 to %d of A-Z, a-z, 0-9, _ and -", field, id, MaxIDLength)
	}
	return nil
}

func validateRequestID(field, id string) error {
	if !requestIDCharset.matches(id, MaxIDLength) {
		return fmt.Errorf("%s %.80q is not valid: use 1 to %d of A-Z, a-z, 0-9, _, ., : and -", field, id, MaxIDLength)
	}
	return nil
}

func (r *Request) validateRef() error {
	if r.Ref == "" {
		return nil
	}
	return validateRequestID("ref", r.Ref)
}

func validateAmount(amount int64) error {
	if amount <= 0 {
		return fmt.Errorf("amount %d is not positive: give it in minor units, such as pence", amount)
	}
	return nil
}

func (r *Request) validateRelease() error {
	switch {
	case r.ReleaseCause < Cancelled || r.ReleaseCause > Void:
		return errors.New("a release has no valid cause: choose cancelled, lapsed or void")
	case r.WholeMarket && r.ReleaseCause != Void:
		return errors.New("only a release whose cause is void can be of the whole market: leave that out")
	case r.Amount < 0:
		return fmt.Errorf("amount %d is negative: give it in minor units, or leave it out to release all that is left", r.Amount)
	}
	return nil
}

func absent(field, value string) error {
	if value != "" {
		return fmt.Errorf("this change to a market has no %s: leave it out", field)
	}
	return nil
}

func (b Bet) validate() error {
	_, err := b.CheckedLiability()
	return err
}

func (b Bet) CheckedLiability() (int64, error) {
	switch {
	case b.Selection == 0:
		return 0, errors.New("bet has no selection: selections are numbered from 1")
	case b.Side != Back && b.Side != Lay:
		return 0, errors.New("bet has no valid side: choose back or lay")
	case b.Price < MinPrice || b.Price > MaxPrice:
		return 0, fmt.Errorf("price %d is out of range: give decimal odds in hundredths, from %d to %d", b.Price, MinPrice, MaxPrice)
	case b.Stake <= 0:
		return 0, fmt.Errorf("stake %d is not positive: give it in minor units, such as pence", b.Stake)
	}
	liability, ok := b.Liability()
	if !ok {
		return 0, fmt.Errorf("the liability of laying %d at %d does not fit in 64 bits: lower the stake", b.Stake, b.Price)
	}
	return liability, nil
}

func (r *Request) validateCreation() error {
	switch {
	case r.Rules.Selections == 0:
		return errors.New("market has no selections: give it at least 1")
	case r.Rules.Removed != "":
		return errors.New("a new market has removed selections: create it, and then amend it")
	case r.Status > Suspended:
		return errors.New("status is not valid for a new market: choose open or suspended")
	}
	return r.Rules.validateLimits()
}

func (r Rules) stakesCross() bool { return r.MaxStake != 0 && r.MinStake > r.MaxStake }

func (r Rules) validateLimits() error {
	switch {
	case r.MinStake < 0 || r.MaxStake < 0 || r.MaxLiability < 0:
		return errors.New("a market's limit is negative: give a positive amount, or 0 for no limit")
	case r.stakesCross():
		return fmt.Errorf("minimum stake %d is above maximum stake %d: no bet could be accepted", r.MinStake, r.MaxStake)
	}
	return nil
}

// validateChange makes a reopen name the version that it reopens. Otherwise one
// that was delayed could arrive after a later suspension, and undo it.
func (r *Request) validateChange() error {
	switch {
	case r.Status < Open || r.Status > Closed:
		return errors.New("status is not valid: choose open, suspended or closed")
	case r.Status == Open && r.MarketVersion == 0:
		return errors.New("a reopen has no marketVersion: give the version in the record of the suspension that it should end")
	}
	return nil
}

func (r *Request) validateCause() error {
	if r.Blanket && (r.Op != SetStatus || r.Status != Suspended) {
		return errors.New("only a suspension can be blanket: leave that out")
	}
	if r.Leaps {
		return errors.New("no request can make a version leap")
	}
	if r.AskedBy != "" {
		return validateID("the token's name", r.AskedBy)
	}
	return nil
}

// charset says which bytes may appear in a name.
type charset [256]bool

var (
	nameCharset      = newCharset("abcdefghijklmnopqrstuvwxyz0123456789_.-")
	requestIDCharset = newCharset("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.:-")
	idCharset        = newCharset("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-")
)

func newCharset(members string) *charset {
	var set charset
	for i := range len(members) {
		set[members[i]] = true
	}
	return &set
}

// matches reports whether s is from 1 to maxLength of the set's bytes.
func (set *charset) matches(s string, maxLength int) bool {
	if s == "" || len(s) > maxLength {
		return false
	}
	for i := range len(s) {
		if !set[s[i]] {
			return false
		}
	}
	return true
}
