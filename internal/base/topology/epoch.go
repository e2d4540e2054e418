package topology

// Epoch numbers the ownerships of a shard. It is the Raft term.
type Epoch uint64

// Era numbers a block of a million epochs. A cluster begins in era 0, and ordinary elections count
// up within an era. A recovery or a restore moves to a new one, which it draws at random.
type Era uint64

const (
	epochsPerEra = 1_000_000
	plainEvery   = 1024 // See Era.Plain.
	// Eras is how many there are. A heartbeat has 59 bits for an epoch.
	Eras Era = 1 << 59 / epochsPerEra
)

// Era returns the era that e lies in.
func (e Epoch) Era() Era { return Era(e / epochsPerEra) }

// Start returns the epoch that comes just before the era's first election.
func (e Era) Start() Epoch { return Epoch(e * epochsPerEra) }

// Plain reports whether the era is one of those, like era 0, that are kept for logs which have never been
// through a recovery or a restore.
func (e Era) Plain() bool { return e%plainEvery == 0 && (e < firstClockEra || e >= plainAgain) }

// NextPlain returns the first plain era after e.
func (e Era) NextPlain() Era {
	if next := e - e%plainEvery + plainEvery; next.Plain() {
		return next
	}
	return plainAgain
}

// RecoveryBetween reports whether a recovery or a restore may lie between an epoch of a shard and a later one. Its
// false is a proof. Its true is not: an owner whose log went through one long ago may have drawn an era since.
func RecoveryBetween(earlier, later Epoch) bool {
	return earlier.Era() != later.Era() && !later.Era().Plain()
}

// firstLossyEra is the lowest that a restore, or a recovery that accepts loss, can draw. Other recoveries reach it too, but it takes nine or more.
const firstLossyEra = Eras / 512

// ClockEras is the end of those for which Era.FromClock is true. They span the years 2003 to 2102.
const ClockEras Era = 1 << 22

const (
	firstClockEra = ClockEras / 4
	// plainAgain is in 2036. No clock's era before it is plain, since an earlier release may have recovered into any. The later
	// ones stay, so that a log which hears of such a recovery can go to a plain era that is still FromClock. See drawEra.
	plainAgain = ClockEras / 2
)

// FromClock reports whether an earlier release may have taken the era from the wall clock's milliseconds. It did
// so for every recovery and restore, so any of them may have lost entries. None is ever drawn.
func (e Era) FromClock() bool { return firstClockEra <= e && e < ClockEras }

// LossBetween is RecoveryBetween for a restore, or a recovery that accepts loss. Any other keeps every committed entry.
func LossBetween(earlier, later Epoch) bool {
	return RecoveryBetween(earlier, later) && (later.Era() >= firstLossyEra || later.Era().FromClock())
}

// VersionFloor returns the number that a market's version must pass when it changes in this epoch. Records that were
// given up had versions too, and a delayed reopen that names one must match nothing. Each such era has a floor of
// its own, far above those before it. A log that can have lost nothing has none.
func (e Epoch) VersionFloor() uint64 {
	if e.Era() < firstLossyEra {
		return 0
	}
	return uint64(e.Era().Start())
}
