package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// Format is a way to write records as lines of text.
type Format string

// The formats. JSON is the API's own, with a record on each line.
const (
	JSON Format = "json"
	CSV  Format = "csv"
)

// ParseFormat returns the format with the given name.
func ParseFormat(name string) (Format, error) {
	if f := Format(name); f == JSON || f == CSV {
		return f, nil
	}
	return "", fmt.Errorf("%q is not a format: use %s or %s", name, JSON, CSV)
}

// lines returns records as text. Those at the beginning of the feed follow a header.
// CSV has the first width columns.
func (f Format) lines(records []*client.Record, beginning bool, width int) ([]byte, error) {
	return linesOf(f, records, beginning, columns[:width], appendRow, width)
}

// linesOf is given the width of the export's records, which says which build began it.
func linesOf[M proto.Message](f Format, messages []M, beginning bool, columns []string, appendRow func([]any, M) []any, width int) (text []byte, err error) {
	if f == CSV && beginning {
		text = append(text, strings.Join(columns, ",")+"\n"...)
	}
	var row []any
	for _, r := range messages {
		if f == CSV {
			row = appendRow(row[:0], r)
			text = appendCSV(text, row[:len(columns)], width > columnsBeforeStops)
		} else if text, err = codec.AppendJSON(text, r); err != nil {
			return nil, err
		}
		text = append(text, '\n')
	}
	// Protobuf's JSON has spaces in some builds and not in others, and two exports
	// must compare equal. No value holds one.
	return bytes.ReplaceAll(text, []byte(" "), nil), nil
}

// appendCSV quotes nothing, since no id may hold a comma, a quote or a space.
// A file that was begun without apostrophes goes on so, or one id would have two spellings in it.
func appendCSV(text []byte, row []any, apostrophes bool) []byte {
	for i, value := range row {
		if i > 0 {
			text = append(text, ',')
		}
		switch value := value.(type) {
		case string:
			// A spreadsheet takes this for a formula. No id has an apostrophe, or begins with the other signs that do that.
			if apostrophes && strings.HasPrefix(value, "-") {
				text = append(text, '\'')
			}
			text = append(text, value...)
		case int64:
			text = strconv.AppendInt(text, value, 10)
		case namedVersion:
			text = strconv.AppendUint(text, uint64(value), 10)
		case bool:
			text = strconv.AppendBool(text, value)
		case time.Time:
			text = value.AppendFormat(text, "2006-01-02T15:04:05.000000Z")
		}
	}
	return text
}

// pipe is a sink that leaves it to its user to keep the cursor.
type pipe struct {
	stop    <-chan struct{}
	w       io.Writer
	format  Format
	cursor  string
	entries bool // It writes those, and no records.

	untold  atomic.Pointer[string] // The newest cursor, until it has been told.
	closing chan struct{}
	telling sync.WaitGroup
}

// tellEvery bounds what is repeated after an export to a pipe is killed.
const tellEvery = 500 * time.Millisecond

// ToPipe returns a sink that writes to w the records after a cursor. Once ctx has
// ended, it does not wait long for a reader. Until it is closed, tell is given the cursor of all
// that has been written, twice a second if that has moved.
func ToPipe(ctx context.Context, w io.Writer, format Format, after string, tell func(cursor string)) Sink {
	p := &pipe{stop: ctx.Done(), w: w, format: format, cursor: after, closing: make(chan struct{})}
	p.telling.Go(func() { p.keepTelling(tell) })
	return p
}

// EntriesToPipe is ToPipe for the entries of statements, in place of the records.
func EntriesToPipe(ctx context.Context, w io.Writer, format Format, after string, tell func(cursor string)) Sink {
	p := ToPipe(ctx, w, format, after, tell).(*pipe)
	p.entries = true
	return p
}

// keepTelling has a goroutine of its own, since the next write may be long in coming, or block.
func (p *pipe) keepTelling(tell func(string)) {
	for ticks := time.Tick(tellEvery); ; {
		select {
		case <-p.closing:
			return
		case <-ticks:
		}
		if cursor := p.untold.Swap(nil); cursor != nil {
			tell(*cursor)
		}
	}
}

func (p *pipe) Cursor() string { return p.cursor }

func (p *pipe) Close() error {
	close(p.closing)
	p.telling.Wait()
	return nil
}

// Write gives one kind of line, since a reader takes them all for the same thing.
func (p *pipe) Write(_ context.Context, page *client.FeedPage) error {
	cursor := page.Cursor
	text, err := p.lines(page)
	if err != nil {
		return err
	}
	if err := p.put(text); err != nil {
		return err
	}
	p.cursor = cursor
	p.untold.Store(&cursor)
	return nil
}

func (p *pipe) lines(page *client.FeedPage) ([]byte, error) {
	if p.entries {
		return p.format.entryLines(page.Entries, p.cursor == "", len(columns))
	}
	return p.format.lines(page.Records, p.cursor == "", len(columns))
}

// pipeGrace is how long a write may take after the export was asked to stop.
const pipeGrace = 2 * time.Second

var errPipeBlocked = errors.New("stopped while the output was not being read: it may end in part of a line, and with records that come after the cursor")

// put leaves a blocked write behind, since nothing can interrupt one to standard output.
func (p *pipe) put(text []byte) error {
	written := make(chan error, 1)
	go func() {
		_, err := p.w.Write(text)
		written <- err
	}()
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
