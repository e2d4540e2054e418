package imports

import (
	"go/ast"
	"path"
	"slices"
	"testing"
)

// simulated lists the packages that do I/O and that the simulator runs all the same.
var simulated = []string{
	"internal/storage/store", "internal/storage/segment", "internal/storage/index",
	"internal/storage/durable", "internal/storage/space", "internal/storage/shelf", "internal/storage/volume",
}

// They may name the real machine only in options.go, as the default.
func TestStorageReachesTheWorldOnlyThroughItsOptions(t *testing.T) {
	for _, dir := range simulated {
		for name, file := range parse(t, dir) {
			if path.Base(name) == "options.go" {
				continue
			}
			for _, imported := range importsOf(file) {
				if slices.Contains([]string{"os", "context", "math/rand", "math/rand/v2", "crypto/rand", "hash/maphash", "golang.org/x/sys/unix"}, imported) {
					t.Errorf("%s imports %s: take that from the options", name, imported)
				}
			}
			for node := range ast.Preorder(file) {
				what := impurity(node)
				if s, ok := node.(*ast.SelectorExpr); ok && slices.Contains([]string{"OS", "Goroutines", "Cond", "WaitGroup"}, s.Sel.Name) {
					what = s.Sel.Name
				}
				if what != "" {
					t.Errorf("%s uses %s: take that from the options", name, what)
				}
			}
		}
	}
}
