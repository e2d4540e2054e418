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

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// The archive holds two clusters, each with every kind of record and entry, overlapping and merged stops, and halts.
// That at its top has had a salvage. That in archived/ has evicted its volumes to the two stores beside it.
func TestTheDisksOfTheLastReleaseGiveEveryAnswerAgain(t *testing.T) {
	slow(t)
	t.Parallel()
	for name, folder := range map[string]string{"salvaged": ".", "archived": "archived"} {
		t.Run(name, func(t *testing.T) {
			old := recording{dir: filepath.Join(unzip(t, "f1015449-every-kind"), folder)}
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
	for field := range want {
		if !reflect.DeepEqual(got[field], want[field]) {
			c.t.Errorf("%s %s has the %s %v, want %v", x.Method, x.Request, field, got[field], want[field])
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
