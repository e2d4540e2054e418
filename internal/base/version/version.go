// Package version names this build, for `homeward --version` and for the metrics.
package version

import (
	"runtime/debug"
	"sync"
)

// commit is set by make build. Without it, the toolchain's own stamp has to do.
var commit string

// String returns the tag or the commit that the program was built from.
func String() string {
	if commit != "" {
		return commit
	}
	return stamped()
}

// stamped is read once, since every status asks for it.
var stamped = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})
