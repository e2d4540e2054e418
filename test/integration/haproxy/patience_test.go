package haproxy

import (
	"os"
	"regexp"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestTheProxiesTellTheNodesHowLongTheyWait(t *testing.T) {
	for file, c := range map[string]struct {
		pattern string // Both of its numbers are seconds.
		places  int
	}{
		"haproxy.cfg": {`timeout server (\d+)s\s+http-request set-header Homeward-Patience-Ms (\d+)000\n`, 2},
		"nginx.conf":  {`set \$homeward_patience (\d+)000;\s+grpc_read_timeout (\d+)s;`, 1},
	} {
		config, err := os.ReadFile(harness.Path("deploy/" + file))
		harness.Must(t, err)
		found := regexp.MustCompile(c.pattern).FindAllStringSubmatch(string(config), -1)
		if len(found) != c.places {
			t.Errorf("%s does so in %d places, want %d", file, len(found), c.places)
		}
		for _, m := range found {
			if m[1] != m[2] {
				t.Errorf("%s has %q", file, m[0])
			}
		}
	}
}
