package ledger

import "github.com/kestrel-odds/homeward/internal/core/schema"

// MarketsInMemory returns the number of books.
func (l *Ledger) MarketsInMemory() int { return l.books.table.Len() }

// LastReason lets a test go through every reason, including any that is added later.
const LastReason = schema.LastReason

// NewRoom returns a Room of so many bytes.
func NewRoom(bytes int64) Room { return new(ownRoom(bytes)) }

// FilterBytes returns the size of all the books' filters.
func (l *Ledger) FilterBytes() (n int) {
	for b := range l.books.table.All() {
		n += b.keys.size()
	}
	return n
}

// SetReconciling stands for an Opening, or for the end of all that follows one, and adds nothing to the log.
func (f *Funds) SetReconciling(on bool) {
	f.beginLoss()
	f.reconciling = on
}
