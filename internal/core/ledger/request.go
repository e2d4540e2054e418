package ledger

// Request is anything that a client can ask about one market.
type Request struct {
	Op Op
	Key

	Bet           Bet    // Place.
	MarketVersion uint64 // Place, SetStatus: if not zero, reject unless the market is at this version. A reopen must set it.
	NotAfter      Micros // Place: if not zero, reject if decided later than this.

	Status Status // SetStatus.
	Note   string // SetStatus, on NotesMarket.
	Rules  Rules  // Create.

	After uint64 // Read: the page starts after this position.
	Limit uint32 // Read: the most records to return.
	// Local lets any replica serve a Get or Read from what it has. Otherwise
	// the owner serves it, after confirming that it still is the owner.
	Local bool
}

// Op is the kind of a request.
type Op uint8

// The kinds of request.
const (
	Place Op = iota + 1
	Resolve
	Create
	SetStatus
	Get
	Read
)

// Writes reports whether the request ends in a record under its key.
func (op Op) Writes() bool { return op < Get }

// Urgent reports whether the request should go ahead of bets. A suspension
// stops losses, and a resolve frees a bettor's funds.
func (op Op) Urgent() bool { return op == SetStatus || op == Resolve }
