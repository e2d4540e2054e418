package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// Pipe is a sink that leaves it to its user to keep the cursor.
//
// A write to a pipe succeeds long before the reader has dealt with it, and the reader may die first. So a cursor
// must never reach the user ahead of the lines that it stands for. One that ends a line cannot. One that
// is told apart from the lines could, so that is done only where nothing can have been dropped on the way.
type Pipe struct {
	PipeOptions
	stop <-chan struct{}
	w    io.Writer
	at   place
	// keep makes sure that what was written will not be lost. It is nil if only a reader could say so.
	keep  func() error
	begun bool // A record or an entry may have been written.

	mu      sync.Mutex
	untold  string // The newest cursor that may be told, until it has been.
	failure error  // From keep. A later sync could succeed although the lines are gone.

	closing chan struct{}
	telling sync.WaitGroup
}

// PipeOptions say what a Pipe writes.
type PipeOptions struct {
	Format  Format
	After   string // A cursor of the feed or of a line, or empty for the beginning.
	Entries bool   // The entries of statements, in place of the records.
	Cursors bool   // Each line ends with the cursor that follows it.
	// Tell is given the SafeCursor twice a second, if that has moved. TellsOn is where it prints that.
	Tell    func(cursor string)
	TellsOn io.Writer
}

// tellEvery bounds what is repeated after an export is killed whose output is a file.
const tellEvery = 500 * time.Millisecond

// ToPipe returns a sink that writes lines to w, or else an error about o.After. Once ctx has ended, it does not wait long for a reader.
func ToPipe(ctx context.Context, w io.Writer, o PipeOptions) (*Pipe, error) {
	at, err := parsePlace(o.After)
	if err != nil {
		return nil, err
	}
	p := &Pipe{PipeOptions: o, stop: ctx.Done(), w: w, at: at, keep: keeperOf(w, o.TellsOn), closing: make(chan struct{})}
	p.telling.Go(p.keepTelling)
	return p, nil
}

// keeperOf returns Pipe.keep for lines that go to out, while cursors are told on told.
func keeperOf(out, told io.Writer) func() error {
	file, isFile := out.(*os.File)
	if info := infoOf(out); isFile && info != nil && info.Mode().IsRegular() {
		return file.Sync
	}
	null, _ := os.Stat(os.DevNull) // If that fails, nothing is the same file as it.
	isDiscarded := os.SameFile(infoOf(out), null)
	// In one stream, such as a terminal, whoever sees a cursor has been given the lines before it.
	isOneStream := out == told || os.SameFile(infoOf(out), infoOf(told))
	if isDiscarded || isOneStream {
		return func() error { return nil }
	}
	return nil
}

// infoOf returns nil unless w is an open file.
func infoOf(w io.Writer) (info os.FileInfo) {
	if file, ok := w.(*os.File); ok {
		info, _ = file.Stat()
	}
	return info
}

// keepTelling has a goroutine of its own, since the next write may be long in coming, or block.
func (p *Pipe) keepTelling() {
	for ticks := time.Tick(tellEvery); ; {
		select {
		case <-p.closing:
			return
		case <-ticks:
			p.tell()
		}
	}
}

func (p *Pipe) tell() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.untold != "" && p.secure() == nil {
		p.Tell(p.untold)
		p.untold = ""
	}
}

func (p *Pipe) secure() error {
	if p.keep != nil && p.failure == nil {
		if err := p.keep(); err != nil {
			p.failure = fmt.Errorf("cannot save the output: %w", err)
		}
	}
	return p.failure
}

// Cursor is that of all that has been written, whatever became of it.
func (p *Pipe) Cursor() string { return p.at.String() }

// SafeCursor is for after Close. It is Cursor, or empty if to go on from there could skip a line.
func (p *Pipe) SafeCursor() string {
	if p.readerMayLag() || p.failure != nil {
		return ""
	}
	return p.Cursor()
}

func (p *Pipe) readerMayLag() bool { return p.begun && p.keep == nil }

// Close ends the telling, and syncs an output that is a file.
func (p *Pipe) Close() error {
	close(p.closing)
	p.telling.Wait()
	return p.secure()
}

// Write gives one kind of line, since a reader takes them all for the same thing.
func (p *Pipe) Write(_ context.Context, page *client.FeedPage) error {
	text, err := p.lines(page)
	if err != nil {
		return err
	}
	if !p.begun && len(page.Records)+len(page.Entries) > 0 {
		p.tell() // A reader that began from now, and finishes no line, has no other cursor.
		p.begun = true
	}
	if err := p.put(text); err != nil {
		return err
	}
	p.at = place{cursor: page.Cursor}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.readerMayLag() {
		p.untold = page.Cursor
	}
	return p.failure
}

func (p *Pipe) lines(page *client.FeedPage) (text []byte, err error) {
	var cursors []string
	if p.Cursors && p.Entries {
		cursors, err = placeLines(p.at, page.Cursor, page.Entries)
	} else if p.Cursors {
		cursors, err = placeLines(p.at, page.Cursor, page.Records)
	}
	if err != nil {
		return nil, err
	}
	beginning := p.at == place{}
	if p.Entries {
		text, err = p.Format.entryLines(page.Entries, beginning, len(columns))
	} else {
		text, err = p.Format.lines(page.Records, beginning, len(columns))
	}
	if err != nil || !p.Cursors {
		return text, err
	}
	if hasHeader := beginning && p.Format == CSV; hasHeader {
		cursors = append([]string{"cursor"}, cursors...)
	}
	return p.Format.withCursors(text, cursors), nil
}

// withCursors adds a last field to each line. Being last, a cursor is whole only if the rest of its line is.
func (f Format) withCursors(lines []byte, cursors []string) (text []byte) {
	for _, cursor := range cursors {
		var line []byte
		if line, lines, _ = bytes.Cut(lines, []byte("\n")); f == CSV {
			text = fmt.Appendf(text, "%s,%s\n", line, cursor)
		} else {
			text = fmt.Appendf(text, "%s,\"cursor\":\"%s\"}\n", bytes.TrimSuffix(line, []byte("}")), cursor)
		}
	}
	return text
}

// pipeGrace is how long a write may take after the export was asked to stop.
const pipeGrace = 2 * time.Second

var errPipeBlocked = errors.New("stopped while the output was not being read: it may end in part of a line")

// put leaves a blocked write behind, since nothing can interrupt one to standard output.
func (p *Pipe) put(text []byte) error {
	written := make(chan error, 1)
	go func() { written <- writeWholeLines(p.w, text) }()
	select {
	case err := <-written:
		return err
	case <-p.stop:
	}
	select {
	case err := <-written:
		return err
	case <-time.After(pipeGrace):
		return errPipeBlocked
	}
}

// atomicWrite is Linux's PIPE_BUF: the most that a pipe takes with no other writer's bytes in between.
const atomicWrite = 4096

// writeWholeLines keeps what else goes to a pipe, such as standard error, from landing inside a line.
func writeWholeLines(w io.Writer, text []byte) error {
	for len(text) > 0 {
		end := bytes.LastIndexByte(text[:min(len(text), atomicWrite)], '\n') + 1
		if end == 0 { // The line is too long for that.
			line, _, _ := bytes.Cut(text, []byte("\n"))
			end = min(len(line)+1, len(text))
		}
		if _, err := w.Write(text[:end]); err != nil {
			return err
		}
		text = text[end:]
	}
	return nil
}
