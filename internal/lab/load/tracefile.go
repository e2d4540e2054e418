package load

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const traceHeader = "at_us,op,via,market,request_id,account,selection,side,price,stake"

// The columns, in the header's order.
const (
	colAt = iota
	colOp
	colVia
	colMarket
	colRequestID
	colAccount
	colSelection
	colSide
	colPrice
	colStake
	columns
)

// maxTraceLength keeps a mistaken time, such as a date, from being waited for.
const maxTraceLength = 30 * 24 * time.Hour

var (
	marketID = regexp.MustCompile(`^(north|south)\.[a-z0-9_.-]{1,48}$`)
	traceOps = map[string]history.Op{
		"place": history.Place, "resolve": history.Resolve, "read": history.ReadLocal,
		"suspend": history.Suspend, "reopen": history.Reopen, "close": history.Close,
		"cancel": history.Cancel, "release": history.Release, "payout": history.PayOut,
		"deposit": history.Deposit, "withdraw": history.Withdraw,
	}
)

// ReadTrace reads and checks a whole trace.csv, so that a bad row is found before
// anything is sent. The header line is optional. Terms that are well formed but
// out of range are kept, for the cluster to refuse.
func ReadTrace(path string) (*Trace, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the trace: %w", err)
	}
	defer f.Close()
	t, err := parseTrace(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// traceBuilder packs rows as they are read.
type traceBuilder struct {
	trace   Trace
	indexes map[string]uint32 // Of the markets met so far.
	rows    []packedRow       // With text, the block that is being filled.
	text    []byte
}

func parseTrace(from io.Reader) (*Trace, error) {
	b := traceBuilder{indexes: make(map[string]uint32)}
	if err := input.EachRow(from, traceHeader, b.add); err != nil {
		return nil, err
	}
	if b.trace.writes+b.trace.reads == 0 {
		return nil, errors.New("the trace has no rows")
	}
	b.seal()
	return &b.trace, nil
}

func (b *traceBuilder) add(fields []string) error {
	if len(fields) != columns {
		return fmt.Errorf("found %d fields, and a row has %d: %s", len(fields), columns, traceHeader)
	}
	for _, word := range [...]int{colOp, colVia, colSide} {
		fields[word] = strings.ToLower(fields[word])
	}
	p, err := parseRow(fields)
	if err != nil {
		return err
	}
	if p.due < b.trace.length {
		return fmt.Errorf("at_us goes back from %d to %d: sort the trace by time", b.trace.length.Microseconds(), p.due.Microseconds())
	}
	if market := fields[colMarket]; market != "" || !p.op.Banks() {
		if p.market, err = b.index(market); err != nil {
			return err
		}
	}
	if err := b.addNames(&p, fields[colAccount], fields[colRequestID]); err != nil {
		return err
	}
	if p.op.Reads() {
		b.trace.reads++
		p.op = readOp(b.trace.reads)
	} else {
		b.trace.writes++
	}
	b.trace.length = p.due
	if b.rows = append(b.rows, p); len(b.rows) == blockRows {
		b.seal()
	}
	return nil
}

func (b *traceBuilder) seal() {
	b.trace.blocks = append(b.trace.blocks, block{slices.Clone(b.rows), string(b.text)})
	b.rows, b.text = b.rows[:0], b.text[:0]
}

func (b *traceBuilder) index(market string) (uint32, error) {
	if i, ok := b.indexes[market]; ok {
		return i, nil
	}
	if !marketID.MatchString(market) {
		return 0, fmt.Errorf("market is %q: use north.NAME or south.NAME, where NAME is 1 to 48 of a-z, 0-9, _, . and -", market)
	}
	market = strings.Clone(market) // Or it would keep its whole line in memory.
	b.indexes[market] = uint32(len(b.trace.markets))
	b.trace.markets = append(b.trace.markets, market)
	return b.indexes[market], nil
}

// addNames keeps the names that the row's op uses.
func (b *traceBuilder) addNames(p *packedRow, account, id string) error {
	switch {
	case p.op.Reads():
		return nil
	case p.op.Changes():
		account = ""
		if id == "" {
			id = newRequestID()
		}
	case !isAccount(account):
		return fmt.Errorf("account is %q: use 1 to 64 of A-Z, a-z, 0-9, _ and -, or for a funded one north.NAME or south.NAME, with up to 48 of those", account)
	}
	if bet, own := splitIDs(p.op, id); !isName(bet, "_.:-") || !isName(own, "_.:-") {
		return fmt.Errorf("request_id is %q: use 1 to 64 of A-Z, a-z, 0-9, _, ., : and -", id)
	}
	p.accountLen, p.idLen = uint8(len(account)), uint8(len(id))
	b.text = append(append(b.text, account...), id...)
	return nil
}

// splitIDs reads the request_id of a cancel or a release: its bet's, and then after a slash its own, unless that is the same.
func splitIDs(op history.Op, id string) (bet, own string) {
	if bet, own, both := strings.Cut(id, "/"); both && (op == history.Cancel || op == history.Release) {
		return bet, own
	}
	return id, id
}

func isAccount(s string) bool {
	const maxFundedName = 48
	if history.Funded(s) {
		_, name, _ := strings.Cut(s, ".")
		return isName(name, "_-") && len(name) <= maxFundedName
	}
	return isName(s, "_-")
}

func isName(s, punctuation string) bool {
	return len(s) >= 1 && len(s) <= 64 && !strings.ContainsFunc(s, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.ContainsRune(punctuation, c))
	})
}

// parseRow reads all but the row's names.
func parseRow(fields []string) (p packedRow, err error) {
	at, err := strconv.ParseInt(fields[colAt], 10, 64)
	if err != nil || at < 0 || at > maxTraceLength.Microseconds() {
		return p, fmt.Errorf("at_us is %q: use microseconds from the start, up to 30 days (the columns are %s)", fields[colAt], traceHeader)
	}
	p.due = time.Duration(at) * time.Microsecond
	if p.op = traceOps[fields[colOp]]; p.op == 0 {
		return p, fmt.Errorf("op is %q: use place, resolve, cancel, release, payout, deposit, withdraw, read, suspend, reopen or close", fields[colOp])
	}
	if via := fields[colVia]; via != "north" && via != "south" {
		return p, fmt.Errorf("via is %q: use north or south", via)
	}
	p.via = history.SiteOf(fields[colVia])
	switch {
	case p.op == history.Place:
		p.bet, err = parseBet(fields)
	case p.op == history.PayOut, p.op.Banks():
		p.bet.Stake, err = parseStake(fields)
	case p.op == history.Release && fields[colStake] != "":
		if p.bet.Stake, err = parseStake(fields); err == nil && p.bet.Stake == 0 {
			err = errors.New("stake is 0: give the amount to release, or leave it empty for all that is left")
		}
	}
	return p, err
}

func parseBet(fields []string) (history.Bet, error) {
	side := history.Back
	if fields[colSide] == "lay" {
		side = history.Lay
	} else if fields[colSide] != "back" {
		return history.Bet{}, fmt.Errorf("side is %q: use back or lay", fields[colSide])
	}
	selection, err := strconv.ParseUint(fields[colSelection], 10, 32)
	if err != nil {
		return history.Bet{}, fmt.Errorf("selection is %q: use a whole number from 1", fields[colSelection])
	}
	price, err := strconv.ParseUint(fields[colPrice], 10, 32)
	if err != nil {
		return history.Bet{}, fmt.Errorf("price is %q: use decimal odds in hundredths, such as 250 for 2.50", fields[colPrice])
	}
	stake, err := parseStake(fields)
	return history.Bet{Selection: uint32(selection), Side: side, Price: uint32(price), Stake: stake}, err
}

func parseStake(fields []string) (int64, error) {
	stake, err := strconv.ParseInt(fields[colStake], 10, 64)
	if err != nil {
		return 0, fmt.Errorf("stake is %q: use a whole number of minor units", fields[colStake])
	}
	return stake, nil
}
