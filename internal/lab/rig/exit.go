package rig

import (
	"fmt"
	"slices"
	"sync"
)

// maxExits bounds the exits that are remembered. The first ones explain the rest.
const maxExits = 1000

// Exit is a node's process ending when no fault told it to.
type Exit struct {
	Node      string
	Status    string // Such as "exit status 2".
	LastWords string // Its panic, or else the last line of its log.
	Log       string
}

func (e Exit) String() string {
	return fmt.Sprintf("%s stopped by itself (%s): %s; see %s", e.Node, e.Status, e.LastWords, e.Log)
}

type exitLog struct {
	report func(Exit)

	mu        sync.Mutex
	exits     []Exit
	reporting bool // Until the cluster is ready, an exit fails the start instead.
}

func (l *exitLog) add(e Exit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.exits) < maxExits {
		l.exits = append(l.exits, e)
	}
	if l.reporting {
		l.report(e)
	}
}

func (l *exitLog) startReporting() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reporting = true
	for _, e := range l.exits {
		l.report(e)
	}
}

func (l *exitLog) list() []Exit {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.exits)
}
