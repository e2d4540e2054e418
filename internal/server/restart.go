package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/internal/server/gateway"
)

// checkTime is how long a program has to say whether it could serve.
const checkTime = 5 * time.Second

// A program that replaces itself from any thread but the first loses the signal
// that ends it with its parent.
func init() { runtime.LockOSThread() }

// errRestart ends a run that an operator wants followed by another.
var errRestart = errors.New("an operator asked for a restart")

// askSuccessor has the program that would take over try its configuration and
// credentials, while this one can still carry on if they are wrong.
func askSuccessor() (next gateway.Successor, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), checkTime)
	defer cancel()
	var complaint strings.Builder
	check := exec.CommandContext(ctx, os.Args[0], slices.Concat(os.Args[1:], []string{"--check"})...)
	check.Stderr = &complaint
	said, err := check.Output()
	if err != nil {
		return next, fmt.Errorf("%s (%w)", strings.TrimSpace(complaint.String()), err)
	}
	if json.Unmarshal(said, &next) != nil {
		return next, fmt.Errorf("%s does not say which protocols it speaks: install a newer release", os.Args[0])
	}
	return next, nil
}

// replaceProcess runs the program that is now at this one's path, in place. So a
// restart needs nothing from whatever started the node, and keeps its process id.
// It must be called on the main goroutine, and returns only if it fails.
func replaceProcess() error {
	path, err := exec.LookPath(os.Args[0])
	if err == nil {
		err = syscall.Exec(path, os.Args, os.Environ())
	}
	return fmt.Errorf("start %s again: %w", os.Args[0], err)
}
