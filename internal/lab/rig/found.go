package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// unfoundedFile exists from when a cluster is created until it has been founded. Without it, empty
// nodes are ones that have lost their disks, and only an operator may give those a new ledger.
const unfoundedFile = "unfounded"

// found starts the ledger of a cluster that has never had one. It returns nil if ctx ends, since that is a request to stop.
func (s *supervisor) found(stop context.Context, c *config.Config) error {
	if _, err := os.Stat(s.path(unfoundedFile)); err != nil || s.opts.mockNodes {
		return nil
	}
	cluster, err := s.access(c)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stop)
	defer cancel(nil)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(pollEvery) {
			if exits := s.exits.list(); len(exits) > 0 {
				cancel(errors.New(exits[0].String()))
			}
		}
	}()
	o := operate.Operator{Surveyor: survey.Surveyor{Cluster: cluster, Timeout: stopTimeout}, Report: func(string) {}}
	keys := devdir.KeyringOf(s.opts.Dir)
	id, err := o.Found(ctx, keys, operate.Founding{Patience: startTimeout, IsNew: true})
	switch {
	case stop.Err() != nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil && !errors.Is(err, generation.ErrHasLedger): // An earlier run may have been stopped just before this line.
		return fmt.Errorf("found the cluster: %w", err)
	}
	return errors.Join(keys.Finish(id), os.Remove(s.path(unfoundedFile)))
}
