package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

const (
	// maxUnrecorded bounds the notes that wait for the registry. Beyond it the oldest is left to the node's log.
	maxUnrecorded    = 64
	recordRetryDelay = time.Second
	maxNoteDetail    = 512
	// saveNoteWithin keeps a disk that hangs from holding up a recover.
	saveNoteWithin = time.Second
)

// File keeps one line of text through a restart.
type File interface {
	Load() ([]byte, error)
	Save([]byte) error
}

// notes are audit entries for actions that cannot wait for the registry, since they are what brings it back.
// They wait on the node's disk instead. One may be recorded twice, if the node stops just afterwards.
type notes struct {
	file File // Nil keeps them only in memory.

	mu        sync.Mutex
	waiting   []note // Oldest first.
	recording bool
}

// note is stored as JSON.
type note struct {
	By, What string
	At       string
	// In, unless it is zero, is a generation that the note must wait for, and that may never begin.
	In topology.Generation `json:",omitzero"`
}

// note adds an audit entry in the caller's name. It returns once that is on this node's disk.
func (s *Server) note(ctx context.Context, what string) { s.noteIn(ctx, 0, what) }

func (s *Server) noteIn(ctx context.Context, in topology.Generation, what string) {
	n := note{By: callerOf(ctx), What: convert.Truncate(what, maxNoteDetail), At: time.Now().UTC().Format(time.RFC3339), In: in}
	if in == 0 {
		s.log.Warn("admin action", "by", n.By, "kind", registry.Noted, "detail", s.changeOf(n).Detail)
	}
	saved, done := context.WithTimeout(ctx, saveNoteWithin)
	go func() {
		defer done()
		s.editNotes(func(waiting []note) []note {
			if slices.ContainsFunc(waiting, func(w note) bool { return w.By == n.By && w.What == n.What }) {
				return waiting // A command repeats itself while shards wait.
			}
			return append(waiting[max(0, len(waiting)+1-maxUnrecorded):], n)
		})
	}()
	<-saved.Done()
}

func (s *Server) changeOf(n note) registry.Change {
	return registry.Change{Kind: registry.Noted, By: n.By, Detail: fmt.Sprintf("%s, asked of %v at %s", n.What, s.self, n.At)}
}

// resumeNotes takes up what an earlier boot left unrecorded.
func (s *Server) resumeNotes(file File) {
	if s.notes.file = file; file == nil {
		return
	}
	line, err := file.Load()
	if line != nil {
		err = json.Unmarshal(line, &s.notes.waiting)
	}
	if err != nil {
		s.log.Error("some admin actions may be only in this log, and not in homeward actions", "error", err)
	}
	if s.notes.recording = len(s.notes.waiting) > 0; s.notes.recording {
		go s.recordNotes()
	}
}

func (s *Server) editNotes(edit func([]note) []note) {
	n := &s.notes
	n.mu.Lock()
	defer n.mu.Unlock()
	n.waiting = edit(n.waiting)
	if line, _ := json.Marshal(n.waiting); n.file != nil && s.stopped.Err() == nil { // Afterwards the file is the next boot's.
		if err := n.file.Save(line); err != nil {
			s.log.Error("cannot save the admin actions that have yet to be recorded", "error", err)
		}
	}
	if !n.recording {
		n.recording = true
		go s.recordNotes()
	}
}

// recordNotes runs for as long as any waits.
func (s *Server) recordNotes() {
	for waiting := s.notes.remaining(); len(waiting) > 0; waiting = s.notes.remaining() {
		stuck := false
		for _, n := range waiting {
			if s.settleNote(n) {
				s.editNotes(func(waiting []note) []note { return slices.DeleteFunc(waiting, func(w note) bool { return w == n }) })
			} else {
				stuck = true
			}
		}
		if stuck && pause.For(s.stopped, recordRetryDelay) != nil {
			return
		}
	}
}

func (n *notes) remaining() []note {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recording = len(n.waiting) > 0
	return slices.Clone(n.waiting)
}

// settleNote reports whether a note has been recorded, or never can be.
func (s *Server) settleNote(n note) bool {
	awaited := func(g generation.Summary) bool { return g.Generation == n.In }
	if plan := s.backend.Status().Plan; n.In != 0 && (plan == nil || !slices.ContainsFunc(plan.Lineage(), awaited)) {
		return false
	}
	err := s.backend.Amend(s.stopped, s.changeOf(n))
	return err == nil || errors.Is(err, registry.ErrRefused)
}
