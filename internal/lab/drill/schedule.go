package drill

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// Step is an action of the rig, at a time on the load's clock.
type Step struct {
	At             time.Duration
	Action, Target string
	// WhenRedundant holds this step back, and those after it by as much, until
	// every replica is up to date. Steps that this pushes past the end of the
	// load are dropped, and everything is mended instead.
	WhenRedundant bool
	// MustServe fails the drill unless every shard takes bets within the promised time of this fault.
	MustServe bool
}

// loadFaults reads a faults.csv, whose rows are at_ms,action,target.
func loadFaults(path string) ([]Step, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read the faults: %w", err)
	}
	defer f.Close()
	steps, err := parseFaults(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return steps, nil
}

func parseFaults(from io.Reader) ([]Step, error) {
	var steps []Step
	err := input.EachRow(from, "at_ms,action,target", func(row []string) error {
		step, err := parseStep(row)
		steps = append(steps, step)
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return steps, nil
}

func parseStep(row []string) (Step, error) {
	if len(row) < 2 || len(row) > 3 {
		return Step{}, fmt.Errorf("the row has %d fields: write at_ms,action,target", len(row))
	}
	ms, err := strconv.ParseUint(row[0], 10, 32)
	if err != nil {
		return Step{}, fmt.Errorf("at_ms is %q: give a whole number of milliseconds from the start of the load", row[0])
	}
	step := Step{At: time.Duration(ms) * time.Millisecond, Action: input.Word(row[1]), Target: input.Word(strings.Join(row[2:], ""))}
	if !slices.ContainsFunc(rig.Actions, func(a rig.Action) bool { return a.Name == step.Action }) {
		return Step{}, fmt.Errorf("unknown action %q: `homeward fault --help` lists them", step.Action)
	}
	if step.Target == "" && step.Action != "heal" {
		return Step{}, fmt.Errorf("%s has no target: name a site or a node", step.Action)
	}
	return step, nil
}

// sites lists the targets that together make up a cluster.
var sites = []string{"north", "south", "witness"}

// checkTargets finds a misspelt target before the load, rather than in the middle of it.
func checkTargets(steps []Step, nodes []string) error {
	for _, step := range steps {
		target := step.Target
		if step.Action == "thin" {
			var err error
			if target, _, err = rig.SplitRate(target); err != nil {
				return err
			}
		}
		for end := range strings.FieldsFuncSeq(target, func(r rune) bool { return r == ':' || r == '>' }) {
			if changes[step.Action] == nil && !slices.Contains(sites, end) && !slices.Contains(nodes, end) {
				return fmt.Errorf("cannot %s %s: name north, south, witness, or one of %v", step.Action, step.Target, nodes)
			}
		}
	}
	return nil
}

// mendAll returns steps that undo every fault, and do nothing to a healthy cluster.
func mendAll() []Step {
	steps := []Step{{Action: "heal"}}
	for _, site := range sites {
		steps = append(steps, Step{Action: "resume", Target: site}, Step{Action: "start", Target: site})
	}
	return steps
}
