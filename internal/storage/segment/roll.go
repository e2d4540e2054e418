package segment

import (
	"cmp"
	"errors"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// descriptorPause follows a roll that could not open a file.
const descriptorPause = time.Second

// rollStep replaces a full tail, in two steps: it begins a new segment, and then
// finalizes the old one. Meanwhile the tail simply grows, so an append waits for
// nothing but the sync of the new manifest.
func (l *Log) rollStep() {
	l.rollMu.Lock()
	defer l.rollMu.Unlock()
	var err error
	switch {
	case l.unfinalized != nil:
		err = l.finishRoll()
	case l.rollDue():
		err = l.beginRoll()
		if files.OutOfDescriptors(err) && l.failure() == nil { // No manifest was begun, so the tail can go on growing.
			l.files.Clear()
			l.roller.Schedule(descriptorPause)
			return
		}
	default:
		return
	}
	if err != nil {
		l.failRoll(err)
	} else if l.unfinalized != nil || l.rollDue() {
		l.roller.Schedule(0)
	}
}

// failRoll ends all appends, and all later rolls.
func (l *Log) failRoll(err error) {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	l.err = cmp.Or(l.err, err)
	l.rollErr.CompareAndSwap(nil, &err)
}

// RollFailure returns the first failure of a roll that ends all appends, if any. Appends fail
// with it too, but an idle node makes none.
func (l *Log) RollFailure() error {
	if err := l.rollErr.Load(); err != nil {
		return *err
	}
	return nil
}

// rollDue reports whether the tail is full, or much of the log has been trimmed or
// packed. Only a new manifest lets files be removed.
func (l *Log) rollDue() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	forgotten := max(0, l.tail.end-l.tail.manifestBytes-2*l.replicas.bytes())
	for _, s := range l.older {
		if s.spans == 0 {
			forgotten += s.end
		}
	}
	return l.tail.end-l.tail.manifestBytes >= l.tuning.SegmentBytes || forgotten >= l.tuning.reclaimBytes()
}

// previousTail is a segment that has stopped being the tail, and is not yet finalized.
type previousTail struct {
	*tail
	extents  []extent
	unneeded []uint64 // The segments that the new manifest leaves out.
}

// Finalize gives every entry so far a place in a footer. Without one, Open cannot find the frames
// that follow a bad one, so rot in the tail of a log that is closed costs all that came after it.
func (l *Log) Finalize() error { return l.roll() }

// roll replaces the tail and finalizes it at once, whether or not that is due. The caller
// may try again, or take a failed write for a bad sector. But a failed sync is final.
func (l *Log) roll() (err error) {
	l.rollMu.Lock()
	defer l.rollMu.Unlock()
	defer func() {
		if errors.Is(err, errSync) {
			l.failRoll(err)
		}
	}()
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
		return err // The last attempt may have left a manifest in the file that create would empty.
	}
	f, err := l.dir.create(l.tail.number + 1)
	if err != nil {
		return err
	}
	old, err := l.switchTail(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	l.unfinalized = &old
	return nil
}

// finishRoll finalizes the previous tail, if that has not been tried yet.
func (l *Log) finishRoll() error {
	old := l.unfinalized
	if old == nil {
		return nil
	}
	l.unfinalized = nil
	err := writeFooter(old.file, old.segment, old.extents)
	if err == nil && len(old.extents) > 0 {
		err = l.dir.writeSpare(old.file, old.segment, footerOf(old.segment, old.extents))
	}
	if err := errors.Join(err, old.file.Close()); err != nil {
		return err
	}
	l.markFinalized(*old)
	return nil
}

func (l *Log) failure() error {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	return l.err
}

// switchTail makes f the tail. If that fails, the new manifest may still have reached the
// disk, and it records where the old tail ends. So nothing more may be appended.
func (l *Log) switchTail(f files.File) (previousTail, error) {
	l.appendMu.Lock()
	defer l.appendMu.Unlock()
	if l.err != nil {
		return previousTail{}, l.err
	}
	old, needed := l.describeTail()
	next, err := beginSegment(f, l.dir.NodeHash, old.number+1, l.dir.newManifest(l.Mark(), needed, l.replicas))
	if l.err = err; err != nil {
		l.rollErr.CompareAndSwap(nil, &err)
		return previousTail{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tail, l.older = next, needed
	return old, nil
}

func (l *Log) describeTail() (old previousTail, needed []*segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old = previousTail{tail: l.tail, extents: l.replicas.extentsIn(l.tail.segment)}
	for _, s := range append(l.older, l.tail.segment) {
		if s.spans > 0 {
			needed = append(needed, s)
		} else {
			old.unneeded = append(old.unneeded, s.number)
		}
	}
	return old, needed
}

// markFinalized makes readers use the footer's table, and frees the offsets in memory.
func (l *Log) markFinalized(old previousTail) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old.finalized = true
	for _, extent := range old.extents {
		if s := l.replicas[extent.shard].spanIn(old.segment); s != nil {
			s.slots = nil
		}
	}
	if l.unneeded = append(l.unneeded, old.unneeded...); len(l.unneeded) > 0 {
		l.reaper.Schedule(0)
	}
}
