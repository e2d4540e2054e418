package shard

import (
	"os"
	"strings"
)

// X reports whether an experiment's switch is set.
func X(s string) bool { return strings.Contains(os.Getenv("HOMEWARD_X"), s) }

var xAhead, xSame = !X("A"), !X("S")
var xNear = X("F")
