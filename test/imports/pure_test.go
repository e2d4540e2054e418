package imports

import (
	"go/ast"
	"slices"
	"strings"
	"testing"
)

// pure lists the core, and the packages that it is built on.
var pure = []string{
	"internal/core/schema", "internal/core/shardlog", "internal/core/call", "internal/core/message", "internal/core/replica", "internal/core/service",
	"internal/core/ledger", "internal/core/lease", "internal/core/quorum", "internal/core/shard", "internal/core/peers", "internal/core/placement",
	"internal/base/protocol", "internal/base/topology", "internal/base/wire", "internal/core/keyed", "internal/base/invariant", "internal/base/fifo",
	"internal/core/node", "internal/core/registry", "internal/core/generation", "internal/core/line", "api/admission",
}

// harmless lists what else they may import. It is a list of what is allowed, so
// that a new import has to be thought about.
var harmless = []string{
	"bytes", "cmp", "crypto/sha256", "encoding/binary", "encoding/hex", "errors", "fmt", "iter", "maps", "math", "math/bits", "slices", "sort",
	"strconv", "strings", "time", "unsafe",
	"github.com/google/btree", "github.com/zeebo/xxh3", "go.etcd.io/raft/v3", "go.etcd.io/raft/v3/raftpb", "go.etcd.io/raft/v3/tracker",
}

// exceptions are by file. Raft insists on a logger, and gets one that discards.
var exceptions = map[string][]string{
	"internal/core/replica/raft.go":      {"io", "log"},
	"internal/core/registry/registry.go": {"encoding/json"}, "internal/core/registry/change.go": {"encoding/json"},
	"internal/core/generation/plan.go": {"encoding/json"},
}

// durations is all that the core may take from package time.
var durations = []string{"Duration", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"}

func TestTheCoreIsPure(t *testing.T) {
	for _, dir := range pure {
		for name, file := range parse(t, dir) {
			for _, path := range importsOf(file) {
				if !slices.Contains(slices.Concat(pure, harmless, exceptions[name]), strings.TrimPrefix(path, module)) {
					t.Errorf("%s imports %s: leave that to the driver", name, path)
				}
			}
			for node := range ast.Preorder(file) {
				if what := impurity(node); what != "" {
					t.Errorf("%s uses %s: leave that to the driver", name, what)
				}
			}
		}
	}
}

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a goroutine"
	case *ast.ChanType:
		return "a channel"
	case *ast.SelectorExpr:
		x, _ := node.X.(*ast.Ident)
		clock := x.String() == "time" && !slices.Contains(durations, node.Sel.Name)
		if clock || x.String() == "fmt" && strings.HasPrefix(node.Sel.Name, "Print") {
			return x.Name + "." + node.Sel.Name
		}
	}
	return ""
}
