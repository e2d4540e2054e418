package imports

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// sdkRequires is every module that a program gains by using the SDK.
var sdkRequires = []string{
	module + "api",
	"connectrpc.com/connect", "google.golang.org/protobuf", "github.com/planetscale/vtprotobuf",
	"google.golang.org/genproto/googleapis/rpc",              // The retry hint in an error.
	"github.com/zeebo/xxh3", "github.com/klauspost/cpuid/v2", // The hash that finds a market's shard.
	"golang.org/x/sys",
	"golang.org/x/text", // A cluster.json that was saved as UTF-16.
}

// `make lint` builds each of these modules alone, which fails if it imports what it does not require.
func TestTheSDKBringsNoneOfTheServer(t *testing.T) {
	requirement := regexp.MustCompile(`(?m)^(?:\t|require )(\S+) v\d`)
	for _, dir := range []string{"api", "client"} {
		text, err := os.ReadFile(filepath.Join(root, dir, "go.mod"))
		required := requirement.FindAllStringSubmatch(string(text), -1)
		if len(required) == 0 {
			t.Fatalf("found no requirements in %s/go.mod; error %v", dir, err)
		}
		for _, match := range required {
			if !slices.Contains(sdkRequires, match[1]) {
				t.Errorf("%s/go.mod makes every program that uses the SDK depend on %s", dir, match[1])
			}
		}
	}
}
