package payments

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

const (
	pollInterval = 200 * time.Millisecond
	// endingPatience bounds the end of a turn, which goes on after an interrupt.
	endingPatience = 15 * time.Second
)

// Queueing says what a run does if it is another file's turn.
type Queueing struct {
	// Wait is how long it waits for that turn to end.
	Wait time.Duration
	// Stopped names runs that the user knows to have stopped for good. Nothing in the ledger tells a killed run from a paused one.
	Stopped []string
}

// Turn is one run's right to pay or reverse, after a check that came after every other run's last request.
//
// Keys keep a line from being paid twice. But a check sees only what has been paid, so a file and its correction would both pass
// if they were checked at once, and each be paid in part. A turn lasts until none of its requests can still arrive. It never expires,
// since a paused run would go on paying when it woke. Runs of the same lines share a turn, so a killed run's successor just goes on.
type Turn struct {
	Queueing
	client    *client.Client
	file, run string
	rota      rota
	asked     bool // This run has sent a request for the turn, which may have arrived.
	inDoubt   atomic.Bool
}

// InTurn calls check, which must send nothing and may be called again, and then pay.
// No other run on the claim's market or batch pays from the start of the last check to the end of pay.
func InTurn(ctx context.Context, c *client.Client, claim Claim, q Queueing, check func() error, pay func(*Turn) error) error {
	t := &Turn{Queueing: q, client: c, file: fmt.Sprintf("%x", claim.digest), run: strings.ToLower(rand.Text()[:12])}
	err := t.checkAndTake(ctx, claim, check)
	if err != nil {
		err = fmt.Errorf("nothing was sent: %w", err)
	} else if err = pay(t); err == nil {
		if err = t.confirm(ctx, claim, check); err != nil {
			err = fmt.Errorf("everything was sent, but it may not all stand, and it is safe to run this again: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endingPatience)
	defer cancel()
	if err == nil {
		if err := t.rota.write(ctx, c, finished, t.file, t.run); err != nil {
			return fmt.Errorf("everything is made, but other files must wait until you run this again, which is safe: %w", err)
		}
	} else if t.asked && !t.inDoubt.Load() {
		_ = t.rota.write(ctx, c, left, t.file, t.run) // The first error says more. If this fails too, the next file is told what to do.
	}
	return err
}

// Note takes the error of each write that is sent in the turn. One that is in doubt could arrive after
// the next file's check, so the turn is then kept for a later run of this file. It is safe for concurrent use.
func (t *Turn) Note(err error) {
	if _, inDoubt := errors.AsType[*client.InDoubtError](err); inDoubt {
		t.inDoubt.Store(true)
	}
}

// checkAndTake checks first, so that a run which is refused, or is killed during its check, holds up no other file.
func (t *Turn) checkAndTake(ctx context.Context, claim Claim, check func() error) (err error) {
	if t.rota.name, err = claim.rota(ctx, t.client); err != nil {
		return err
	} else if err := t.await(ctx); err != nil {
		return err
	} else if err := check(); err != nil {
		return err
	}
	checkedAt := t.rota.length
	for t.asked = true; !slices.Contains(t.rota.runs, t.run); {
		if err := t.rota.write(ctx, t.client, asked, t.file, t.run); err != nil {
			return err
		} else if err := t.await(ctx); err != nil {
			return err
		}
	}
	if othersWrote := t.rota.length != checkedAt+1; othersWrote {
		return check()
	}
	return nil
}

// await returns once it has read that it is no other file's turn.
func (t *Turn) await(ctx context.Context) error {
	for r, until := &t.rota, time.Now().Add(t.Wait); ; {
		if err := r.read(ctx, t.client); err != nil {
			return err
		}
		switch gone := slices.IndexFunc(r.runs, func(run string) bool { return slices.Contains(t.Stopped, run) }); {
		case gone >= 0:
			if err := r.write(ctx, t.client, left, r.file, r.runs[gone]); err != nil {
				return err
			}
		case r.admits(t.file):
			return nil
		case time.Now().After(until):
			return fmt.Errorf("another run has been paying or reversing since %s, and this one must wait until that has ended.\n"+
				"If its command is running, wait for it. If it has stopped and was right, run it again. "+
				"If it was wrong, or its file is gone, make sure that it has stopped for good, and give --stopped %s",
				r.began.Format(time.RFC3339), strings.Join(r.runs, ","))
		default:
			time.Sleep(pollInterval)
		}
	}
}

// confirm checks again if the turn was taken away, since another run may then have reversed what this one was told is paid.
func (t *Turn) confirm(ctx context.Context, claim Claim, check func() error) error {
	if name, err := claim.rota(ctx, t.client); name != t.rota.name {
		return cmp.Or(err, errors.New("the ledger was salvaged or restored meanwhile"))
	} else if err := t.rota.read(ctx, t.client); err != nil || slices.Contains(t.rota.runs, t.run) {
		return err
	}
	return check()
}
