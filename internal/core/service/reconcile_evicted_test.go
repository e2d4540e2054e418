package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// evictedLog has left all of its entries up to one to a store.
type evictedLog struct {
	stored  shardlog.Log
	through uint64
}

func (l evictedLog) WithStores() shardlog.Log { return l.stored }

func (l evictedLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if lo <= l.through {
		return nil, shardlog.ErrArchived
	}
	return l.stored.Entries(lo, hi, maxBytes)
}

func TestReconcilingReadsHalvesThatHaveBeenEvicted(t *testing.T) {
	for seed := range uint64(10) {
		r := newLossesRig(t, seed)
		for range 70 {
			r.send(r.anyRequest())
			r.step()
		}
		r.lose([2]int{0, 30})
		for _, o := range r.owners {
			o.disk.Log = evictedLog{o, o.cfg.Start.End.Index}
		}
		r.comeToRest()
		r.audit()
	}
}
