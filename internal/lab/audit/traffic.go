package audit

import (
	"cmp"
	"hash/maphash"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// maxSorters bounds the goroutines that sort entries by market. Each has a map
// of every market, so more would cost memory and save little time.
const maxSorters = 8

// accountGroups is how many groups the funded accounts fall into, by hash. A map of millions
// of accounts would take more memory than their requests, so each group is sorted when its turn comes.
const accountGroups = 1024

var groupSeed = maphash.MakeSeed()

func groupOf(account string) int { return int(maphash.String(groupSeed, account) % accountGroups) }

// traffic is the histories of all machines, merged, and sorted by market and by funded account.
type traffic struct {
	start       time.Time       // Of the first history.
	offsets     []time.Duration // For each machine, when its history started.
	beforeStops []bool          // Likewise, History.BeforeStops.
	chunks      []chunk
	byMarket    map[string][]ref
	created     map[string]bool
	byAccount   [accountGroups][]ref // All that name a funded account.

	requests, unanswered int64
	inDoubt              []history.Key // Of the unanswered requests that a resolve can settle.
}

type chunk struct {
	history.Chunk
	machine int
}

// ref locates a packed entry.
type ref struct{ chunk, offset uint32 }

// request is an entry, with its times moved to the first history's clock.
type request struct {
	history.Entry
	machine int
}

func gather(histories []*history.History, created []string) *traffic {
	t := &traffic{start: histories[0].Start(), byMarket: map[string][]ref{}, created: map[string]bool{}}
	for _, id := range created {
		t.created[id], t.byMarket[id] = true, nil
	}
	for _, h := range histories {
		t.add(h)
	}
	return t
}

func (t *traffic) add(h *history.History) {
	first := len(t.chunks)
	for _, c := range h.Chunks() {
		t.chunks = append(t.chunks, chunk{c, len(t.offsets)})
	}
	t.offsets = append(t.offsets, h.Start().Sub(t.start))
	t.beforeStops = append(t.beforeStops, h.BeforeStops)

	shares := make([]traffic, min(runtime.GOMAXPROCS(0), maxSorters))
	var wg sync.WaitGroup
	for i := range shares {
		wg.Go(func() {
			share := traffic{byMarket: map[string][]ref{}}
			for n := first + i; n < len(t.chunks); n += len(shares) {
				share.sort(t.chunks[n].Chunk, uint32(n))
			}
			shares[i] = share
		})
	}
	wg.Wait()
	for _, share := range shares {
		for id, refs := range share.byMarket {
			t.byMarket[id] = append(t.byMarket[id], refs...)
		}
		for group, refs := range share.byAccount {
			t.byAccount[group] = append(t.byAccount[group], refs...)
		}
		t.requests += share.requests
		t.unanswered += share.unanswered
		t.inDoubt = append(t.inDoubt, share.inDoubt...)
	}
}

func (t *traffic) sort(c history.Chunk, number uint32) {
	for offset, e := range c.All() {
		if e.Withheld() {
			continue // It is not in doubt. A record under its key would be one that nobody asked for.
		}
		at := ref{number, uint32(offset)}
		if !e.Book().Statement {
			t.byMarket[e.Market] = append(t.byMarket[e.Market], at)
		}
		if history.Funded(e.Account) {
			group := &t.byAccount[groupOf(e.Account)]
			*group = append(*group, at)
		}
		if e.Echo {
			continue
		}
		t.requests++
		if e.Result == history.Unanswered {
			t.unanswered++
			if !e.IsChange() && !e.Op.Reads() {
				t.inDoubt = append(t.inDoubt, e.Key)
			}
		}
	}
}

// busiestFirst lists the markets so that a hot one, which takes longest to
// check, does not start last. Nothing can be recorded under a malformed id.
func (t *traffic) busiestFirst() []string {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(t.byMarket)), func(id string) bool { return !marketID.MatchString(id) })
	slices.SortFunc(ids, func(a, b string) int { return cmp.Compare(len(t.byMarket[b]), len(t.byMarket[a])) })
	return ids
}

// at yields the requests that are at some places. The request is reused.
func (t *traffic) at(refs []ref) iter.Seq[*request] {
	return func(yield func(*request) bool) {
		var r request
		for _, at := range refs {
			c := &t.chunks[at.chunk]
			c.Read(int(at.offset), &r.Entry)
			r.machine = c.machine
			r.Sent += t.offsets[c.machine]
			r.Answered += t.offsets[c.machine]
			if !yield(&r) {
				return
			}
		}
	}
}
