package ledger

// IsForMarks reports whether a market is one of the two on which suspend --all and reopen --all keep their marks: see
// client/marks.go. Nobody can create those or bet on them, so each change is rejected, and only takes a position.
func IsForMarks(market string) bool { return market == "north.$marks" || market == "south.$marks" }

// IsInternal reports whether a market's records are no part of the books that users see.
func IsInternal(market string) bool { return market == NotesMarket || IsForMarks(market) }

// UsesMarks reports whether the request leaves a mark or reads them. Validate refuses
// it, since none may be sent until protocol.Marks is in force.
func (r *Request) UsesMarks() bool {
	return (r.Op == SetStatus || r.Op == Read) && IsForMarks(r.Market)
}
