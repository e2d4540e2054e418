package segment

import (
	"cmp"
	"errors"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// rollStep replaces a full tail, in two steps: it begins a new segment, and then
// seals the old one. Meanwhile the tail simply grows, so an append waits for
// nothing but the sync of the new head.
func (l *Log) rollStep() {
	l.rollMu.Lock()
	defer l.rollMu.Unlock()
	var err error
	switch {
	case l.unsealed != nil:
		err = l.finishRoll()
	case l.rollDue():
		err = l.beginRoll()
	default:
		return
	}
	if err != nil {
		l.appendMu.Lock()
		defer l.appendMu.Unlock()
		l.err = cmp.Or(l.err, err)
	} else if l.unsealed != nil || l.rollDue() {
		l.roller.Schedule(0)
	}
}

// rollDue is true of a full tail, and sooner if much of the log has been
// forgotten, as at a witness: only a new head can give space back.
func (l *Log) rollDue() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	forgotten := max(0, l.tail.end-l.tail.headBytes-2*l.replicas.bytes())
	for _, s := range l.older {
		if s.spans == 0 {
			forgotten += s.end
		}
	}
	return l.tail.end-l.tail.headBytes >= l.tuning.SegmentBytes || forgotten >= l.tuning.reclaimBytes()
}

// retiring is a segment that has just ceased to be the tail.
type retiring struct {
	*tail
	runs     []run
	unneeded []uint64 // The segments that the new head leaves out.
}

// roll replaces the tail and seals it at once, whether or not that is due.
func (l *Log) roll() error {
	l.rollMu.Lock()
	defer l.rollMu.Unlock()
	if err := l.finishRoll(); err != nil {
		return err
	}
	if err := l.beginRoll(); err != nil {
		return err
	}
	return l.finishRoll()
}

func (l *Log) beginRoll() error {
	if err := l.failure(); err != nil {
		return err // The last attempt may have left a head in the file that create would empty.
	}
	f, err := l.dir.create(l.tail.number + 1)
	if err != nil {
		return err
	}
	old, err := l.switchTail(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	l.unsealed = &old
	return nil
}

// finishRoll seals the previous tail, if that has not been tried yet.
func (l *Log) finishRoll() error {
	old := l.unsealed
	if old == nil {
		return nil
	}
	l.unsealed = nil
	if err := errors.Join(writeSeal(old.file, old.segment, old.runs), old.file.Close()); err != nil {
		return err
	}
	l.markSealed(*old)
	return nil
}

func (l *Log) failure() error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	return l.err
}

// switchTail makes f the tail. If that fails, the head may yet be on the disk,
// and it says where the old tail ends. So nothing more may be appended.
func (l *Log) switchTail(f files.File) (retiring, error) {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if l.err != nil {
		return retiring{}, l.err
	}
	old, needed := l.retireTail()
	next, err := beginSegment(f, l.dir.Stamp, old.number+1, l.dir.newHead(l.Mark(), needed, l.replicas))
	if l.err = err; err != nil {
		return retiring{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail, l.older = next, needed
	return old, nil
}

func (l *Log) retireTail() (old retiring, needed []*segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old = retiring{tail: l.tail, runs: l.replicas.runsIn(l.tail.segment)}
	for _, s := range append(l.older, l.tail.segment) {
		if s.spans > 0 {
			needed = append(needed, s)
		} else {
			old.unneeded = append(old.unneeded, s.number)
		}
	}
	return old, needed
}

// markSealed sends readers to the table, and lets the offsets in memory go.
func (l *Log) markSealed(old retiring) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old.sealed = true
	for _, run := range old.runs {
		if s := l.replicas[run.shard].spanIn(old.segment); s != nil {
			s.slots = nil
		}
	}
	if l.unneeded = append(l.unneeded, old.unneeded...); len(l.unneeded) > 0 {
		l.reaper.Schedule(0)
	}
}
