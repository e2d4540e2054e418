package topology

// Epoch numbers the ownerships of a shard. It is the Raft term.
type Epoch uint64

// Era numbers a block of a million epochs. A cluster begins in era 0, and ordinary elections count
// up within an era. A recovery or a restore moves to a new one, which it draws at random.
type Era uint64

const (
	epochsPerEra = 1_000_000
	// Eras is how many there are. A heartbeat has 59 bits for an epoch.
	Eras Era = 1 << 59 / epochsPerEra
)

// Era returns the era that e lies in.
func (e Epoch) Era() Era { return Era(e / epochsPerEra) }

// Start returns the epoch that comes just before the era's first election.
func (e Era) Start() Epoch { return Epoch(e * epochsPerEra) }

// RecoveryBetween reports whether a recovery or a restore was begun between two epochs of a shard. It is
// true too across each millionth election, so only its false is a proof.
func RecoveryBetween(a, b Epoch) bool { return a.Era() != b.Era() }
