package schema

import (
	"strings"
	"testing"
)

// A slab trusts what Validate has passed, so a key that is too long to be read back would stop the node.
func TestAReadOfAMarketHasNoOtherKey(t *testing.T) {
	long := strings.Repeat("a", MaxIDLength+1)
	for _, op := range []Op{Read, List} {
		for _, key := range []Key{{Market: "north.m", Account: long}, {Market: "north.m", RequestID: long}} {
			if req := (Request{Op: op, Key: key}); req.Validate() == nil {
				t.Errorf("%s of %+v is valid", op.Name(), key)
			}
		}
	}
}
