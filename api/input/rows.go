package input

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
)

// EachRow gives add the rows of a CSV file, as a spreadsheet or an editor saves it. Fields lose the spaces around them, and empty rows
// and spare columns are skipped. So is a first row that is header in any case. add must not keep the slice. Its error gains the line's number.
func EachRow(from io.Reader, header string, add func(fields []string) error) error {
	columns, first := strings.Count(header, ",")+1, true
	return eachLine(bufio.NewReaderSize(NewReader(from), 1<<20), ',', func(_ int, fields []string) error {
		fields = dropSpare(fields, columns)
		isHeader := first && strings.EqualFold(strings.Join(fields, ","), header)
		if first = false; isHeader {
			return nil
		}
		if len(fields) == 1 && strings.ContainsAny(fields[0], ";\t|") {
			return fmt.Errorf("its fields are not separated by commas: save it as CSV with commas, as in %s", header)
		}
		return add(fields)
	})
}

// eachLine is eachRecord, with the fields trimmed.
func eachLine(text io.Reader, separator rune, add func(line int, fields []string) error) error {
	return eachRecord(text, separator, func(line int, fields []string) error {
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
		}
		return add(line, fields)
	})
}

// eachRecord gives add the fields of each row that is not blank. Its error gains the line's number.
func eachRecord(text io.Reader, separator rune, add func(line int, fields []string) error) error {
	rows := csv.NewReader(text)
	rows.Comma, rows.ReuseRecord, rows.FieldsPerRecord = separator, true, -1
	rows.TrimLeadingSpace = separator != '\t' // That would swallow an empty field.
	for {
		fields, err := rows.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if len(dropSpare(fields, 0)) == 0 {
			continue
		}
		line, _ := rows.FieldPos(0)
		if err := add(line, fields); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// dropSpare drops the empty fields at the end, but keeps as many fields as there are columns.
func dropSpare(fields []string, columns int) []string {
	for len(fields) > columns && strings.TrimSpace(fields[len(fields)-1]) == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}
