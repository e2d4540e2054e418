package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// Each archive holds two clusters, and that in archived/ has evicted its volumes to the two stores beside it.
// Those of f1015449 have every kind of record and entry that it knew, overlapping and merged stops, and halts, and the top one has had a salvage.
// Those of 88e2db18 have limits of each kind, rises that wait, dated exclusions, reversals and a debt.
func TestTheDisksOfTheLastReleaseGiveEveryAnswerAgain(t *testing.T) {
	slow(t)
	t.Parallel()
	for _, name := range []string{"f1015449-every-kind", "f1015449-every-kind/archived", "88e2db18", "88e2db18/archived"} {
		t.Run(name, func(t *testing.T) {
			zip, folder, _ := strings.Cut(name, "/")
			old := recording{dir: filepath.Join(unzip(t, zip), folder)}
			c := old.cluster(t, old.findStores(t))
			c.launch()
			t.Cleanup(c.finish)
			c.awaitReady("north", "south", "witness")
			c.useNewAdminToken()

			var answered []oldAnswer
			must(t, json.Unmarshal([]byte(old.read(t, "requests.json")), &answered))
			must(t, expect(len(answered) > 300, "the archive has only %d requests", len(answered)))
			nodes := c.nodes("north", "south")
			for i, x := range answered {
				x.repeat(c, nodes[i%len(nodes)])
			}
			for file, command := range map[string]string{"records.jsonl": "export", "records.jsonl.entries": "export --entries"} {
				got, want := objectsIn(t, c.operate(command)), objectsIn(t, old.read(t, file))
				must(t, expect(slices.Equal(got, want), "%s gives %d lines, which are not the %d of %s", command, len(got), len(want), file))
			}
			succeeds(t, []string{"verify", filepath.Join(old.dir, "backup"), "--heads", filepath.Join(old.dir, "heads.txt")}, "is good")
		})
	}
}

// oldAnswer is a request that the old cluster was sent, and its answer.
type oldAnswer struct {
	Method  string
	Request json.RawMessage
	Answer  map[string]any
	// AfterSalvage is the record or entry that a salvage left in place of the answer's. It is null if the key was lost.
	AfterSalvage json.RawMessage `json:"after_salvage"`
}

// wanted returns the fields that a repeat must get. There are none if the request should not be repeated.
func (x oldAnswer) wanted(t *testing.T) map[string]any {
	if strings.Contains(x.Method, "/Read") {
		return x.Answer
	}
	want := maps.Clone(x.Answer)
	maps.DeleteFunc(want, func(field string, _ any) bool { return field != "record" && field != "entry" })
	for field := range want {
		if x.AfterSalvage == nil {
			continue
		}
		var rebuilt any
		must(t, json.Unmarshal(x.AfterSalvage, &rebuilt))
		if want[field] = rebuilt; rebuilt == nil {
			return nil
		}
	}
	return want
}

func (x oldAnswer) repeat(c *cluster, node string) {
	want := x.wanted(c.t)
	if len(want) == 0 {
		return
	}
	var body []byte
	await(c.t, fmt.Sprintf("an answer to %s %s", x.Method, x.Request), func() (err error) {
		body, err = c.post(c.t.Context(), node, x.Method, c.rig.Cluster().Token, x.Request)
		return err
	})
	var got map[string]any
	must(c.t, json.Unmarshal(body, &got))
	forgetTheDay(got, want)
	for field := range want {
		if !reflect.DeepEqual(got[field], want[field]) {
			c.t.Errorf("%s %s has the %s %v, want %v", x.Method, x.Request, field, got[field], want[field])
		}
	}
}

// forgetTheDay takes from two reads of an account what the clock has changed since the wanted one was recorded.
// A period that has ended counts afresh, and a rise or a lifting that was waiting applies.
func forgetTheDay(got, want map[string]any) {
	const margin = time.Minute // The answer was given a moment ago, but the limit is looked at now.
	passed := func(limit any, field string) bool {
		fields, _ := limit.(map[string]any)
		at, err := time.Parse(time.RFC3339, fmt.Sprint(fields[field]))
		return err == nil && time.Until(at) < margin
	}
	limits, _ := want["limits"].([]any)
	if slices.ContainsFunc(limits, func(limit any) bool { return passed(limit.(map[string]any)["pending"], "appliesAt") }) {
		delete(want, "limits")
		return
	}
	gotLimits, _ := got["limits"].([]any)
	for i := range min(len(limits), len(gotLimits)) {
		if passed(limits[i], "resetsAt") {
			for _, field := range []string{"used", "remaining", "resetsAt"} {
				delete(limits[i].(map[string]any), field)
				delete(gotLimits[i].(map[string]any), field)
			}
		}
	}
}

func (old recording) read(t *testing.T, file string) string {
	text, err := os.ReadFile(filepath.Join(old.dir, file))
	must(t, err)
	return string(text)
}

// findStores points a configuration at the stores that lie in the recording.
func (old recording) findStores(t *testing.T) func(*config.Config) {
	return func(cfg *config.Config) {
		for _, region := range []topology.Site{topology.North, topology.South} {
			if _, hadStore := cfg.Archive[region]; hadStore {
				address, err := archive.ParseAddress("file://" + filepath.Join(old.dir, "store-"+region.String()))
				must(t, err)
				cfg.Archive[region] = address
			}
		}
	}
}

// objectsIn returns an export's lines in one spelling and one order, and leaves out what else it printed.
func objectsIn(t *testing.T, export string) (objects []string) {
	for line := range strings.Lines(export) {
		if strings.HasPrefix(line, "{") {
			var object map[string]any
			must(t, json.Unmarshal([]byte(line), &object))
			objects = append(objects, fmt.Sprint(object))
		}
	}
	slices.Sort(objects)
	return objects
}
