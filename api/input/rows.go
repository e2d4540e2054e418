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
	rows := csv.NewReader(bufio.NewReaderSize(NewReader(from), 1<<20))
	rows.ReuseRecord, rows.FieldsPerRecord, rows.TrimLeadingSpace = true, -1, true
	columns := strings.Count(header, ",") + 1
	for first := true; ; {
		fields, err := rows.Read()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		length := 0
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
			length += len(fields[i])
		}
		if length == 0 {
			continue
		}
		for len(fields) > columns && fields[len(fields)-1] == "" {
			fields = fields[:len(fields)-1]
		}
		isHeader := first && strings.EqualFold(strings.Join(fields, ","), header)
		if first = false; isHeader {
			continue
		}
		if len(fields) == 1 && strings.ContainsAny(fields[0], ";\t|") {
			err = fmt.Errorf("its fields are not separated by commas: save it as CSV with commas, as in %s", header)
		} else {
			err = add(fields)
		}
		if err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}
