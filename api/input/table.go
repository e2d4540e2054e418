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

// EachTableRow is [EachRow] for a file whose header names its columns, and which it holds in memory. add gets
// the fields of the given columns, in that order, wherever the file has them. Other columns are skipped, and so is a
// title above the header. Commas, semicolons, tabs or bars may separate the fields: the header shows which.
func EachTableRow(from io.Reader, columns []string, add func(line int, fields []string) error) error {
	text, err := io.ReadAll(NewReader(from))
	if err != nil {
		return err
	}
	if bytes.HasPrefix(text, []byte("PK\x03\x04")) {
		return errors.New("it is a workbook or an archive, and not text: save the sheet as CSV")
	}
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	h, err := findHeader(text, columns)
	if err != nil {
		return err
	}
	picked := make([]string, len(columns))
	// Empty lines stand for the title and the header, so that the rows keep their numbers.
	rows := io.MultiReader(strings.NewReader(strings.Repeat("\n", h.line)), bytes.NewReader(text[h.end:]))
	return eachLine(rows, h.separator, func(line int, fields []string) error {
		if fields = dropSpare(fields, h.width); len(fields) > h.width || len(fields) <= slices.Max(h.places) {
			return fmt.Errorf("it has %d fields, and the header has %d", len(fields), h.width)
		}
		for i, place := range h.places {
			picked[i] = fields[place]
		}
		return add(line, picked)
	})
}

type header struct {
	line, end int // Its number, and the offset of the line after it.
	separator rune
	width     int
	places    []int // Of the wanted columns.
}

func findHeader(text []byte, columns []string) (h header, err error) {
	var above [][]byte
	for line := range bytes.Lines(text) {
		if h.line, h.end = h.line+1, h.end+len(line); h.line > maxTitleLines {
			break
		}
		for _, h.separator = range ",;\t|" {
			names := split(line, h.separator)
			if h.places, err = placesOf(columns, names); err != nil {
				return h, fmt.Errorf("line %d: %w", h.line, err)
			} else if h.width = len(names); h.places != nil {
				return h, h.checkTitle(above)
			}
		}
		above = append(above, line)
	}
	return h, fmt.Errorf("line 1: it has no header that names the columns %s", strings.Join(columns, ","))
}

// checkTitle refuses a row above the header, where sorting a sheet may have put it. Skipping it would lose it.
func (h header) checkTitle(lines [][]byte) error {
	for i, line := range lines {
		fields := split(line, h.separator)
		if !slices.ContainsFunc(h.places, func(place int) bool { return place >= len(fields) || fields[place] == "" }) {
			return fmt.Errorf("line %d: it looks like a row, but the header is on line %d: put the header first", i+1, h.line)
		}
	}
	return nil
}

// split returns a line's fields, or none if it is not CSV, as a title need not be.
func split(line []byte, separator rune) (fields []string) {
	_ = eachLine(bytes.NewReader(line), separator, func(_ int, row []string) error {
		fields = slices.Clone(dropSpare(row, 0))
		return nil
	})
	return fields
}

// placesOf returns where names has each of columns, or nil if it lacks one. request_id, Request ID and requestId are the same.
func placesOf(columns, names []string) (places []int, err error) {
	plain := strings.NewReplacer(" ", "", "_", "", "-", "")
	for _, column := range columns {
		same := func(name string) bool { return strings.EqualFold(plain.Replace(name), plain.Replace(column)) }
		place := slices.IndexFunc(names, same)
		if place < 0 {
			return nil, nil
		}
		if slices.ContainsFunc(names[place+1:], same) {
			err = fmt.Errorf("the header has two columns named %s: keep one", column)
		}
		places = append(places, place)
	}
	return places, err
}
