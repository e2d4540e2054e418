package line

const (
	// A market is busy if it has more than about a fifth of a token's writes to a shard.
	busyMarkets = 4
	// It must be ahead of the others by leastLead writes, so that chance gives no market a queue.
	// Once it is quiet, mostLead writes to other markets take its queue away.
	leastLead, mostLead = 32, 1024
)

// markets finds the busy ones in fixed space, by Misra and Gries's count of frequent items.
type markets [busyMarkets]struct {
	hash uint64
	lead int
}

// note takes the hash of a write's market, and returns that market's number from 1 if it is busy, and otherwise zero.
// It calls moved for any market that has become busy, or ceased to be.
func (m *markets) note(hash uint64, moved func(hash uint64)) uint8 {
	free := -1
	for i := range m {
		switch known := &m[i]; {
		case known.lead == 0:
			free = i
		case known.hash == hash:
			if known.lead = min(known.lead+1, mostLead); known.lead < leastLead {
				return 0
			} else if known.lead == leastLead {
				moved(hash)
			}
			return uint8(i + 1)
		}
	}
	if free >= 0 {
		m[free].hash, m[free].lead = hash, 1
		return 0
	}
	for i := range m {
		if m[i].lead--; m[i].lead == leastLead-1 {
			moved(m[i].hash)
		}
	}
	return 0
}
