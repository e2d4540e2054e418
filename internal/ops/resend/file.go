// Package resend gives a ledger back what a salvage or a restore may have lost, from the operator's own records.
//
// It sends each request under its first key, so that none which survived is made twice. The order is its own,
// and not the file's. It ends the hold on funds only once every line is in the ledger.
package resend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

const (
	// Header names the columns that a file must have. A release needs bet_request_id and cause too, a reversal needs payout_request_id,
	// a limit needs limit and period, and an exclusion may have until.
	Header = "kind,market,account,request_id,amount"
	// Kinds lists what a line may be.
	Kinds = "close, void, suspend, exclude, freeze, limit, deposit, release, payout, reversal, withdrawal or refused"
)

var table = input.Table{
	Columns: strings.Split(Header, ","), Optional: []string{"bet_request_id", "cause", "outcome", "limit", "period", "until", "payout_request_id"}, Figure: "amount",
	Kinds: strings.Split(strings.Replace(Kinds, " or ", ", ", 1), ", "),
}

// prefixSuspension begins the request id of each suspension that homeward market suspend --prefix makes.
const prefixSuspension = "prefix:"

// prefixVoid begins that of each release that homeward market void makes.
const prefixVoid = "void:"

// File is requests that were answered as accepted. The zero value has none.
type File struct {
	// Loss names the salvage or the restore that the file is for: see [client.Client.ResumeFunds].
	Loss string
	// Others is the sum of the requests that the file does not explain, and that the operator vouches for.
	Others int64
	payments.Queueing

	byKind  map[string][]client.Request
	lines   map[client.Key]int
	amounts map[client.Key]int64
	// reversed has the keys of the payouts that the file reverses.
	reversed map[client.Key]bool
	voids    map[string]int // Each one's line, by market.
}

// row is one line's fields.
type row struct{ kind, market, account, requestID, amount, bet, cause, outcome, limit, period, until, payout string }

// Read reads a file as a spreadsheet saves it, and holds it in memory. An error names its line.
//
// listed is how many requests the file's maker put in it. Nothing in a file shows that it has lost whole lines, and each may have
// been an exclusion or a withdrawal. The error does not give the number that was found, which would only be copied.
func Read(from io.Reader, listed int) (*File, error) {
	text, err := io.ReadAll(input.NewReader(from))
	if err != nil {
		return nil, err
	}
	var last int
	var names payments.Names
	f := &File{byKind: map[string][]client.Request{}, lines: map[client.Key]int{}, amounts: map[client.Key]int64{}, reversed: map[client.Key]bool{}, voids: map[string]int{}}
	err = table.EachRow(bytes.NewReader(text), func(line int, fields []string) error {
		last = line
		r := row{strings.ToLower(fields[0]), fields[1], fields[2], fields[3], fields[4], fields[5], fields[6], fields[7], fields[8], fields[9], fields[10], fields[11]}
		if err := r.readNames(&names, line); err != nil {
			return err
		}
		request, err := r.parse()
		if err != nil {
			return err
		}
		if first, repeated := f.lines[keyOf(request)]; repeated {
			return fmt.Errorf("it has the key of line %d, and only one of them can have been accepted", first)
		}
		f.lines[keyOf(request)], f.byKind[r.kind] = line, append(f.byKind[r.kind], request)
		if reversal, ok := request.(client.Reversal); ok {
			f.reversed[payoutOf(reversal)] = true
		} else if r.kind == "void" {
			f.voids[r.market] = line
		}
		if r.kind != "limit" { // That moves no money.
			f.amounts[keyOf(request)], _ = payments.ParseAmount(r.amount) // It is valid, or there is none.
		}
		return nil
	})
	switch err = cmp.Or(err, names.Err()); {
	case err != nil:
	case len(f.lines) == 0:
		err = errors.New("it has no request below its header: if nothing was lost, give --nothing")
	case !bytes.ContainsAny(text[len(text)-1:], "\r\n"): // No count catches a cut here.
		err = fmt.Errorf("line %d: the file has no last line end, so it may be cut off: check that, and end the line", last)
	case len(f.lines) < listed:
		err = fmt.Errorf("it has fewer requests than the %d of --lines, which does not count the header: it may be cut off or filtered, so get it again from its maker", listed)
	case len(f.lines) > listed:
		err = fmt.Errorf("it has more requests than the %d of --lines: count those that you have added, or get it again from its maker", listed)
	}
	return f, err
}

// parse holds a line to the rules that the cluster will.
func (r row) parse() (request client.Request, err error) {
	switch outcome := strings.TrimPrefix(strings.ToLower(r.outcome), "outcome_"); {
	case outcome != "" && (outcome == "accepted") == (r.kind == "refused"):
		return nil, fmt.Errorf("its outcome is %.40q: list only what was accepted, and under the kind refused only bets that were not", r.outcome)
	case r.kind != "limit" && r.limit+r.period != "":
		return nil, fmt.Errorf("kind %.40q takes no limit or period: to set a limit, give the kind limit", r.kind)
	case r.kind != "exclude" && r.until != "":
		return nil, errors.New("only an exclusion has until: leave it empty")
	case r.kind != "reversal" && r.payout != "":
		return nil, errors.New("only a reversal has payout_request_id: leave it empty")
	case r.kind == "reversal" && r.amount+r.bet+r.cause != "":
		return nil, errors.New("a reversal returns the whole payout that its payout_request_id names, so it takes no amount, bet_request_id or cause")
	case r.kind == "limit":
		return r.parseLimit()
	}
	var amount int64
	if r.amount != "" {
		if amount, err = payments.ParseAmount(r.amount); err != nil {
			return nil, err
		}
	}
	if r.kind == "void" { // The command makes up its request ids, so the operator may have none.
		r.requestID = cmp.Or(r.requestID, "resent-void")
	}
	check := schema.Request{Key: schema.Key{Market: r.market, Account: r.account, RequestID: r.requestID}, Amount: amount}
	switch r.kind {
	case "close", "void":
		check.Op, check.Status = schema.SetStatus, schema.Closed
		request = client.StatusChange{Market: r.market, RequestID: r.requestID, Status: client.Closed}
	case "suspend":
		check.Op, check.Status = schema.SetStatus, schema.Suspended
		// Without its blanket mark, the reopen of its prefix would leave the market suspended.
		request = client.StatusChange{Market: r.market, RequestID: r.requestID, Status: client.Suspended, Blanket: strings.HasPrefix(r.requestID, prefixSuspension)}
	case "exclude":
		check.Op, check.Status = schema.SetAccountStatus, schema.Excluded
		exclusion := client.AccountChange{Account: r.account, RequestID: r.requestID, Status: client.AccountExcluded}
		if r.until != "" {
			if exclusion.Until, err = payments.ParseTime(r.until); err != nil {
				return nil, fmt.Errorf("until: %w", err)
			}
		}
		request = exclusion
	case "freeze":
		check.Op, check.Status = schema.SetAccountStatus, schema.Frozen
		request = client.AccountChange{Account: r.account, RequestID: r.requestID, Status: client.AccountFrozen}
	case "deposit":
		check.Op, request = schema.Deposit, client.Deposit{Account: r.account, RequestID: r.requestID, Amount: amount}
	case "withdrawal":
		check.Op, request = schema.Withdraw, client.Withdrawal{Account: r.account, RequestID: r.requestID, Amount: amount}
	case "payout":
		check.Op, request = schema.PayOut, client.Payout{Market: r.market, Account: r.account, RequestID: r.requestID, Amount: amount}
	case "reversal":
		check.Op, check.BetRequestID = schema.ReversePayout, r.payout
		request = client.Reversal{Market: r.market, Account: r.account, RequestID: r.requestID, PayoutRequestID: r.payout}
	case "release":
		cause := client.ReleaseCause(pb.ReleaseCause_value["RELEASE_CAUSE_"+strings.ToUpper(r.cause)])
		check.Op, check.BetRequestID, check.ReleaseCause = schema.Release, r.bet, schema.ReleaseCause(cause)
		request = client.Release{Market: r.market, Account: r.account, RequestID: r.requestID, BetRequestID: r.bet, Cause: cause, Amount: amount, All: amount == 0,
			WholeMarket: cause == client.Void && strings.HasPrefix(r.requestID, prefixVoid)}
	case "refused":
		check.Op, request = schema.Resolve, client.Resolve{Market: r.market, Account: r.account, RequestID: r.requestID, Kind: client.KindBet}
	default:
		return nil, fmt.Errorf("kind %.40q is not valid: use %s", r.kind, Kinds)
	}
	// A field that was passed over would make the request wider than its line: a void of one bet would void the market.
	isChange := check.Op == schema.SetStatus || check.Op == schema.SetAccountStatus
	if isChange && r.amount+r.bet+r.cause != "" {
		return nil, fmt.Errorf("kind %s applies to a whole market or account, so it takes no amount, bet_request_id or cause: to give back one bet's stake, list a release", r.kind)
	}
	if r.kind != "release" && r.bet+r.cause != "" {
		return nil, errors.New("only a release has bet_request_id and cause: leave them empty")
	} else if r.kind == "refused" && r.amount != "" {
		return nil, errors.New("a bet that was refused moved no money: leave its amount empty")
	}
	check.Tagged = check.Op.Tag()
	return request, check.Validate()
}

func (r row) parseLimit() (client.Request, error) {
	change, err := payments.ParseLimit(r.limit, r.period, r.amount)
	change.Account, change.RequestID = r.account, r.requestID
	check := schema.Request{
		Op: schema.SetAccountLimit, Key: schema.Key{Market: r.market, Account: r.account, RequestID: r.requestID, Tagged: schema.KindCashier}, Amount: change.Amount,
		LimitTerms: schema.LimitTerms{LimitKind: schema.LimitKind(change.Kind), LimitPeriod: schema.LimitPeriod(change.Period), Lifts: change.Lift},
	}
	return change, cmp.Or(err, check.Validate())
}

// keyOf takes what parse returns.
func keyOf(request client.Request) client.Key {
	switch r := request.(type) {
	case client.StatusChange:
		return client.Key{Market: r.Market, RequestID: r.RequestID, Kind: client.KindChange}
	case client.Resolve:
		return client.Key(r)
	case client.Lookup:
		return client.Key(r)
	}
	return request.(interface{ Key() client.Key }).Key()
}

func payoutOf(r client.Reversal) client.Key {
	return client.Payout{Market: r.Market, Account: r.Account, RequestID: r.PayoutRequestID}.Key()
}
