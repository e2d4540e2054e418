package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Audit holds an index that may have lost links and rows against some entries of its log. It is for a log that cannot be replayed.
type Audit struct {
	hasher   hasher
	index    IndexReader
	resident map[string]*market
}

// NewAudit takes the states of all the index's checkpoints. The index must not change while the audit is in use.
func NewAudit(index IndexReader, salt, ignoredHashBits uint64, states [][]byte) (*Audit, error) {
	a := &Audit{hasher{salt, ignoredHashBits}, index, map[string]*market{}}
	markets, _, err := readStates(0, states)
	for i := range markets {
		a.resident[markets[i].id] = &markets[i].market
	}
	return a, err
}

// Check returns ErrBadIndex if a search would miss one of an entry's records.
func (a *Audit) Check(entry uint64, epoch topology.Epoch, batch []byte) (failure error) {
	rec := new(stored)
	err := scanBatch(entry, epoch, batch, nil, rec, func() bool {
		if rec.settles == 0 {
			failure = a.checkRecord(entry, rec)
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

func (a *Audit) checkRecord(entry uint64, rec *stored) error {
	j := job{index: a.index, hash: a.hasher.hashMarket(rec.Book()), id: rec.Book(), account: rec.OnStatement(), thinPart: thinPart{horizon: a.index.Horizon()}}
	if spans, err := a.bookSpans(&j, entry); err != nil {
		return err
	} else if !spans {
		return fmt.Errorf("%w: it lacks the row of market %s for entry %d", ErrBadIndex, j.id, entry)
	}
	inVolumes, err := j.unlinked(Span{entry, entry})
	if err != nil || len(inVolumes) > 0 && rec.Tagged != KindCashier {
		return err
	}
	for _, tag := range a.tagsOf(j.hash, rec) {
		linked := false
		if err := a.index.Links(tag, Span{entry, entry}, func(Link) bool { linked = true; return false }); err != nil {
			return err
		} else if !linked {
			return fmt.Errorf("%w: it lacks a link to entry %d", ErrBadIndex, entry)
		}
	}
	return nil
}

// bookSpans reports whether an entry is among those in which a search would look for the book's keys.
func (a *Audit) bookSpans(j *job, entry uint64) (bool, error) {
	if j.account {
		return true, nil
	} else if m := a.resident[j.id]; m != nil {
		return m.first <= entry || m.doubtful, nil
	} else if err := j.loadRows(); err != nil {
		return false, err
	}
	pointers, err := j.droppedRows()
	return Span{j.stored.first, j.stored.entry}.Contains(entry) || slices.ContainsFunc(pointers, func(p pointer) bool { return p.Contains(entry) }), err
}

// tagsOf returns the tag of a record's key, and of each tally that the record states.
func (a *Audit) tagsOf(book uint64, rec *stored) []Tag {
	tags := []Tag{a.hasher.tagOf(&rec.Key)}
	if rec.OnStatement() || rec.Outcome != Accepted {
		return tags
	}
	if rec.Tagged == KindRelease && rec.statesRemainder() {
		tags = append(tags, a.hasher.tag(book, a.hasher.hashTally(new(remainderOf(&rec.Key, rec.BetRequestID)))))
	}
	if m, total := a.resident[rec.Market], totalOf(&rec.Key); m != nil && m.totalIsChangedBy(rec) && total.in(rec).stated {
		tags = append(tags, a.hasher.tag(book, a.hasher.hashTally(&total)))
	}
	return tags
}
