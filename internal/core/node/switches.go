package node

import (
	"os"
	"strings"
	"time"
)

func has(s string) bool { return strings.Contains(os.Getenv("HOMEWARD_X"), s) }

var xEarly = !has("E")
var xPrompt = has("p")
var xWork = func() time.Duration {
	switch {
	case has("1"):
		return time.Millisecond
	case has("3"):
		return 300 * time.Microsecond
	}
	return workPerWorker
}()
var xSpare = !has("N")
