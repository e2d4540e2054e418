package replica

import "github.com/kestrel-odds/homeward/internal/core/shardlog"

// state gathers what must be saved.
func (p *parts) state() shardlog.State {
	return shardlog.State{
		Epoch:              p.raft.epoch,
		Vote:               p.raft.votedFor,
		Committed:          p.log.place(p.raft.committed),
		InBoth:             p.release.inBoth,
		Members:            p.group.members,
		MembersAt:          p.group.membersAt,
		Grant:              p.raft.grant,
		VouchedIncarnation: p.trust.vouchedIncarnation,
		Floor:              p.trust.floor,
		BaseHash:           p.log.base.Hash,
	}
}
