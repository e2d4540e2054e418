package schema

// Request is anything that a client, or another shard, can ask about one market, account or shard.
type Request struct {
	Op Op
	Key

	Bet           Bet    // Place.
	Ref           string // Place: a term that means nothing to the ledger. It may be empty.
	MarketVersion uint64 // Place, SetStatus, Amend: if not zero, reject unless the market is at this version. A reopen and an amendment must set it.
	NotAfter      Micros // Place: if not zero, reject if decided later than this.

	BetRequestID string // Cancel, Release. ReversePayout, and its Credit, have their payout's here.
	Amount       int64  // PayOut, Deposit, Withdraw, Credit. Release, where zero asks for all that is left.
	ReleaseTerms        // Release.
	AllLeft      bool   // The Credit of a release has this and the last three, as that release's record does.

	Heard Verdict // Debit, Credit, Settle, a funded Place or PayOut, and a sweep's Resolve. Only shards set it.

	Rebuilt bool // See Record.Offer.
	// Resent says that a deposit, a withdrawal, a release, a payout or a reversal was accepted before a loss. See ledger/hold.go.
	Resent       bool
	ToBeReversed bool // Only on a Resent payout.

	LimitTerms // SetAccountLimit.

	NewestFirst bool // A Read of an account. Its page then goes down from After, or from the end if that is zero.
	// Such a Read has only entries from Since, and before Until. An exclusion cannot be ended before Until. Zero is no bound.
	Since, Until Micros

	// OfChange says that a Resolve or a Get names a change, whose key has neither a tag nor an account.
	// For any other kind, Key.Tagged says it. So a bet's resolve that lacks its account cannot abort a change.
	OfChange bool

	Status Status  // SetStatus. Create, where it is Suspended, or else Open or zero.
	Amends RuleSet // Amend.
	Note   string  // SetStatus, on NotesMarket.
	Rules  Rules   // Create. Amend, where those that are not in Amends are zero.
	Cause          // Create, SetStatus, Amend, Halt, Resume.

	// Bearer is the id of the token that sent it, or zero. The replica that would answer or decide refuses one that it knows to be revoked. It is not recorded.
	Bearer uint64

	After uint64 // Read: the page starts after this position. Agree: the market has had no record of the key up to this serial.
	Limit uint32 // Read: the most records to return. List: the most markets.
	From  string // List: the page starts at this id, or the first after it.
	// Local lets any replica serve a Get or Read from what it has. Otherwise
	// the owner serves it, after confirming that it still is the owner.
	Local bool
	// BetsOnly has the gateway refuse a Read whose page has more than bets and changes.
	BetsOnly bool
}

// Op is the kind of a request.
type Op uint8

// The kinds of request.
const (
	Place   Op = iota + 1
	Resolve    // Of a key of any kind but a halt's or a creation's, as is Get.
	Create
	SetStatus
	Get
	Read
	// List asks the owner of a shard for its halts, and a page of its live markets. Market only names
	// the shard, and need not exist.
	List
	// HaltRequest makes the next three. See halt.go.
	Halt
	AbortHalt
	Resume
	// The key of each of the next three has its Op.Tag.
	Cancel
	Release
	PayOut
	Amend
	// The keys of the next three are of KindCashier, as are those of a Resolve, a Get or a Read of an account.
	Deposit
	Withdraw
	SetAccountStatus // It has Status and Cause, and the account's version in MarketVersion.
	// Only shards send the next five.
	Debit   // See Request.DebitRequest.
	Credit  // See Transfer.CreditRequest.
	Settle  // It tells the owner of a debit what became of its bet, and gets no answer. See Draft.Close.
	Agree   // See Draft.Agree. Its answer has no record.
	Compare // See CompareRequest.

	ResumeFunds // See ResumeFundsRequest.

	ReversePayout // Its key has its Op.Tag.
	GetRemaining  // Of a bet or a payout. Its View has that record, and Remaining.

	SetAccountLimit // Its key is of KindCashier. It has LimitTerms, Amount and Cause.

	// Ops is one more than the highest.
	Ops
)

// OpTable says what each operation is to the ledger. How it meets load is the shard's affair.
var OpTable = [Ops]struct {
	name   string
	writes bool
	views  bool
	tagged Kind // Key.Tagged of its requests.
	// The next two say which grounds its decision needs. A reversal names its payout as a release does its bet.
	NamesBet, ChangesTotal bool
}{
	Place:     {name: "place", writes: true, ChangesTotal: true},
	Resolve:   {name: "resolve", writes: true},
	Create:    {name: "create", writes: true},
	SetStatus: {name: "set_status", writes: true},
	Get:       {name: "get"},
	Read:      {name: "read", views: true},
	List:      {name: "list", views: true},
	Halt:      {name: "halt", writes: true, tagged: KindHalt},
	AbortHalt: {name: "abort_halt", writes: true, tagged: KindHalt},
	Resume:    {name: "resume", writes: true, tagged: KindResume},
	Cancel:    {name: "cancel", writes: true, tagged: KindCancel, NamesBet: true},
	Release:   {name: "release", writes: true, tagged: KindRelease, NamesBet: true, ChangesTotal: true},
	PayOut:    {name: "pay_out", writes: true, tagged: KindPayout},
	Amend:     {name: "amend", writes: true},

	ReversePayout:   {name: "reverse_payout", writes: true, tagged: KindReversal, NamesBet: true},
	SetAccountLimit: {name: "set_account_limit", writes: true, tagged: KindCashier},
	GetRemaining:    {name: "get_remaining", views: true},

	Deposit:          {name: "deposit", writes: true, tagged: KindCashier},
	Withdraw:         {name: "withdraw", writes: true, tagged: KindCashier},
	SetAccountStatus: {name: "set_account_status", writes: true, tagged: KindCashier},
	Debit:            {name: "debit", writes: true, tagged: KindDebit},
	Credit:           {name: "credit", writes: true},
	Settle:           {name: "settle", tagged: KindDebit},
	Agree:            {name: "agree"},
	Compare:          {name: "compare", views: true},
	ResumeFunds:      {name: "resume_funds", writes: true, tagged: KindHalt},
}

// Name returns the operation's label in metrics.
func (op Op) Name() string { return OpTable[op].name }

// Writes reports whether the request ends in a record under its key.
func (op Op) Writes() bool { return OpTable[op].writes }

// Views reports whether the answer is a View. Otherwise it is a record.
func (op Op) Views() bool { return OpTable[op].views }

// Tag returns the Key.Tagged of the operation's requests. A Resolve or a Get of one has the same.
func (op Op) Tag() Kind { return OpTable[op].tagged }
