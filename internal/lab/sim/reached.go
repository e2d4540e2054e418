package sim

// State names something rare. A search that never reaches one says nothing about it.
type State string

// The rare states.
const (
	WitnessLed             State = "the witness led"
	WitnessSkipped         State = "the witness skipped ahead"
	WitnessStoodIn         State = "the witness stood in"
	UnanimousElection      State = "a later election was unanimous"
	ChangedRegion          State = "a shard changed region"
	DecidedWithTheGrant    State = "an owner decided before its grant was released"
	HandedOver             State = "a shard was handed over"
	HandedOverToStop       State = "an owner handed over in order to stop"
	LeftEmptiedRegion      State = "an owner in an emptied region handed over"
	TwoLeadersAtOnce       State = "a deposed leader did not know it"
	MembersChanged         State = "the members changed"
	CrashDuringElection    State = "a crash during an election"
	CrashDuringHandover    State = "a crash during a handover"
	CrashDuringVouching    State = "a crash during vouching"
	UnsyncedWritesLost     State = "unsynced writes were lost"
	PowerCut               State = "every node lost power"
	DiskRolledBack         State = "a disk was rolled back"
	DiskWiped              State = "a disk was wiped"
	SecondSiteDamaged      State = "a second site's disks went bad in turn"
	IndexAheadOfLog        State = "an index was ahead of its log"
	LogTruncated           State = "a log was truncated"
	ReadFromDisk           State = "entries were read back from disk"
	FarBehind              State = "a replica fell far behind"
	MessageFromEarlierBoot State = "a message outlived its sender's boot"
	BetRefused             State = "a full disk refused a bet"
	Recovered              State = "an operator recovered a shard"
	OperatorNeeded         State = "a lost disk and restarts needed an operator"
	BetMetAHalt            State = "a halt rejected a bet"
	HaltCameLate           State = "a halt came after its own end"
	ClockOutvoted          State = "a deadline waited for an agreed clock"
	PassedOn               State = "a frame was passed on by a third node"
	RecordGivenUp          State = "a salvage gave up a record"
	GivenUpAndEmptied      State = "a node that was given up returned, and was emptied"
	Salvaged               State = "an operator salvaged the cluster"
	SalvageFinished        State = "a salvage finished an earlier one's plan"
	CommandDisturbed       State = "a fault struck a step of found or salvage"
	TailCutOff             State = "a salvage cut entries off"
	BetMetASalvage         State = "a bet met a salvage's halt"
	JoinedAGeneration      State = "an empty disk joined another generation"
	GenerationsMet         State = "nodes of two generations heard each other"
	VotedByItsFloor        State = "a replica voted while its log was short of its floor"
	GreyFailure            State = "bets resumed under a lasting failure"
	Relayed                State = "a call was relayed"
	DiedInATask            State = "a node died in the middle of a task"
	StoppedByItsDisk       State = "a failed write or sync stopped a node"
	OutOfSpace             State = "a node ran out of space"
	EntriesFetched         State = "rotten entries were fetched from peers"
	VolumeMade             State = "a volume was made"
	VolumeMended           State = "a rotten volume was mended"
	DiedWhilePacking       State = "a node died while it wrote a volume"
	VolumeEvicted          State = "a volume was evicted"
	VolumeRecalled         State = "an evicted volume was recalled"
	ReadFromAStore         State = "entries were read back from a store"
	StoreDamaged           State = "a store lost or spoiled a volume"
	IndexThinned           State = "an index was thinned"
	DiedWhileThinning      State = "a node died while it thinned an index"
	IndexRebuilt           State = "a rotten index was rebuilt in use"
	RestartedToRepair      State = "a node restarted to repair its storage"
	ReplicaFreed           State = "a former replica freed its history"
	HistoryCopied          State = "an empty replica skipped, and copied its history"
	RebuildingLed          State = "a replica led before it had its history"
	DiskRepaired           State = "a boot gave up part of a damaged log"
	FoundOld               State = "peers told a node that its disk was old"
	QueueOverflowed        State = "a link's queue overflowed"
	NodeRemoved            State = "a node was removed"
	RemovedNodeStarted     State = "a removed node was started"
	FoundersLeftAlone      State = "replaced founders ran without their heirs"
	ReleasedByTwoOwners    State = "a bet met releases in two epochs"
	ReleasedAcrossASalvage State = "a bet met releases in two generations"
	MoneyDropped           State = "a failover dropped a money record"
	Refunded               State = "a debit was refunded"
	RejectedUnpaid         State = "a bet was rejected without a debit"
	DebitSwept             State = "a sweep aborted a debit's bet"
	BetWithoutAnAccount    State = "a bet named an unopened account"
	PayoutToNobody         State = "a payout named an unopened account"
	FrozenOut              State = "a frozen or excluded account tried to spend"
	LimitMet               State = "a limit rejected a deposit or a bet"
	LimitRose              State = "a risen limit let more through"
	LimitRenewed           State = "a new period let more through"
	ReopenTooSoon          State = "a reopen came before its exclusion's end"
	ClosedMarketPaid       State = "a closed market paid a funded account"
	ChargedIntoDebt        State = "a reversal left a debt"
	RecordRebuilt          State = "a market got back a record that a salvage had lost"
	EntryRebuilt           State = "a statement got back an entry that a salvage had lost"
)

// StoppedByANamedHole is the limit rotted-in-every-copy. It is too rare to be among the States.
const StoppedByANamedHole State = "a salvage kept a hole that it had named"

// RecoveredBlindly is the known issue no-remaining-disk-has-a-sign. It is rarer still.
const RecoveredBlindly State = "a recovery met an old disk with no sign"

// ReversalRebuilt is too rare to be among the States.
const ReversalRebuilt State = "a market got back a reversal that a salvage had lost"

// FoundRunAgain is counted because that second run could hide a command that leaves its work undone.
const FoundRunAgain State = "an operator ran found again after the faults"

// Limits lists the cases that the promises leave out. A run that meets one ends there, and counts as no failure.
var Limits = []State{StoppedByANamedHole, RecoveredBlindly}

// States lists those that a search must reach.
var States = []State{
	WitnessLed, WitnessSkipped, WitnessStoodIn, UnanimousElection, ChangedRegion, HandedOver, TwoLeadersAtOnce,
	MembersChanged, CrashDuringElection, CrashDuringHandover, CrashDuringVouching, UnsyncedWritesLost, PowerCut,
	DiskRolledBack, DiskWiped, SecondSiteDamaged, IndexAheadOfLog, LogTruncated, ReadFromDisk, FarBehind,
	MessageFromEarlierBoot, BetRefused, Recovered, RecordGivenUp, GreyFailure,
	HandedOverToStop, LeftEmptiedRegion, OperatorNeeded, PassedOn, ClockOutvoted,
	Relayed, DiedInATask, StoppedByItsDisk, OutOfSpace, EntriesFetched, IndexRebuilt, VolumeMade, VolumeMended, DiedWhilePacking,
	RestartedToRepair, DiskRepaired, FoundOld, QueueOverflowed, NodeRemoved, RemovedNodeStarted, FoundersLeftAlone,
	GivenUpAndEmptied, Salvaged, SalvageFinished, CommandDisturbed, TailCutOff, BetMetASalvage, JoinedAGeneration, GenerationsMet, VotedByItsFloor,
	DecidedWithTheGrant, BetMetAHalt, HaltCameLate, ReleasedByTwoOwners, ReleasedAcrossASalvage,
	HistoryCopied, ReplicaFreed, VolumeEvicted, VolumeRecalled, ReadFromAStore, StoreDamaged, IndexThinned, DiedWhileThinning,
	LimitMet, LimitRose, LimitRenewed, ReopenTooSoon,
	MoneyDropped, Refunded, RejectedUnpaid, DebitSwept, BetWithoutAnAccount, PayoutToNobody, FrozenOut, ClosedMarketPaid, RecordRebuilt, EntryRebuilt, ChargedIntoDebt,
}

// Reached counts the runs that reached each state.
type Reached map[State]int

func (c *cluster) reach(s State) { c.reached[s] = 1 }
