package ledger

// MarketsInMemory returns the number of books.
func (l *Ledger) MarketsInMemory() int { return l.books.table.Len() }
