// Package registrytest gives a fake node a registry.
package registrytest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Memory keeps a registry by the real rules, on no disk. Its zero value is that
// of a cluster that nobody has changed.
type Memory struct {
	Shape      registry.Shape
	Behind     atomic.Bool // While it is set, the registry is not current and cannot be changed.
	OutOfTouch atomic.Bool // While it is set, the lease on the tokens has run out.
	Frozen     atomic.Bool // While it is set, that lease seems to hold, but cannot be renewed.
	Isolated   atomic.Bool // While it is set, the node is cut off.
	// Renew, if set, stands for the round trip that renews the lease.
	Renew atomic.Pointer[func()]
	// Confirm, if set, stands for the owner read that confirms the registry.
	Confirm atomic.Pointer[func() error]

	mu      sync.Mutex
	entries []registry.Entry
	newest  atomic.Pointer[registry.Registry]
}

var unchanged = new(registry.Registry)

// Registry is as on a node.
func (m *Memory) Registry() (r *registry.Registry, current bool) {
	return cmp.Or(m.newest.Load(), unchanged), !m.Behind.Load()
}

// Begin replaces the registry with a generation's first.
func (m *Memory) Begin(plan *generation.Plan) { m.newest.Store(plan.Registry) }

// LeasedRegistry is as on a node.
func (m *Memory) LeasedRegistry() (r *registry.Registry, leased bool) {
	r, _ = m.Registry()
	return r, !m.OutOfTouch.Load()
}

// RenewTokens is as on a node.
func (m *Memory) RenewTokens(context.Context) error {
	if renew := m.Renew.Load(); renew != nil {
		(*renew)()
	}
	if m.Frozen.Load() {
		return context.DeadlineExceeded
	}
	return nil
}

// CutOff is as on a node.
func (m *Memory) CutOff(context.Context) bool { return m.Isolated.Load() }

// AwaitRevocations is as on a node.
func (m *Memory) AwaitRevocations(context.Context) error {
	if m.OutOfTouch.Load() {
		return context.DeadlineExceeded
	}
	return nil
}

// ConfirmRegistry is as on a node.
func (m *Memory) ConfirmRegistry(context.Context) error {
	if confirm := m.Confirm.Load(); confirm != nil {
		return (*confirm)()
	}
	return nil
}

// Amend is as on a node.
func (m *Memory) Amend(_ context.Context, c registry.Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, current := m.Registry()
	if !current {
		return context.DeadlineExceeded
	}
	if err := r.Check(c, m.Shape); err != nil {
		return err
	}
	e := registry.Entry{Stamp: registry.Stamp{Position: r.Position + 1}, At: schema.Micros(time.Now().UnixMicro()), Changes: []registry.Change{c}}
	m.entries = append(m.entries, e)
	m.newest.Store(r.After(e))
	return nil
}

// History is as on a node.
func (m *Memory) History(_ context.Context, after uint64, limit int) ([]registry.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rest := m.entries[min(after, uint64(len(m.entries))):]
	return slices.Clone(rest[:min(limit, len(rest))]), nil
}

// Obey has no store, and refuses every other step, so that a backend which embeds Memory need not.
func (m *Memory) Obey(_ context.Context, step generation.Request) (generation.Reply, error) {
	if step.Store != 0 {
		return generation.Reply{Store: generation.StoreNotConfigured}, nil
	}
	return generation.Reply{}, errors.New("this node is only a registry")
}
