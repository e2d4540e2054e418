package main

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// firstLine interrupts a command as soon as that says anything.
type firstLine struct {
	text      string
	interrupt func()
}

func (l *firstLine) Write(p []byte) (int, error) {
	l.text += string(p)
	l.interrupt()
	return len(p), nil
}

func TestARollingRestartWaitsForAnotherFromTheSameFile(t *testing.T) {
	nodes := (&stoppedCluster{world: surveytest.New(), urls: map[string]string{}}).serve(t).Cluster.Nodes
	keys := devdir.KeyringOf(t.TempDir())
	saving := keys.Save(client.Cluster{Token: "t", Nodes: nodes})
	unlock, err := bootstrap.Lock(t.Context(), keys.File, nil)
	if err := errors.Join(saving, err); err != nil {
		t.Fatal(err)
	}
	defer unlock()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	cmd, said := newRoot(), &firstLine{interrupt: interrupt}
	cmd.SetOut(said)
	cmd.SetArgs([]string{"node", "restart", "north", "--cluster", keys.File})
	if err := cmd.ExecuteContext(ctx); !strings.Contains(said.text, "waiting for another command") {
		t.Errorf("it said %q, and ended with %v", said.text, err)
	}
}
