package ledger

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Ledger is one replica's applied state. After any of its methods returns an
// error other than ErrMending, it must not be used again.
type Ledger struct {
	state
	index   Index
	batches Batches
	applied uint64
	draft   *Draft // Only on an owner.
	drafts  uint64 // How many have been begun.
	unsaved unsaved

	// Scratch space, which keeps the hot path from allocating.
	group  group
	record stored
	key    []byte
	links  []Link
}

// unsaved is what has happened since the last checkpoint.
type unsaved struct {
	after    uint64 // The checkpoint's entry.
	books    []uint64
	holdings []byte // Encoded as they change: to look them up again would cost more.
	work     int
}

// Work is counted in records. An entry counts for more because a replay must
// read it. So does a changed market, because saving those is the one part of a
// checkpoint that holds up the ledger's goroutine.
const (
	entryWork  = 8
	changeWork = 8
)

// Load returns the ledger as of the index's last checkpoint. The caller then
// applies its log from Applied()+1.
func Load(index Index, batches Batches) (*Ledger, error) {
	restored, err := index.Restore()
	if err != nil {
		return nil, err
	}
	s, err := restoreState(restored.Seed, restored.States)
	if err != nil {
		return nil, err
	}
	return &Ledger{
		state: s, index: index, batches: batches,
		applied: restored.Applied, unsaved: unsaved{after: restored.Applied},
	}, nil
}

// Applied returns the last entry applied.
func (l *Ledger) Applied() uint64 { return l.applied }

// Visitor is shown a group of records that have just been applied, and the Hash
// of each one's key. It must not keep what it is given, nor call any method of the
// ledger but Hash. The strings alias the batch.
type Visitor func(records []*Record, hashes []uint64)

// Apply takes in the entry after the last. The batch is empty if the entry has
// no records. Unless visit is nil, it is shown them all, in order.
func (l *Ledger) Apply(entry uint64, epoch topology.Epoch, batch []byte, visit Visitor) error {
	if entry != l.applied+1 {
		return fmt.Errorf("cannot apply entry %d after entry %d", entry, l.applied)
	}
	if err := l.applyBatch(entry, epoch, batch, visit); err != nil {
		return fmt.Errorf("applying entry %d: %w", entry, err)
	}
	l.applied = entry
	if l.unsaved.work += entryWork; l.index.Due(l.unsaved.work) {
		return l.checkpoint()
	}
	return nil
}

func (l *Ledger) applyBatch(entry uint64, epoch topology.Epoch, batch []byte, visit Visitor) error {
	br, err := readBatch(epoch, batch)
	if err != nil {
		return err
	}
	for g := &l.group; ; {
		n, err := l.readGroup(&br)
		if n == 0 || err != nil {
			return err
		}
		for i, rec := range g.records[:n] {
			if err := l.applyRecord(entry, i); err != nil {
				return fmt.Errorf("market %s, position %d: %w", rec.Market, rec.Position, err)
			}
		}
		if visit != nil {
			visit(g.records[:n], g.keyHashes[:n])
		}
	}
}

// applyRecord applies the i'th record of the group.
func (l *Ledger) applyRecord(entry uint64, i int) error {
	rec := &l.group.stored[i]
	n := l.openBook(l.group.marketHashes[i], rec.Market)
	b := l.books.At(n)
	m := &b.applied
	if err := m.admit(rec); err != nil {
		return err
	}
	if m.entry <= l.unsaved.after {
		l.unsaved.books = append(l.unsaved.books, n)
		l.unsaved.work += changeWork
	}
	l.unsaved.work++

	link := Link{Entry: entry, Previous: m.entry}
	l.index.Add(l.group.keyHashes[i], link)
	if rec.Position%anchorEvery == 0 {
		l.index.Add(l.hashAnchor(rec.Market, rec.Position), link)
	}

	m.add(&rec.Record)
	m.entry = entry
	l.releaseIfClosed(b)
	if m.capped() && rec.Liability != 0 {
		l.hold(b, &rec.Record)
	}
	if l.draft != nil {
		return l.draft.retire(l.group.keys[i], m, &rec.Record)
	}
	return nil
}

// admit checks that rec can be the market's next record. It does not judge the
// decision again. It catches a log with a piece missing or repeated, and a
// checkpoint that belongs to another log.
func (m *market) admit(rec *stored) error {
	switch {
	case rec.Position != m.position+1:
		return fmt.Errorf("the record before it has position %d", m.position)
	case rec.Outcome != Accepted:
		return nil
	case rec.isChange():
		if rec.Version != m.version+1 || m.status == Closed || rec.isCreation() != (m.status == 0) {
			return fmt.Errorf("a change to version %d cannot follow version %d with status %d", rec.Version, m.version, m.status)
		}
	case m.status != Open:
		return errors.New("a bet was accepted while the market was not open")
	case m.escrow+rec.Liability < 0 || checkDigit(m.escrow+rec.Liability) != rec.balance:
		return fmt.Errorf("escrow %d plus liability %d is not the balance that the owner recorded", m.escrow, rec.Liability)
	}
	return nil
}

// hold adds an accepted bet to its account's liability. That cannot overflow,
// being a part of the escrow.
func (l *Ledger) hold(b *book, rec *Record) {
	accounts, account := l.accountsOf(b), accountOf(rec.Account)
	accounts[account] += rec.Liability
	l.unsaved.holdings = appendHolding(l.unsaved.holdings, b, &account, accounts[account])
	l.unsaved.work++
}

func (l *Ledger) checkpoint() error {
	changes := append(l.encodeBooks(l.unsaved.books), l.unsaved.holdings...)
	l.unsaved = unsaved{after: l.applied, books: l.unsaved.books[:0], holdings: l.unsaved.holdings[:0]}
	return l.index.Checkpoint(l.applied, changes)
}
