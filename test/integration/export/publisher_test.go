package export

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// publisher reads an export through a pipe, and keeps only the cursor of the last line that it has finished with.
type publisher struct {
	flags     []string
	cursor    string
	published []string
}

// live finishes at most so many lines, and then dies with whatever is in the pipe. It reports whether there were that many.
func (p *publisher) live(t *testing.T, lines int, flags ...string) bool {
	flags = slices.Concat(p.flags, flags, []string{"--cursors"})
	if p.cursor != "" {
		flags = append(flags, "--after", p.cursor)
	}
	var said bytes.Buffer
	export := exec.CommandContext(t.Context(), harness.Binary(t), flags...)
	export.Stderr = &said
	out, err := export.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, export.Start())
	for in := bufio.NewScanner(out); lines > 0 && in.Scan(); lines-- {
		var line struct{ Cursor string }
		harness.Must(t, json.Unmarshal(in.Bytes(), &line))
		p.cursor = line.Cursor
		p.published = append(p.published, strings.Replace(in.Text(), `,"cursor":"`+line.Cursor+`"`, "", 1))
	}
	if lines == 0 {
		_ = export.Process.Kill() // It may have ended already.
	}
	if err := export.Wait(); err != nil && lines > 0 {
		t.Fatalf("the export failed: %v\n%s", err, &said)
	}
	return lines == 0
}

func TestAPublisherThatKeepsDyingPublishesEachLineOnce(t *testing.T) {
	c, w := harness.Start(t, rig.Options{}), mixed(6*time.Second)
	w.Funded, w.Poor, w.Transfers = true, 0.2, 100
	export := []string{"export", "--dir", c.Dir, "--via", "south"}
	publishers := []*publisher{{flags: export}, {flags: append(export, "--entries")}, {flags: append(export, "--part", "1", "--parts", "3")}}
	wait := c.Load(w)
	for life := range 20 {
		if life == 10 {
			c.Fault("kill", "north")
		}
		for _, p := range publishers {
			p.live(t, 1+life*life%61, "--follow")
		}
	}
	wait()
	for _, p := range publishers {
		harness.Await(t, "the ledger to be at rest", func() error {
			for p.live(t, 997) {
			}
			var said bytes.Buffer
			whole := exec.Command(harness.Binary(t), p.flags...)
			whole.Stderr = &said
			out, err := whole.Output()
			harness.Must(t, err)
			harness.Must(t, harness.Expect(!strings.Contains(said.String(), "--after"), "it gave a cursor for lines that were in a pipe: %s", &said))
			want := slices.Sorted(slices.Values(strings.Fields(string(out))))
			return harness.Expect(slices.Equal(slices.Sorted(slices.Values(p.published)), want), "%v published %d lines, of %d", p.flags, len(p.published), len(want))
		})
	}
}
