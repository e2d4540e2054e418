package payments

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// maxNamed bounds the doubts that one error names.
const maxNamed = 20

// payment is an accepted payout or deposit that the ledger holds.
type payment struct {
	key
	amount int64
}

func (p payment) String() string {
	if p.amount == 0 { // It is a change of status, or a release of all that is left.
		return "the request under " + p.requestID
	}
	return fmt.Sprintf("%d to %s under %s", p.amount, p.account, p.requestID)
}

// Doubts adds up the payments that a file does not explain. Nothing in a file shows that a spreadsheet has changed a name.
// The ledger does: a line is new to it, and it has a payment which no line accounts for.
//
// The user vouches for them by their sum, so no script can leave the override on. The sum does not depend on which
// lines are paid, so the command that was interrupted is the command that finishes. The zero value has no doubt.
type Doubts struct {
	sum    int64
	count  int
	atRisk bool    // Some doubt is about a new line.
	named  []doubt // The first maxNamed, in the order of compare.
}

type doubt struct {
	line *row
	text string
}

// compare puts the doubts about new lines first, since only those can cost money.
func (a doubt) compare(b doubt) int {
	if a.line.paid == b.line.paid {
		return cmp.Or(a.line.line-b.line.line, cmp.Compare(a.text, b.text))
	} else if a.line.paid {
		return 1
	}
	return -1
}

// add counts a request that has no amount as 1, or the default of 0 would vouch for it.
func (d *Doubts) add(line *row, amount int64, format string, args ...any) {
	d.sum += min(max(amount, 1), math.MaxInt64-d.sum)
	d.count++
	d.atRisk = d.atRisk || !line.paid
	next := doubt{line, fmt.Sprintf(format, args...)}
	if at, _ := slices.BinarySearchFunc(d.named, next, doubt.compare); at < maxNamed {
		d.named = slices.Insert(d.named[:min(len(d.named), maxNamed-1)], at, next)
	}
}

// noteUnlisted takes a payment that the file does not list, and counts it if any line is like it, or if it is of the file's batch.
func (d *Doubts) noteUnlisted(lines likenesses, p payment, ofBatch bool) {
	r := lines.find(p)
	if ofBatch && (r == nil || r.paid) {
		d.add(anyNewLine, p.amount, "another file of this batch has made %v, which this one does not list", p)
	} else if r != nil {
		d.add(r, p.amount, "line %d: %v may repeat %v, which the ledger has and the file does not list", r.line, payment{r.key, r.amount}, p)
	}
}

// noteStrangers counts the lines for accounts with no bet, if a bettor's account could have been saved as theirs.
// That is all which the ledger can show before a file's first run. bettors need only have those that are values.
func (d *Doubts) noteStrangers(rows []*row, bettors map[string]bool) {
	strangers := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return bettors[r.account] || !MayBeSaved(r.account) })
	if len(strangers) == 0 {
		return
	}
	soughtBy := map[clue]string{}
	for _, r := range strangers {
		for _, c := range offers(r.account) {
			soughtBy[c] = ""
		}
	}
	for bettor := range bettors {
		for _, c := range seeks(bettor) {
			if first, offered := soughtBy[c]; offered {
				soughtBy[c] = min(cmp.Or(first, bettor), bettor)
			}
		}
	}
	for _, r := range strangers {
		for _, c := range offers(r.account) {
			if bettor := soughtBy[c]; bettor != "" {
				d.add(r, r.amount, "line %d: account %s has no bet on this market, but %s has, which a spreadsheet may have saved as that", r.line, r.account, bettor)
				break
			}
		}
	}
}

// noteRounded counts the long request ids, if they all look rounded. The ledger cannot show
// that before the file's first run, and a retry under a true id would then be paid as well.
func (d *Doubts) noteRounded(rows []*row) {
	var rounded []*row
	for _, r := range rows {
		switch n, _ := parseNumber(r.requestID); {
		case n.point <= shownDigits || len(r.requestID) < n.point: // Such as the hexadecimal 12345e78.
		case len(n.digits) > shownDigits:
			return
		default:
			rounded = append(rounded, r)
		}
	}
	for _, r := range rounded {
		d.add(r, r.amount, "line %d: its request id %s has only zeros after %d digits, like every long one in the file, so it could be made again under its true id",
			r.line, r.requestID, shownDigits)
	}
}

// Err is for a file that has a new line. It lists the doubts, unless the user has vouched for exactly their sum.
func (d *Doubts) Err(others int64) error {
	if others == d.sum || others == 0 && !d.atRisk {
		return nil
	} else if d.count == 0 {
		return fmt.Errorf("--others is %d, but the ledger has no payment that the file leaves unexplained: check that this is the file you mean, and leave the flag out", others)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "the file does not explain these, and --others is %d:\n", others)
	for _, named := range d.named {
		fmt.Fprintln(&text, named.text)
	}
	if more := d.count - len(d.named); more > 0 {
		fmt.Fprintf(&text, "and %d more\n", more)
	}
	fmt.Fprintf(&text, "A spreadsheet changes names that look like numbers or dates, and a line with a changed name is paid again. "+
		"If one has saved this file, export it again with those columns as text. Only if every name is right, and no new line repeats a payment, give --others %d", d.sum)
	return errors.New(text.String())
}
