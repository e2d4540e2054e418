package e2e

import (
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// request and reply are one operation on a market, as the model sees it.
type request struct {
	market, key string
	verb        verb
	stake       int64
	version     uint64 // Of a reopen.
}

type verb int

const (
	verbPlace verb = iota
	verbResolve
	verbSuspend
	verbReopen
	verbRead
)

type reply struct {
	position   uint64
	outcome    pb.Outcome // Of a write.
	escrow     int64      // Of a read, as is suspended.
	suspended  bool
	version    uint64 // Of a read, a suspension or a reopen.
	othersLeft bool   // An accepted reopen left the market suspended.
}

// market is what one machine that never fails would hold. It shares no code with the ledger.
type market struct {
	position    uint64
	escrow      int64
	suspensions []uint64 // Their versions, oldest first, or zero for those that were merged.
	version     uint64
	records     *decision
}

// decision is a market's records, newest first. The checker keeps every state that it has
// tried, so the states share their records. A copy for each took 5 GB when a history ran long.
type decision struct {
	key    string
	record reply
	before *decision
}

func (d *decision) find(key string) (reply, bool) {
	for ; d != nil; d = d.before {
		if d.key == key {
			return d.record, true
		}
	}
	return reply{}, false
}

func (d *decision) equal(other *decision) bool {
	for ; d != other; d, other = d.before, other.before {
		if d == nil || other == nil || d.key != other.key || d.record != other.record {
			return false
		}
	}
	return true
}

func (m market) step(r request) (market, reply) {
	if r.verb == verbRead {
		return m, reply{position: m.position, escrow: m.escrow, suspended: len(m.suspensions) > 0, version: m.version}
	}
	if record, ok := m.records.find(r.key); ok {
		return m, record
	}
	m.position++
	record := reply{position: m.position, outcome: pb.Outcome_OUTCOME_ACCEPTED}
	switch {
	case r.verb == verbResolve:
		record.outcome = pb.Outcome_OUTCOME_ABORTED
	case r.verb == verbReopen && r.version != m.version && !slices.Contains(m.suspensions, r.version):
		record.outcome, record.version = pb.Outcome_OUTCOME_REJECTED, m.version
	case r.verb != verbPlace:
		m.version++
		m.suspensions = m.suspensionsAfter(r)
		record.version, record.othersLeft = m.version, r.verb == verbReopen && len(m.suspensions) > 0
	case len(m.suspensions) > 0:
		record.outcome = pb.Outcome_OUTCOME_REJECTED
	default:
		m.escrow += r.stake
	}
	m.records = &decision{r.key, record, m.records}
	return m, record
}

// suspensionsAfter takes an accepted change. All come from one token, so the current version names the newest suspension.
func (m market) suspensionsAfter(r request) []uint64 {
	all := slices.Clone(m.suspensions)
	switch i := slices.Index(all, r.version); {
	case r.verb == verbSuspend && len(all) == 8:
		return slices.Concat([]uint64{0}, all[2:], []uint64{m.version})
	case r.verb == verbSuspend:
		return append(all, m.version)
	case i >= 0:
		return slices.Delete(all, i, i+1)
	}
	return all[:max(len(all)-1, 0)]
}

var marketModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byMarket := make(map[string][]porcupine.Operation)
		for _, op := range history {
			name := op.Input.(request).market
			byMarket[name] = append(byMarket[name], op)
		}
		for _, part := range byMarket {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return market{position: 1, version: 1} }, // Its creation is its first record.
	Step: func(state, input, output any) (bool, any) {
		next, want := state.(market).step(input.(request))
		return output == want, next
	},
	Equal: func(a, b any) bool {
		x, y := a.(market), b.(market)
		return x.escrow == y.escrow && slices.Equal(x.suspensions, y.suspensions) && x.version == y.version && x.records.equal(y.records)
	},
}

func TestModelCatchesPlantedFaults(t *testing.T) {
	var (
		bet     = request{key: "b", verb: verbPlace, stake: 10}
		other   = request{key: "c", verb: verbPlace, stake: 10}
		resolve = request{key: "b", verb: verbResolve}
		suspend = request{key: "s", verb: verbSuspend}
		reopen  = request{key: "r", verb: verbReopen, version: 1}
		changed = func(position, version uint64) reply {
			return reply{position: position, outcome: pb.Outcome_OUTCOME_ACCEPTED, version: version}
		}
		read     = request{verb: verbRead}
		accepted = func(position uint64) reply { return reply{position: position, outcome: pb.Outcome_OUTCOME_ACCEPTED} }
		aborted  = func(position uint64) reply { return reply{position: position, outcome: pb.Outcome_OUTCOME_ABORTED} }
	)
	for name, c := range map[string]struct {
		first, second request
		firstReply    reply
		right, wrong  reply
	}{
		"a bet is charged twice":        {bet, bet, accepted(2), accepted(2), accepted(3)},
		"a bet is lost":                 {bet, other, accepted(2), accepted(3), accepted(2)},
		"a placed bet is aborted":       {bet, resolve, accepted(2), accepted(2), aborted(3)},
		"an aborted bet gets in":        {resolve, bet, aborted(2), aborted(2), accepted(3)},
		"a bet gets past a suspension":  {suspend, bet, changed(2, 2), reply{position: 3, outcome: pb.Outcome_OUTCOME_REJECTED}, accepted(3)},
		"a stale reopen gets in":        {suspend, reopen, changed(2, 2), reply{position: 3, outcome: pb.Outcome_OUTCOME_REJECTED, version: 2}, changed(3, 3)},
		"an owner read misses a record": {bet, read, accepted(2), reply{position: 2, escrow: 10, version: 1}, reply{position: 1, version: 1}},
	} {
		for second, want := range map[reply]bool{c.right: true, c.wrong: false} {
			history := []porcupine.Operation{
				{Input: c.first, Output: c.firstReply, Call: 1, Return: 2},
				{Input: c.second, Output: second, Call: 3, Return: 4},
			}
			if got := porcupine.CheckOperations(marketModel, history); got != want {
				t.Errorf("%s: with reply %+v, linearizable is %v", name, second, got)
			}
		}
	}
}
