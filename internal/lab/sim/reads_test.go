package sim

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// pageCounter is a caller that counts the records shown to it in each step.
type pageCounter struct {
	*cluster
	pages   int
	records map[int]int
}

func (p *pageCounter) Answer(_ uint64, a *call.Answer) {
	if a.Code == call.OK {
		p.pages++
		step := int(p.agenda.count) - len(p.agenda.items)
		p.records[step] += len(a.Reading.Records)
	}
}

// A crowd of owner reads waits for one round. If a single Flush then served them
// all, any client could keep an owner from renewing its lease.
func TestOwnerReadsAreServedALittleAtATime(t *testing.T) {
	const reads, page = 1000, 20
	s := &story{T: t}
	s.play("cluster 2+2+1\nbets 20 at north-1")

	owner, caller := s.nodes("north-1")[0], &pageCounter{cluster: s.c, records: map[int]int{}}
	read := call.Call{Request: storyRequest("read", "owner"), Ticket: call.Ticket{Caller: caller}}
	read.Request.Limit = page
	owner.process.host.Submit(slices.Repeat([]call.Call{read}, reads))
	s.wait(func() bool { return caller.pages == reads })
	for _, records := range caller.records {
		if records > schema.MaxPage+page {
			t.Fatalf("one step read %d records", records)
		}
	}
}
