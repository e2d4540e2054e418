package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// regionLag is an owner's watch on how far the other region is behind. Its times are those
// of Time.Awake. It decides two things:
//
//   - Whether the witness stands in: only while the other region is silent, or a little late.
//   - Whether to refuse bets: if that region is alive and has been keeping up, it may not fall
//     more than maxLag behind, or it could not take over in time. A region that is dead or slow
//     could not do that anyway, and bets do not wait for it.
type regionLag struct {
	standIn bool
	story   standInStory
	recent  fifo.Queue[stamp] // Entries younger than StandInAfter.
	overdue uint64            // The newest entry older than that. The region is late if it lacks this.

	// unsynced has a stamp for each lagStep of entries that the region lacks. Each has the
	// index of its last entry, and the time of its first.
	unsynced   fifo.Queue[sizedStamp]
	unstamped  uint64 // Entries up to here have no stamp, and may be of any age.
	synced     uint64
	advancedAt lease.Instant
	keepingUp  bool

	// spare is how many bytes may still be appended while the region is too far behind even for resolves.
	// They get a part of what it syncs meanwhile, so keys in doubt have their turn and its backlog still shrinks.
	spare int
}

// standInStory is what the events have said of a stand-in. A region that is about StandInAfter behind
// begins and ends one with every few entries. That is told as one, which ends once it has stayed over.
// The release rule must not be damped like this: the witness may count only while the region is late.
type standInStory struct {
	on     bool // The last event said that it began.
	flaps  bool // That was soon after the one before had ended.
	onAt   lease.Instant
	overAt lease.Instant
}

// note takes whether the witness stands in now, and returns which event is due.
func (s *standInStory) note(standIn bool, now lease.Instant) (began, ended bool) {
	if standIn {
		s.onAt = now
	}
	switch {
	case standIn && !s.on:
		s.on, s.flaps = true, s.overAt != 0 && now.Since(s.overAt) < standInQuiet
		return true, false
	case !standIn && s.on && (!s.flaps || now.Since(s.onAt) >= standInQuiet):
		s.on, s.overAt = false, now
		return false, true
	}
	return false, false
}

type stamp struct {
	index uint64
	at    lease.Instant
}

// sizedStamp also has the size of the entries that it stands for.
type sizedStamp struct {
	stamp
	bytes int
}

// resolvesPart is the part of a lagging region's progress that goes to resolves. See regionLag.spare.
const resolvesPart = 4

// maxLagStamps bounds unsynced during a long outage. It spans more than maxLag.
const maxLagStamps = int(2 * maxLag / lagStep)

// maxLagEntries is about the most entries that a busy shard makes in maxLag.
const maxLagEntries = 4096

func (l *regionLag) appended(index uint64, bytes int, now lease.Instant) {
	l.spare -= bytes
	l.recent.Push(stamp{index, now})
	if l.unsynced.Len() == 0 {
		l.unstamped = index - 1
	}
	if n := l.unsynced.Len(); n == maxLagStamps || n > 0 && now.Since(l.unsynced.At(n-1).at) < lagStep {
		l.unsynced.At(n - 1).index = index
		l.unsynced.At(n - 1).bytes += bytes
	} else {
		l.unsynced.Push(sizedStamp{stamp{index, now}, bytes})
	}
}

// departed is told that the entries after written only now go to the disk. A starved node may have appended them
// some turns ago, and not have sent them either. The region is not to blame for that time.
func (l *regionLag) departed(written uint64, now lease.Instant) {
	for i := l.recent.Len() - 1; i >= 0 && l.recent.At(i).index > written; i-- {
		l.recent.At(i).at = now
	}
}

// regionState is what the node's view says of the best of the region's voters.
type regionState struct{ heard, prompt bool }

// observe takes how far the region has synced the log. standInAfter is zero for never.
func (l *regionLag) observe(synced uint64, region regionState, standInAfter time.Duration, now lease.Instant) {
	for l.recent.Len() > 0 && now.Since(l.recent.At(0).at) >= standInAfter {
		l.overdue = l.recent.Pop().index
	}
	l.standIn = standInAfter > 0 && (!region.heard || synced < l.overdue)

	for l.unsynced.Len() > 0 && l.unsynced.At(0).index <= synced {
		done := l.unsynced.Pop()
		l.unstamped = done.index
		l.spare += done.bytes / resolvesPart
	}
	if !l.tooFarBehind(now.Add(-resolveLag)) {
		l.spare = 0
	}
	if synced > l.synced || l.unsynced.Len() == 0 {
		l.advancedAt = now
	}
	l.synced = synced
	switch {
	case !region.prompt || now.Since(l.advancedAt) >= downAfter:
		l.keepingUp = false
	case synced+maxLagEntries < l.unstamped: // It was down before this epoch, or has lost a disk.
		l.keepingUp = false
	case synced > 0 && l.behindBy(now) < 2*lagStep+standInAfter:
		l.keepingUp = true
	}
}

// behindBy returns about how old the oldest entry is that the region lacks.
func (l *regionLag) behindBy(now lease.Instant) time.Duration {
	if l.unsynced.Len() == 0 {
		return 0
	}
	return now.Since(l.unsynced.At(0).at)
}

// ageAfter returns how old the first entry after an index is at least, if the region lacks it. Otherwise that is zero.
func (l *regionLag) ageAfter(index uint64, now lease.Instant) time.Duration {
	for i := range min(l.unsynced.Len(), maxLagStamps-1) { // The last of so many may stand for much more than a step.
		if s := l.unsynced.At(i); s.index > index {
			return max(now.Since(s.at)-lagStep, 0)
		}
	}
	return 0
}

// within reports whether the region has every entry that is older than age, to a precision of lagStep.
func (l *regionLag) within(age time.Duration, now lease.Instant) bool {
	return l.synced >= l.unstamped && l.behindBy(now) < age+lagStep
}

// tooFarBehind reports whether bets must be refused until the region has caught up a little.
func (l *regionLag) tooFarBehind(now lease.Instant) bool {
	return l.keepingUp && l.behindBy(now) > maxLag
}

// tooFarBehindForResolves allows a little more than tooFarBehind, and then what is spare.
func (l *regionLag) tooFarBehindForResolves(now lease.Instant) bool {
	return l.tooFarBehind(now.Add(-resolveLag)) && l.spare <= 0
}
