package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const recordTime = "2006-01-02 15:04:05.000 MST"

func newColumns(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// printAsJSON prints an API message under the API's names, and anything else under its tags.
func printAsJSON(w io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		b, err := protojson.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(b) // Indenting it again removes protojson's random spaces.
	}
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// saveReport writes a report as JSON, if a file was named.
func saveReport(file string, report any) error {
	if file == "" {
		return nil
	}
	text, err := json.MarshalIndent(report, "", "  ")
	if err == nil {
		err = os.WriteFile(file, append(text, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write the report: %w", err)
	}
	return nil
}
