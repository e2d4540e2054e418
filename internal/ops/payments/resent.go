package payments

// Line is a request in a file of another form, or one in the ledger, which has no Number.
type Line struct {
	Number             int
	Account, RequestID string
	Amount             int64
	Made               bool // The ledger has its key.
	OfBatch            bool // Another file of the batch listed it, and this one does not.
}

func rowsOf(lines []Line) (rows []*row) {
	for _, l := range lines {
		rows = append(rows, &row{key{l.Account, l.RequestID}, l.Amount, l.Number, l.Made})
	}
	return rows
}

// Compare takes lines of one kind, and of one market or account, and what the ledger has accepted there that the file
// does not list. It holds them to the rule for a file of deposits. bettors are the accounts that have a bet on that market.
func (d *Doubts) Compare(lines, unlisted []Line, bettors map[string]bool) {
	rows := rowsOf(lines)
	index := newLikenesses(rows)
	for _, l := range unlisted {
		d.noteUnlisted(index, payment{key{l.Account, l.RequestID}, l.Amount}, l.OfBatch)
	}
	d.noteStrangers(rows, bettors)
}

// NoteLost counts the lines whose names show a spreadsheet's hand. If such a request
// was lost, the ledger has nothing to compare it with, and its sender may still retry it.
func (d *Doubts) NoteLost(lines []Line) {
	rows := rowsOf(lines)
	for _, r := range rows {
		for _, name := range []string{r.account, r.requestID} {
			if spreadsheetsOwn.MatchString(name) {
				d.add(r, r.amount, "line %d: %s is how a spreadsheet writes a date or a truth value, so the request could be made again under its true name", r.line, name)
			}
		}
	}
	d.noteRounded(rows)
}
