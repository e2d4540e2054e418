package segment

import (
	"cmp"
	"errors"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// keepRolling begins a new segment whenever one is due. Meanwhile the tail
// simply grows, so an append waits for nothing but the sync of the new head.
func (l *Log) keepRolling() {
	for l.await(l.wakeRoller) {
		if !l.rollDue() {
			continue
		}
		if err := l.roll(); err != nil {
			l.appendMu.Lock()
			l.err = cmp.Or(l.err, err)
			l.appendMu.Unlock()
			return
		}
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

func (l *Log) roll() error {
	l.rollMu.Lock()
	defer l.rollMu.Unlock()
	f, err := l.dir.create(l.tail.number + 1)
	if err != nil {
		return err
	}
	old, err := l.switchTail(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	if err := errors.Join(writeSeal(old.file, old.segment, old.runs), old.file.Close()); err != nil {
		return err
	}
	l.markSealed(old)
	return nil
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
	next, err := beginSegment(f, l.dir.Stamp, old.number+1, newHead(l.Mark(), needed, l.replicas))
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
	l.unneeded = append(l.unneeded, old.unneeded...)
	wake(l.wakeReaper)
}
