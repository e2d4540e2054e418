package service

import (
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
)

// listener is the service's side of replica.Listener.
type listener struct{ sv *Service }

func (l listener) SetTime(now replica.Time) {
	l.sv.now = now
	l.sv.calls.setTime(now.Mono)
}

func (l listener) OnElected(t *replica.Tenure) { l.sv.tenure = t }
func (l listener) OnStepDown()                 { l.sv.end() }
func (l listener) OnNewOwner()                 { l.sv.calls.onNewOwner() }
func (l listener) Idle() bool                  { return l.sv.calls.idle() }

func (l listener) SetLedger(books *ledger.Ledger) {
	l.sv.ledger = books
	l.sv.calls.setLedger(books)
}
