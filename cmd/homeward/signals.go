package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// lastWordsTime is how long a service that has failed waits for its log to be read.
const lastWordsTime = time.Second

// serviceAnnotation marks the commands that asService has wrapped.
const serviceAnnotation = "service"

// asService is for a command that runs unattended. It outlives whatever reads its output, and
// ignores any further signals named. To systemd, a death by SIGPIPE or SIGHUP is a clean
// exit, after which it restarts nothing.
func asService(cmd *cobra.Command, ignored ...os.Signal) *cobra.Command {
	cmd.Annotations = map[string]string{serviceAnnotation: ""}
	cmd.PersistentPreRun = func(*cobra.Command, []string) { signal.Ignore(append(ignored, syscall.SIGPIPE)...) }
	return cmd
}

// notForANode holds what a terminal or logrotate sends to end, suspend or reload a program.
// A node has nothing to reload, since it follows its certificates by itself. Go lets the last
// two pass anyway, but only an ignored signal is harmless while a node replaces its own process.
var notForANode = []os.Signal{syscall.SIGHUP, syscall.SIGTSTP, syscall.SIGTTOU, syscall.SIGUSR1, syscall.SIGUSR2}

// fail exits. A service must not wait for its log, or it would hang where nothing restarts it.
func fail(cmd *cobra.Command, err error) {
	if _, isService := cmd.Annotations[serviceAnnotation]; isService {
		time.AfterFunc(lastWordsTime, func() { os.Exit(1) })
	}
	fmt.Fprintln(os.Stderr, "homeward:", err)
	if chosen, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(chosen.status)
	}
	os.Exit(1)
}

// exitStatus is an error that scripts must be able to tell from the command's others.
type exitStatus struct {
	status int
	error
}

func (e exitStatus) Unwrap() error { return e.error }
