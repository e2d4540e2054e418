package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// image is one replica's storage at one moment. It is a value: a write makes a new
// image, and leaves the old one whole.
type image struct {
	state   []byte
	base    shardlog.Point
	entries []shardlog.Entry
}

func (im image) last() uint64 { return im.base.Index + uint64(len(im.entries)) }

// point returns the point at an index, or zero if the image has no such entry.
func (im image) point(index uint64) shardlog.Point {
	if index <= im.base.Index || index > im.last() {
		return shardlog.Point{}
	}
	return im.entries[index-im.base.Index-1].Point
}

// before returns the point before an index, which may be the base.
func (im image) before(index uint64) shardlog.Point {
	if index == im.base.Index+1 {
		return im.base
	}
	return im.point(index - 1)
}

func (im image) end() shardlog.Point { return im.before(im.last() + 1) }

// holds counts what the witness has forgotten as held. That it may forget is checked when it does.
func (im image) holds(p shardlog.Point) bool {
	return p.Index <= im.base.Index || im.point(p.Index) == p
}

func (im image) with(w *shardlog.Write) (image, error) {
	switch {
	case w.Reset:
		im.base, im.entries = w.Base, nil
	case w.Base == shardlog.Point{} || w.Base == im.base:
	case im.point(w.Base.Index) != w.Base:
		return im, fmt.Errorf("it forgets up to %v, which the log does not hold", w.Base)
	default:
		im.base, im.entries = w.Base, im.entries[w.Base.Index-im.base.Index:]
	}
	if len(w.Entries) > 0 {
		first := w.Entries[0].Index
		if first <= im.base.Index || first > im.last()+1 {
			return im, fmt.Errorf("it puts entry %d in a log that runs from %d to %d", first, im.base.Index, im.last())
		}
		if first <= im.last() {
			im.entries = slices.Clip(im.entries[:first-im.base.Index-1])
		}
		im.entries = append(im.entries, w.Entries...)
	}
	if w.State != nil {
		im.state = w.State
	}
	return im, nil
}
