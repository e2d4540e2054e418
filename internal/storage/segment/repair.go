package segment

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Repair leaves a log that opens, in which each replica holds a prefix of its
// writes. What it gives up goes into the directory aside. After a crash part way
// through, it can be run again.
//
// It reads every frame, and takes the whole log back to just before the first
// that is bad or missing. To keep anything later would leave a hole. Its result
// is a new head, which names what is kept. Mending costs less, where it can be done.
func Repair(o Options, aside string) error {
	d := folder{o}
	if err := durable.MakeDir(d.FS, d.Dir); err != nil {
		return err
	}
	numbers, _, err := d.list()
	if err != nil {
		return err
	}
	h, err := d.salvage(numbers, aside)
	if err != nil {
		return err
	}
	return d.adopt(h, aside)
}

// adopt makes h the newest head, and moves every file that it does not name into aside.
func (d folder) adopt(h head, aside string) error {
	numbers, unwanted, err := d.list()
	if err != nil {
		return err
	}
	if err := d.writeHead(slices.Max(append(numbers, 0))+1, h); err != nil {
		return err
	}
	for _, number := range numbers {
		if !names(h.older, number) {
			unwanted = append(unwanted, d.path(number))
		}
	}
	for _, path := range unwanted {
		if err := durable.Move(d.FS, path, aside); err != nil {
			return err
		}
	}
	return nil
}

// copyTo copies what can be read of a segment, unless the disk has no room to spare.
func (d folder) copyTo(aside string, number uint64) error {
	im, err := d.readImage(number)
	if err != nil || !d.space().Spares(int64(len(im.data))) {
		return err
	}
	return d.writeFile(filepath.Join(aside, filepath.Base(d.path(number))), im.data)
}

// clearBadSectors puts zeros in place of every block that cannot be read. The frames
// before it can then be kept, and no later read or write meets it.
func (d folder) clearBadSectors(numbers []uint64, aside string) error {
	for _, number := range numbers {
		im, err := d.readImage(number)
		if err == nil && im.unreadable {
			err = d.store(im, aside)
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // A file that will not even open is as good as missing.
			return err
		}
	}
	return nil
}

// cutOff leaves a segment with only its good frames, and moves the whole of it to aside.
// If there is no room for that, it does nothing, and the new seal will overwrite
// some of what follows those frames.
func (d folder) cutOff(s *segment, aside string) error {
	im, err := d.readImage(s.number)
	if err != nil || !d.space().Fits(s.end) || !slices.ContainsFunc(im.data[s.end:], func(b byte) bool { return b != 0 }) {
		return err
	}
	if _, err := d.FS.Stat(filepath.Join(aside, filepath.Base(d.path(s.number)))); err == nil {
		aside = "" // The original is there already, with its bad sector.
	}
	return d.replace(s.number, im.data[:s.end], aside)
}

// salvage seals the segments that can be kept, and returns a head for them.
func (d folder) salvage(numbers []uint64, aside string) (head, error) {
	if err := d.clearBadSectors(numbers, aside); err != nil {
		return head{}, err
	}
	wanted, err := d.wanted(numbers)
	if err != nil {
		return head{}, err
	}
	var s salvaged
	for _, want := range wanted {
		if want.scarred && s.passScarred(d, want) {
			continue
		}
		p, err := d.replay(want.number, want.end)
		if errors.Is(err, ErrDamaged) || err == nil && p.salt != want.salt {
			break
		} else if err != nil {
			return head{}, err
		}
		cut := p.segment.end < want.end
		if cut {
			if err := d.cutOff(p.segment, aside); err != nil {
				return head{}, err
			}
		}
		if err := s.keep(d, p); err != nil {
			return head{}, err
		}
		if cut {
			break
		}
	}
	return s.head(d), nil
}

// wanted lists the segments of the log, according to the newest head that is good.
func (d folder) wanted(numbers []uint64) ([]*segment, error) {
	for _, number := range slices.Backward(numbers) {
		if p, err := d.replay(number, maxSegmentBytes); err == nil {
			return append(p.older, &segment{number: number, salt: p.salt, end: maxSegmentBytes}), nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, nil
}

// salvaged is a run of segments that have been checked in full.
type salvaged struct {
	segments []*segment
	runs     []run
	last     *replayed

	// Scarred segments after last. They cannot be replayed, so they are kept only if
	// a later segment is, whose head says what they left.
	scarred     []*segment
	scarredRuns []run
}

// passScarred goes by the seal of a segment whose frames were known to be bad. Otherwise
// an old scar would cost all that has been written since. It reports false if it cannot.
func (s *salvaged) passScarred(d folder, seg *segment) bool {
	return d.read(seg.number, func(f files.File) error {
		sum, _, err := readSeal(f, seg)
		if err = errors.Join(err, verifySeal(f, seg)); err == nil {
			s.scarred, s.scarredRuns = append(s.scarred, seg), append(s.scarredRuns, sum.runs...)
		}
		return err
	}) == nil
}

func (s *salvaged) keep(d folder, p *replayed) error {
	if err := d.settle(p); err != nil {
		return err
	}
	runs := p.replicas.runsIn(p.segment)
	if err := d.seal(p.segment, runs); err != nil {
		return err
	}
	s.segments, s.runs = append(s.segments, s.scarred...), append(s.runs, s.scarredRuns...)
	s.scarred, s.scarredRuns = nil, nil
	for _, r := range runs {
		r.slots = nil
		s.runs = append(s.runs, r)
	}
	s.segments, s.last = append(s.segments, p.segment), p
	return nil
}

// head describes the log as it was at the end of the last segment kept. At that
// time it may have needed segments that have since been removed. Those may have
// replaced entries in the ones before them, so the ones before are of no use.
// A replica that then lacks entries goes back to having no writes at all.
func (s *salvaged) head(d folder) head {
	if s.last == nil {
		return d.newHead(0, nil, nil)
	}
	var gone uint64
	for _, needed := range s.last.older {
		if !names(s.segments, needed.number) {
			gone = needed.number
		}
	}
	s.last.assemble(slices.DeleteFunc(s.runs, func(r run) bool { return r.segment.number < gone }))
	for id, r := range s.last.replicas {
		if !r.whole() {
			r.dropAfter(0)
			delete(s.last.replicas, id)
		}
	}
	return d.newHead(s.last.mark, slices.DeleteFunc(s.segments, func(s *segment) bool { return s.spans == 0 }), s.last.replicas)
}
