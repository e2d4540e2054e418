package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

const (
	resultsFile = "results.jsonl"
	logsDir     = "logs"
)

// result is one run of one system.
type result struct {
	Experiment string    `json:"experiment"`
	Began      time.Time `json:"began"` // The experiment, not the run.
	Setting    string    `json:"setting"`
	Command    string    `json:"command"`
	Offered    float64   `json:"offered_per_s,omitempty"` // On a ladder.
	Failure    string    `json:"failure,omitempty"`
	report     `json:"report"`
}

// report is a drill's, or as much of one as applies to a peer.
type report struct {
	drill.Report
	Audit json.RawMessage `json:"audit"`          // It is kept, and never looked into.
	Near  *drill.Latency  `json:"near,omitempty"` // Of a peer's bets that entered beside it.
}

func appendResult(dir string, r *result) error {
	f, err := os.OpenFile(filepath.Join(dir, resultsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(r), f.Close())
}

// latestResults returns, for each experiment, every run of the last time that it was tried.
func latestResults(dir string) (map[string][]*result, error) {
	f, err := os.Open(filepath.Join(dir, resultsFile))
	if err != nil {
		return nil, fmt.Errorf("%w: run an experiment first", err)
	}
	defer f.Close()
	latest := map[string][]*result{}
	for lines := json.NewDecoder(f); ; {
		r := new(result)
		if err := lines.Decode(r); err == io.EOF {
			return latest, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", f.Name(), err)
		}
		runs := latest[r.Experiment]
		if len(runs) > 0 && !runs[0].Began.Equal(r.Began) {
			runs = nil
		}
		latest[r.Experiment] = append(runs, r)
	}
}
