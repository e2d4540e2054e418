// Package invariant stops a node whose own state makes no sense. Carrying on
// could give a wrong answer; stopping only costs time.
package invariant

import "fmt"

// Check panics with an error unless ok. Its arguments are evaluated, and may
// be allocated, even when ok is true: on a hot path, test first and call Fail.
func Check(ok bool, format string, args ...any) {
	if !ok {
		Fail(format, args...)
	}
}

// Fail panics with an error.
func Fail(format string, args ...any) {
	panic(fmt.Errorf("broken invariant: "+format, args...))
}

// Must panics with err, if there is one. The pure core uses it when storage
// fails to give back what it was given; the driver recovers the error and
// takes the node out of service.
func Must(err error) {
	if err != nil {
		panic(err)
	}
}
