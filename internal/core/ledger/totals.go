package ledger

// totals is the accounts' totals on one live, capped market, as applied. Every replica keeps it up to date
// from the records, which state them. So neither an owner nor its successor reads the disk for a bet.
//
// It is only a cache of those tallies. It starts empty after a restart, and when it has outgrown its room.
// An account that has bet before then costs one search.
//
// It holds no pointer for each account, so the garbage collector does not look inside.
type totals struct {
	byHash map[uint64]accountTotal
	names  [][]byte // Chunks of accounts, each after its length.
	bytes  int64    // What it has taken from the room.
	// whole is set while it has every account that the market has had, so that any other has nothing.
	whole bool
}

type accountTotal struct {
	total         int64
	chunk, offset uint32 // Of the account in names. A hash alone is never trusted.
}

const (
	nameChunk = 64 << 10
	// bytesPerTotal is a slot of 25 bytes in a map that has just grown, and so is 7/16 full.
	bytesPerTotal = 58
	// bytesPerTable is an empty map and its first eight slots.
	bytesPerTable = 320
)

func (ts *totals) name(t accountTotal) []byte {
	at := ts.names[t.chunk][t.offset:]
	return at[1:][:at[0]]
}

func (ts *totals) find(hash uint64, account string) (total int64, known bool) {
	if t, ok := ts.byHash[hash]; ok && string(ts.name(t)) == account {
		return t.total, true
	}
	return 0, ts.whole
}

// set keeps a total if it can. A table may be as large as the room that it leaves, so a market
// that is flooded with new accounts takes half at most, and makes no other forget anything.
func (ts *totals) set(hash uint64, account string, total int64, room Room) {
	t, taken := ts.byHash[hash]
	switch {
	case !taken:
		t = ts.addName(account, room)
	case string(ts.name(t)) != account:
		ts.whole = false // The second account with a hash is left out.
		return
	}
	t.total = total
	ts.byHash[hash] = t
	if !taken && ts.bytes > room.Load() {
		ts.drop(room)
	}
}

func (ts *totals) addName(account string, room Room) accountTotal {
	cost := bytesPerTotal + 1 + int64(len(account))
	if ts.byHash == nil {
		ts.byHash, ts.names = map[uint64]accountTotal{}, make([][]byte, 1)
		cost += bytesPerTable
	}
	ts.bytes += cost
	room.Add(-cost)

	last := len(ts.names) - 1
	if len(ts.names[last])+1+len(account) > nameChunk {
		ts.names, last = append(ts.names, make([]byte, 0, nameChunk)), last+1
	}
	t := accountTotal{chunk: uint32(last), offset: uint32(len(ts.names[last]))}
	ts.names[last] = append(append(ts.names[last], byte(len(account))), account...)
	return t
}

func (ts *totals) drop(room Room) {
	room.Add(ts.bytes)
	*ts = totals{}
}
