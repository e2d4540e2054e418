package export

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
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
