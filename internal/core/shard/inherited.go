package shard

import (
	"math"
	"slices"
)

// A recovery's grant also commits the records that it inherits, and their retries could be answered at once. But the disks
// that have just taken them do not yet say that the new era has a committed entry. After a power cut, rivalLedgers would
// take such a log for a recovery that was cut short, and those bets could be given up by chance.
//
// So nothing is released until a majority has taken an entry that was sent with such a commit, which each then stores.

// notYetProposed stands for an entry that must wait for the era's first commit.
const notYetProposed = math.MaxUint64

// entryToReleaseAfter returns the entry that a new leader must commit before it releases any, or zero.
func entryToReleaseAfter(f *followers) uint64 {
	era := f.raft.epoch.Era()
	if era.Plain() || f.cfg.atWitness() {
		return 0
	}
	inherited := f.log.last
	if i := slices.IndexFunc(f.log.epochs, func(first Point) bool { return first.Epoch.Era() == era }); i >= 0 {
		inherited = max(f.log.epochs[i].Index, 1) - 1
	}
	for index := inherited; index > max(f.release.released, f.log.base.Index); index-- {
		if !f.log.mayHaveRecords(index) {
			continue
		}
		if f.raft.eraTookEffect() {
			return f.log.last + 1
		}
		return notYetProposed
	}
	return 0
}

// eraTookEffect reports whether an entry of the present epoch's era is committed.
func (r *replicator) eraTookEffect() bool {
	return r.log.point(r.committed).Epoch.Era() == r.epoch.Era()
}

// proposeEntryToReleaseAfter does so once that would carry the era's commit.
func proposeEntryToReleaseAfter(f *followers) {
	if f.releaseAfter == notYetProposed && f.raft.eraTookEffect() {
		f.releaseAfter = f.proposeVouch(f.group.self)
	}
}
