package credit

import (
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

const (
	ms          = time.Millisecond
	modelShards = 8
	inTime      = 400 * ms
)

// model is a node as its pool sees it: one queue, a server of some capacity, and then a path.
type model struct {
	*Pool
	now        time.Duration
	capacity   int           // Writes a second.
	path       time.Duration // The true one. The pool knows only what SetPath says.
	bunch      time.Duration // If set, answers come only this often, as from a slow disk.
	turnsEvery int           // If set, tokens take turns at one write in so many, as at an owner. The rest go in order of arrival, as all do at a disk.

	queue, onPath, onDisk fifo.Queue[write]
	second                fifo.Queue[write] // Token 1's, if they take turns.
	stuck                 []write           // They wait for a silent shard.
	served                int
	serial                uint16
}

type write struct {
	loan       Loan
	from       *sender
	sent, ends time.Duration
}

type sender struct {
	rate         int
	token        uint16
	hot          bool // All its writes are for one market.
	resolve      bool
	cold         bool // Its writes are retries of old keys, each of which takes the disk a second.
	retry        bool // Its writes are retries of recent keys, which are answered at once.
	keepsToGrant bool // As the SDK does. What it holds back counts as refused.

	offered, refused, timely int
	longest                  time.Duration
}

func newModel(capacity int, path time.Duration) *model {
	m := &model{Pool: NewPool(modelShards), capacity: capacity, path: path}
	m.SetPath(path)
	return m
}

// run lets the senders offer their writes for a while, and returns the first.
func (m *model) run(length time.Duration, senders ...*sender) *sender {
	for range length / ms {
		m.now += ms
		m.Tick(m.now)
		for _, s := range senders { // So the first always gets the first pick.
			for range m.inThisMillisecond(s.rate) {
				m.offer(s)
			}
		}
		m.serve()
	}
	return senders[0]
}

func (m *model) inThisMillisecond(rate int) int {
	tick := int(m.now / ms)
	return rate*tick/1000 - rate*(tick-1)/1000
}

func (m *model) offer(s *sender) {
	flow := admission.Flow{Resolve: s.resolve}
	if !s.hot {
		m.serial += 40503
		flow.Market, flow.Shard = m.serial, m.serial%modelShards
	}
	s.offered++
	if st := m.Statement(s.token); s.keepsToGrant && st.Held >= st.Allowance {
		s.refused++
		return
	}
	switch loan, ok := m.Lend(s.token, flow); {
	case !ok:
		if s.refused++; !m.Silent(flow) {
			m.TurnAway(s.token)
		}
	case m.Silent(flow):
		m.stuck = append(m.stuck, write{loan: loan, from: s, sent: m.now})
	case s.retry:
		m.Repay(loan, true)
	case s.cold:
		m.onDisk.Push(write{loan: loan, ends: m.now + time.Second})
	case m.turnsEvery > 0 && s.token == 1:
		m.second.Push(write{loan: loan, from: s, sent: m.now})
	default:
		m.queue.Push(write{loan: loan, from: s, sent: m.now})
	}
}

func (m *model) nextQueue() *fifo.Queue[write] {
	m.served++
	second := m.queue.Len() == 0
	switch {
	case second || m.second.Len() == 0:
	case m.served%m.turnsEvery == 0:
		second = m.served/m.turnsEvery%2 == 0
	default:
		second = m.second.At(0).sent < m.queue.At(0).sent
	}
	if second {
		return &m.second
	}
	return &m.queue
}

func (m *model) serve() {
	for m.onDisk.Len() > 0 && m.onDisk.At(0).ends <= m.now {
		m.Repay(m.onDisk.Pop().loan, false)
	}
	for range min(m.inThisMillisecond(m.capacity), m.queue.Len()+m.second.Len()) {
		w := m.nextQueue().Pop()
		w.ends = m.now + m.path - m.bunch
		m.onPath.Push(w)
	}
	if m.bunch != 0 && m.now%m.bunch != 0 {
		return
	}
	for m.onPath.Len() > 0 && m.onPath.At(0).ends <= m.now {
		w := m.onPath.Pop()
		m.Repay(w.loan, true)
		w.from.longest = max(w.from.longest, m.now-w.sent)
		if m.now-w.sent <= inTime {
			w.from.timely++
		}
	}
}
