package payments

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/client"
)

// maxNamed bounds the payments that one error names.
const maxNamed = 20

// doubts adds up the payments that a file does not explain. The user vouches for them by their sum, so no script can leave the
// override on. The sum does not depend on which lines are paid, so the command that was interrupted is the command that finishes.
type doubts struct {
	sum   int64
	count int
	named []string
}

// add counts a request that has no amount as 1, or the default of 0 would vouch for it.
func (d *doubts) add(amount int64, format string, args ...any) {
	d.sum += min(max(amount, 1), math.MaxInt64-d.sum)
	if d.count++; d.count <= maxNamed {
		d.named = append(d.named, fmt.Sprintf(format, args...))
	}
}

func (d *doubts) String() string {
	if more := d.count - len(d.named); more > 0 {
		return fmt.Sprintf("%s\nand %d more", strings.Join(d.named, "\n"), more)
	}
	return strings.Join(d.named, "\n")
}

// err is for a file that has a new line.
func (d *doubts) err(others int64) error {
	if others == d.sum {
		return nil
	} else if d.count == 0 {
		return errors.New("the ledger has no payment that the file leaves unexplained: check that this is the file you mean, and leave --others out")
	}
	return fmt.Errorf("the file does not explain these, and --others is %d:\n%v\n"+
		"If a spreadsheet has saved this file, get it again from its maker. Only if every name is right, and no new line repeats a payment, give --others %d", others, d, d.sum)
}

// noteTwins takes lines of one account or market, and the payments there that no line lists. It counts each that may be
// another, respelt. [Names] cannot see those, since the true name may have the mark, or have been sent by a program.
func (d *doubts) noteTwins(all []Payment) {
	eachKey := func(p *Payment, forms func(string) []string, do func(client.Key)) {
		for _, account := range forms(p.Account) {
			for _, id := range forms(p.RequestID) {
				do(client.Key{Account: account, RequestID: id, Kind: p.Kind})
			}
		}
	}
	slices.SortFunc(all, func(a, b Payment) int { // The lines come last, and so win any key that is shared.
		return cmp.Or(a.Line-b.Line, cmp.Compare(a.RequestID, b.RequestID), cmp.Compare(a.Account, b.Account))
	})
	byKey := map[client.Key]*Payment{}
	for i := range all {
		eachKey(&all[i], asItIs, func(k client.Key) { byKey[k] = &all[i] })
	}
	twins, roundedFrom := map[*Payment]*Payment{}, map[*Payment]int{}
	for i := range all {
		var last *Payment
		eachKey(&all[i], savedAs, func(k client.Key) {
			switch p, saved := &all[i], byKey[k]; {
			case saved == nil || saved == p || saved == last:
			case p.Line == 0 && saved.Line != 0:
				twins[p] = saved
			case p.Line != 0 && !strings.Contains(k.Account+k.RequestID, akin): // One file may well have several dates.
				if twins[saved], last = p, saved; k.Account != anyDay && k.RequestID != anyDay {
					roundedFrom[saved]++
				}
			}
		})
	}
	for i := range all {
		// Had several lines been rounded to one number, the copy would repeat its key. So that is a run, such as ...450 to ...459.
		p := &all[i]
		if line, inRun := twins[p], p.Line != 0 && roundedFrom[p] > 1; line != nil && !inRun {
			d.add(p.Amount, "line %d: %v may be %v under another spelling", line.Line, line, p)
		}
	}
}

// noteStrangers counts the lines for numbered accounts with no bet, if a bettor's account could have been saved as theirs.
func (d *doubts) noteStrangers(lines []Payment, bettors map[string]bool) {
	savedFrom := map[string]string{}
	for bettor := range bettors {
		for _, form := range savedAs(bettor) {
			savedFrom[form] = max(savedFrom[form], bettor)
		}
	}
	for _, l := range lines {
		forms := asItIs(l.Account)
		if bettor := cmp.Or(savedFrom[forms[0]], savedFrom[forms[len(forms)-1]]); bettor != "" && !bettors[l.Account] {
			d.add(l.Amount, "line %d: account %s has no bet on this market, but %s has, which a spreadsheet may have saved as that", l.Line, l.Account, bettor)
		}
	}
}
