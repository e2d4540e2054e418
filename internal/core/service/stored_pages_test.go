package service

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// sparseMarket is a market with each record in an entry of its own, and the store that those are read from.
type sparseMarket struct {
	*callsRig
	requests int
}

func newSparseMarket(t *testing.T, bets int) *sparseMarket {
	m := &sparseMarket{callsRig: newCallsRig(t)}
	m.stored = m
	for i := range bets {
		m.ask(bet(fmt.Sprint(i)))
		for ; len(m.effects.Reads) > 0; m.effects.Reads = m.effects.Reads[1:] { // The index is unsure of a few new keys.
			m.effects.Reads[0].Run()
			m.effects.Reads[0].Then()
		}
		m.release()
	}
	m.answers()
	return m
}

func (m *sparseMarket) Read(entry uint64) (topology.Epoch, []byte, error) {
	m.requests++
	return m.callsRig.Read(entry)
}

// readPage returns once the replica has no more to ask of the store.
func (m *sparseMarket) readPage(limit uint32, perRequest time.Duration) {
	page := schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: limit, Local: true}
	m.lookUpBy(replica.ReadStoredPage, &queued{Call: call.Call{Request: page}, since: m.now})
	for m.flush(); len(m.effects.Reads) > 0; m.flush() {
		read, before := m.effects.Reads[0], m.requests
		m.effects.Reads = m.effects.Reads[1:]
		read.Run()
		m.pass(time.Duration(m.requests-before) * perRequest)
		read.Then()
	}
}

func TestAPageThatWasRefusedStopsReadingTheStore(t *testing.T) {
	const perRequest = 20 * time.Millisecond
	m := newSparseMarket(t, 1000)
	m.readPage(1000, perRequest)
	m.want(m.answers(), "[unavailable]")
	if spent := time.Duration(m.requests) * perRequest; spent > MaxWait+time.Second || !m.lookupsIdle() {
		t.Errorf("it kept its place for %v, and has given it up: %v", spent, m.lookupsIdle())
	}
}

func TestARetryThatWaitsForAStoreIsSetAside(t *testing.T) {
	m := newSparseMarket(t, 1)
	retry := func() {
		q := new(queued)
		q.read(SlabOf(&call.Call{Request: bet("0")}).At(0), m.now)
		m.lookUpBy(replica.ReadStoredKey, q)
	}
	retry()
	m.flush()
	finishReads(&m.effects)
	notice, answer := m.effects.Replies[0], m.effects.Replies[1]
	if notice.Answer.Subcode != call.SetAside || !answer.Aside || answer.Answer.Code != call.OK {
		t.Errorf("it was told %+v, and then %+v", notice, answer)
	}

	for range lookupBounds[replica.ReadStoredKey].waiting {
		retry()
	}
	m.now = m.now.Add(time.Second)
	retry()
	if last := m.effects.Replies[len(m.effects.Replies)-1]; last.Answer.Code != call.Overloaded || last.Answer.RetryAfter != time.Second {
		t.Errorf("behind a queue that has stood for a second, one was told %+v", last.Answer)
	}
}

func TestAReplicaWithNoLedgerIgnoresANotice(t *testing.T) {
	r := newReplicaRig(t, witness)
	r.service.Receive(north, refusalOf(asideNotice, bet("a").Key))
	r.want("replies", len(r.effects.Replies), 0)
}

func TestAPageFromAStoreIsWholeAfterItsPauses(t *testing.T) {
	const limit = 208
	m := newSparseMarket(t, 300)
	m.readPage(limit, time.Millisecond)
	for i, r := range m.effects.Replies[0].Answer.Reading.Records {
		m.want(r.Position, fmt.Sprint(i+1))
	}
	m.want(m.answers(), fmt.Sprintf("[page-of-%d]", limit))
	m.want(m.requests, fmt.Sprint(limit))
}
