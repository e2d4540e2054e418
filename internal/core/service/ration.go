package service

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// ration bounds the changes of status that an owner takes from when the disks fill until they have
// room again. A token can send any number, and they would spend the reserve that is kept for suspensions.
type ration struct {
	renewals map[string]int // By market: suspensions of one that was suspended already.
	others   int
}

const (
	// maxRenewals lets each market's suspension be renewed, which stops a reopen that is on its way.
	maxRenewals = 2
	// maxOtherChanges is for reopens, resumes, further renewals, and changes that will be rejected.
	maxOtherChanges = 1024
)

// take reports whether a change of status may be decided. One that stops a market always may:
// a market has only two of those, and one more for each reopen.
func (r *ration) take(req *schema.Request, draft *ledger.Draft) bool {
	from, accepted := draft.Preview(req)
	switch {
	case accepted && req.Status > from:
	case accepted && req.Status == schema.Suspended && r.renewals[req.Market] < maxRenewals:
		if r.renewals == nil {
			r.renewals = map[string]int{}
		}
		r.renewals[strings.Clone(req.Market)]++
	default:
		return r.takeOther()
	}
	return true
}

func (r *ration) takeOther() bool {
	if r.others == maxOtherChanges {
		return false
	}
	r.others++
	return true
}

// pace keeps a burst within what the disks can spare, since an owner hears of the room that is left only
// after fullnessDelay. It is slow only if a disk that the shard needs is small.
type pace struct {
	most  int64 // In each fullnessDelay. Zero is no limit.
	taken int64
	since lease.Instant
}

// share takes half of a shard's part, since a burst may span two periods. It rounds up.
func (p *pace) share(spare int64, shards int) {
	parts := 2 * int64(shards)
	p.most = (spare + parts - 1) / parts
}

func (p *pace) take(now lease.Instant) bool {
	if now.Since(p.since) >= fullnessDelay {
		p.taken = 0
		p.since = now
	}
	if p.most > 0 && p.taken >= p.most {
		return false
	}
	p.taken++
	return true
}
