package export

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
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
	return linesOf(f, records, beginning, columns, width, appendRow, width)
}

var errNoColumn = errors.New("was begun by an earlier build, and has no column")

// linesOf writes the first kept of the columns, or fails if a message needs another. width is that of the export's records, which says which build began it.
func linesOf[M proto.Message](f Format, messages []M, beginning bool, columns []string, kept int, appendRow func([]any, M) []any, width int) (text []byte, err error) {
	if f == CSV && beginning {
		text = append(text, strings.Join(columns[:kept], ",")+"\n"...)
	}
	// To write JSON takes several times as long as to receive it, so a long page is shared among the cores.
	parts := make([][]byte, (len(messages)+linesPerTask-1)/linesPerTask)
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for i := range parts {
		tasks.Go(func() (err error) {
			some := messages[i*linesPerTask : min((i+1)*linesPerTask, len(messages))]
			parts[i], err = someLines(f, some, columns, kept, appendRow, width)
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(append([][]byte{text}, parts...)...), nil
}

const linesPerTask, usualLineBytes = 256, 384

func someLines[M proto.Message](f Format, messages []M, columns []string, kept int, appendRow func([]any, M) []any, width int) (text []byte, err error) {
	text = make([]byte, 0, len(messages)*usualLineBytes)
	var row []any
	for _, r := range messages {
		if f == CSV {
			row = appendRow(row[:0], r)
			for i := kept; i < len(row); i++ {
				// A file that has no column for the kind has only these two, and a change is the one with no account.
				if row[i] != nil && (columns[i] != "kind" || row[i] != "bet" && row[i] != "change") {
					return nil, fmt.Errorf("%w for %s, which is needed next", errNoColumn, columns[i])
				}
			}
			text = appendCSV(text, row[:kept], width > columnsBeforeStops)
		} else if text, err = codec.AppendJSON(text, r); err != nil {
			return nil, err
		}
		text = append(text, '\n')
	}
	// Protobuf's JSON has spaces in some builds and not in others, and two exports
	// must compare equal. No value holds one.
	if bytes.IndexByte(text, ' ') >= 0 {
		text = bytes.ReplaceAll(text, []byte(" "), nil)
	}
	return text, nil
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
