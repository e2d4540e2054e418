package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// Format is a way to write lines of text.
type Format string

// The formats. JSON is the API's own, with a record on each line, or {"entry":…}. That wrapping
// keeps a debit from looking like a second bet to a program that knows only records.
const (
	JSON Format = "json"
	CSV  Format = "csv"
)

// Layout says what goes on the lines of an export.
type Layout struct {
	Format Format `json:"format"`
	Only   Part   `json:"only,omitempty"`
}

// ParseLayout returns the layout with the given names. CSV is one table, and so by default has only records.
func ParseLayout(format, only string) (Layout, error) {
	l := Layout{Format(format), Part(only)}
	if l.Format != JSON && l.Format != CSV {
		return l, fmt.Errorf("%q is not a format: use %s or %s", format, JSON, CSV)
	}
	if l.Only != Everything && l.Only != Records && l.Only != Entries {
		return l, fmt.Errorf("%q is not a part of the feed: use %s or %s", only, Records, Entries)
	}
	if l.Format == CSV && l.Only == Everything {
		l.Only = Records
	}
	return l, nil
}

// String returns the flags that ask for it.
func (l Layout) String() string {
	if l.Only == Everything {
		return fmt.Sprintf("--format %s", l.Format)
	}
	return fmt.Sprintf("--format %s --only %s", l.Format, l.Only)
}

// lines returns a page as text. In CSV the beginning of the feed follows a header, and
// a record has the first width columns.
func (l Layout) lines(page *client.FeedPage, beginning bool, width int) ([]byte, error) {
	switch {
	case l.Format == JSON:
		return jsonLines(page)
	case l.Only == Entries:
		return csvLines(entryColumns, beginning, page.Entries, appendEntryRow), nil
	case width < payoutColumns && slices.ContainsFunc(page.Records, (*client.Record).GetPayout):
		return nil, errNoPayoutColumns
	}
	return csvLines(columns[:width], beginning, page.Records, appendRow), nil
}

var errNoPayoutColumns = errors.New("the feed has a payout, and this file was begun before there were columns for one: keep it, and export to another file")

func jsonLines(page *client.FeedPage) (text []byte, err error) {
	for _, r := range page.Records {
		if text, err = codec.AppendJSON(text, r); err != nil {
			return nil, err
		}
		text = append(text, '\n')
	}
	for _, e := range page.Entries {
		text = append(text, `{"entry":`...)
		if text, err = codec.AppendJSON(text, e); err != nil {
			return nil, err
		}
		text = append(text, "}\n"...)
	}
	// Protobuf's JSON has spaces in some builds and not in others, and two exports
	// must compare equal. No value holds one.
	return bytes.ReplaceAll(text, []byte(" "), nil), nil
}

func csvLines[T any](header []string, beginning bool, items []T, appendValues func([]any, T) []any) (text []byte) {
	if beginning {
		text = append(text, strings.Join(header, ",")+"\n"...)
	}
	var row []any
	for _, item := range items {
		row = appendValues(row[:0], item)
		text = appendCSV(text, row[:len(header)])
		text = append(text, '\n')
	}
	return text
}

// appendCSV quotes nothing, since no id may hold a comma, a quote or a space.
func appendCSV(text []byte, row []any) []byte {
	for i, value := range row {
		if i > 0 {
			text = append(text, ',')
		}
		switch value := value.(type) {
		case string:
			text = append(text, value...)
		case int64:
			text = strconv.AppendInt(text, value, 10)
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
	stop   <-chan struct{}
	w      io.Writer
	layout Layout
	cursor string
}

// ToPipe returns a sink that writes to w what comes after a cursor. Once ctx has
// ended, it does not wait long for a reader.
func ToPipe(ctx context.Context, w io.Writer, layout Layout, after string) Sink {
	return &pipe{ctx.Done(), w, layout, after}
}

func (p *pipe) Cursor() string { return p.cursor }
func (p *pipe) Close() error   { return nil }

func (p *pipe) Write(_ context.Context, page *client.FeedPage) error {
	text, err := p.layout.lines(page, p.cursor == "", len(columns))
	if err != nil {
		return err
	}
	if err := p.put(text); err != nil {
		return err
	}
	p.cursor = page.Cursor
	return nil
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
