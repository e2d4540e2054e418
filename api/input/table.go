package input

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxTitleLines is how far down a table's header may be.
const maxTitleLines = 20

// Table describes a file whose header names its columns.
type Table struct {
	Columns  []string // The header must have these,
	Optional []string // and may have these.
	Figure   string   // The one of Columns that holds a number, which tells a row from a title or a note.
	Kinds    []string // If some rows have no number, each row has one of these words as a field, in any case.
	// Unended, unless it is nil, is told if the file ends in one of Columns, with no line end to show that the field is whole.
	Unended func(column string)
}

// EachRow gives add the fields of the table's columns and then of its optional ones, wherever the file has them. It holds the
// file in memory. Other columns are skipped, and so is a title above the header, but nothing that could be a row.
// Commas, semicolons, tabs or bars may separate the fields: the header shows which. In all else it is like [EachRow].
func (t Table) EachRow(from io.Reader, add func(line int, fields []string) error) error {
	text, err := io.ReadAll(NewReader(from))
	switch {
	case err != nil:
		return err
	case bytes.HasPrefix(text, []byte("PK\x03\x04")):
		return errors.New("it is a workbook or an archive, and not text: save the sheet as CSV")
	}
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	if before, _, found := bytes.Cut(text, []byte{0}); found {
		return fmt.Errorf("line %d: it has a zero byte, so the file is damaged, or is UTF-16 with no byte-order mark: save it as CSV in UTF-8",
			1+bytes.Count(before, []byte("\n")))
	}
	h, err := t.findHeader(text)
	if err != nil {
		return err
	}
	if last := slices.Index(h.places, h.named-1); t.Unended != nil && last >= 0 && !bytes.ContainsAny(text[len(text)-1:], "\n\""+string(h.separator)) {
		t.Unended(t.Columns[last])
	}
	places := slices.Concat(h.places, h.optional)
	picked := make([]string, len(places))
	// Empty lines stand for the title and the header, so that the rows keep their numbers.
	rows := io.MultiReader(strings.NewReader(strings.Repeat("\n", h.line)), bytes.NewReader(text[h.end:]))
	return eachRecord(rows, h.separator, func(line int, fields []string) error {
		if err := h.checkRow(fields); err != nil {
			return err
		}
		for i, place := range places {
			if place >= 0 {
				picked[i] = strings.TrimSpace(fields[place])
			}
		}
		return add(line, picked)
	})
}

type header struct {
	line, end int // Its number, and the offset of the line after it.
	separator rune
	width     int   // How many fields it has,
	named     int   // and how many without the empty ones at its end.
	places    []int // Of the table's columns,
	optional  []int // of its optional ones, or -1,
	figure    int   // and of its figure.
	kinds     []string
}

func (t Table) findHeader(text []byte) (h header, err error) {
	var above []string
	h.kinds = t.Kinds
	for line := range bytes.Lines(text) {
		if h.line, h.end = h.line+1, h.end+len(line); h.line > maxTitleLines {
			break
		}
		for _, h.separator = range ",;\t|" {
			names := split(string(line), h.separator)
			places, err := placesOf(slices.Concat(t.Columns, t.Optional), names)
			if h.places, h.optional = places[:len(t.Columns)], places[len(t.Columns):]; slices.Contains(h.places, -1) {
				continue
			} else if err != nil {
				return h, fmt.Errorf("line %d: %w", h.line, err)
			}
			h.width, h.named, h.figure = len(names), len(dropSpare(names, 0)), places[slices.Index(t.Columns, t.Figure)]
			return h, h.checkTitle(above)
		}
		above = append(above, string(line))
	}
	return h, fmt.Errorf("line 1: it has no header that names the columns %s", strings.Join(t.Columns, ","))
}

// checkRow refuses a row whose fields may have moved to other columns, or which has swallowed other rows.
func (h header) checkRow(fields []string) error {
	// Empty fields at the end count too: "1,250," has pushed an empty note out. They are harmless
	// only after a column that is never empty, since anything that moved would show there.
	endsFilled := slices.Contains(h.places, h.named-1)
	if len(dropSpare(fields, h.named)) != h.named || len(fields) != h.width && !endsFilled {
		if len(fields) == h.width {
			return errors.New("it has a field in a column that the header does not name: name the column, or look for a stray separator")
		}
		return fmt.Errorf("it has %d fields, and the header has %d: look for a separator that is stray or missing, or a file that is cut off", len(fields), h.width)
	}
	for place, field := range fields {
		if strings.Contains(field, "\n") && h.joinsRows(field, place) {
			return errors.New("a quote on it joins lines that each look like a row: remove the quote, or put the note on one line")
		}
	}
	return nil
}

// joinsRows reports whether a field of several lines holds a row, or the end of one and the start of another.
func (h header) joinsRows(field string, place int) bool {
	separator := string(h.separator)
	lines := strings.Split(strings.Repeat(separator, place)+field+strings.Repeat(separator, max(0, h.named-1-place)), "\n")
	fewest := 1
	if strings.Count(field, separator) < h.named-1 { // Too few for a whole row, so look only for a short one between the ends.
		lines, fewest = lines[1:len(lines)-1], len(h.places)
	}
	return slices.ContainsFunc(lines, func(line string) bool { return h.hasFigure(line, fewest) || h.hasKind(line) })
}

// checkTitle refuses a row above the header, where sorting a sheet may have put it. Skipping it would lose it.
func (h header) checkTitle(lines []string) error {
	for i, line := range lines {
		fields := split(line, h.separator)
		lacksField := slices.ContainsFunc(h.places, func(place int) bool { return place >= len(fields) || fields[place] == "" })
		fewest := len(h.places)
		if fields == nil { // It may be part of a row whose note has a line break.
			fewest = 1
		}
		if !lacksField || h.hasFigure(line, fewest) || h.hasKind(line) {
			return fmt.Errorf("line %d: it looks like a row, but the header is on line %d: put the header first", i+1, h.line)
		}
	}
	return nil
}

// hasFigure reports whether a line, whose quotes cannot be trusted, has at least so many fields, and a number where a row would.
// It counts from both ends, since a note on either side may hold separators.
func (h header) hasFigure(line string, fewest int) bool {
	fields := strings.Split(line, string(h.separator))
	return len(fields) >= fewest && slices.ContainsFunc([]int{h.figure, h.figure + len(fields) - h.width}, func(place int) bool {
		if place < 0 || place >= len(fields) {
			return false
		}
		return strings.ContainsAny(fields[place], digits) && strings.Trim(fields[place], digits+".,\" \t\n") == ""
	})
}

// hasKind reports whether a line, whose quotes cannot be trusted, has a kind of row as one field, and anything in another.
func (h header) hasKind(line string) bool {
	filled, found := 0, false
	for field := range strings.SplitSeq(line, string(h.separator)) {
		if field = strings.Trim(field, "\" \t\n"); field != "" {
			filled++
			found = found || slices.Contains(h.kinds, strings.ToLower(field))
		}
	}
	return found && filled > 1
}

const digits = "0123456789"

// split returns a line's fields, or none if it is not CSV, as a title need not be.
func split(line string, separator rune) (fields []string) {
	_ = eachLine(strings.NewReader(line), separator, func(_ int, row []string) error {
		fields = slices.Clone(row)
		return nil
	})
	return fields
}

// placesOf returns where names has each of columns, or -1. request_id, Request ID and requestId are the same.
func placesOf(columns, names []string) (places []int, err error) {
	plain := strings.NewReplacer(" ", "", "_", "", "-", "")
	for _, column := range columns {
		same := func(name string) bool { return strings.EqualFold(plain.Replace(name), plain.Replace(column)) }
		place := slices.IndexFunc(names, same)
		if slices.ContainsFunc(names[place+1:], same) {
			err = fmt.Errorf("the header has two columns named %s: keep one", column)
		}
		places = append(places, place)
	}
	return places, err
}
