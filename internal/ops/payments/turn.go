package payments

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
)

const (
	pollInterval = 200 * time.Millisecond
	// endingPatience bounds the end of a turn, which goes on after an interrupt.
	endingPatience = 15 * time.Second
	rotasAtOnce    = 64
)

// Queueing says what a run does if it is another file's turn.
type Queueing struct {
	// Wait is how long it waits for that turn to end.
	Wait time.Duration
	// Stopped names runs that the user knows to have stopped for good. Nothing in the ledger tells a killed run from a paused one.
	Stopped []string
}

// Turn is one run's right to pay a file, which was checked after every other file's last payment.
//
// A check sees only what has been paid, so a file and its respelt copy would both pass if they were checked at once. Files
// therefore take turns, and a turn lasts until none of its payments can still arrive. It never expires, since a paused run
// would go on paying when it woke. Runs of one file share a turn: they have the same keys, so a killed run's successor just goes on.
type Turn struct {
	Queueing
	client    *client.Client
	file, run string
	rotas     []*rota
	inDoubt   atomic.Bool
}

// InTurn calls check, which must send nothing and may be called twice, and then pay. No other file pays from the start of the
// last check to the end of pay. keys are those of the file's lines that another file could repeat under other names.
func InTurn(ctx context.Context, c *client.Client, keys iter.Seq[client.Key], q Queueing, check func() error, pay func(*Turn) error) error {
	t := newTurn(c, keys, q)
	err := t.checkAndTake(ctx, check)
	if err != nil {
		err = fmt.Errorf("nothing was sent: %w", err)
	} else {
		err = pay(t)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endingPatience)
	defer cancel()
	if err == nil {
		if err := t.end(ctx, finished); err != nil {
			return fmt.Errorf("every line is made, but other files must wait until you run this again, which is safe: %w", err)
		}
	} else if !t.inDoubt.Load() {
		_ = t.end(ctx, left) // The first error says more. If this fails too, the next file is told what to do.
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

// newTurn names a file by its keys, in any order. Amounts do not matter, since a key is paid only once.
func newTurn(c *client.Client, keys iter.Seq[client.Key], q Queueing) *Turn {
	var digest [10]byte
	markets := map[string]bool{}
	for k := range keys {
		sum := hashOf(k)
		subtle.XORBytes(digest[:], digest[:], sum[:])
		markets[k.Market] = true
	}
	t := &Turn{Queueing: q, client: c, file: fmt.Sprintf("%x", digest), run: strings.ToLower(rand.Text()[:12])}
	for market := range markets {
		t.rotas = append(t.rotas, &rota{name: rotaFor(market)})
	}
	slices.SortFunc(t.rotas, func(a, b *rota) int { return strings.Compare(a.name, b.name) })
	return t
}

// checkAndTake checks first, so that a run which is refused, or is killed during its check, holds up no other file.
func (t *Turn) checkAndTake(ctx context.Context, check func() error) error {
	if err := eachRota(ctx, t.rotas, t.await); err != nil {
		return err
	}
	if err := check(); err != nil || len(t.rotas) == 0 {
		return err
	}
	var checkIsStale atomic.Bool
	take := func(ctx context.Context, r *rota) error {
		checkedAt := r.length
		err := t.take(ctx, r)
		if othersWrote := r.length != checkedAt+1; othersWrote {
			checkIsStale.Store(true)
		}
		return err
	}
	// One rota is taken alone. Otherwise a file and its copy could each get some, and both be refused.
	if err := take(ctx, t.rotas[0]); err != nil {
		return err
	}
	if err := eachRota(ctx, t.rotas[1:], take); err != nil || !checkIsStale.Load() {
		return err
	}
	return check()
}

// take follows await, and returns once the rota shows this run.
func (t *Turn) take(ctx context.Context, r *rota) error {
	for !slices.Contains(r.runs, t.run) {
		r.asked = true
		if err := r.write(ctx, t.client, asked, t.file, t.run); err != nil {
			return err
		}
		if err := t.await(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// await returns once it has read that it is no other file's turn.
func (t *Turn) await(ctx context.Context, r *rota) error {
	for until := time.Now().Add(t.Wait); ; {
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
			return fmt.Errorf("another file has been in payment since %s, and this one cannot be checked until that has ended.\n"+
				"If its command is running, wait for it. If it has stopped, run it again with the file that it had. "+
				"Only if that cannot be done, and the command has stopped for good, give --stopped %s",
				r.began.Format(time.RFC3339), strings.Join(r.runs, ","))
		default:
			time.Sleep(pollInterval)
		}
	}
}

func (t *Turn) end(ctx context.Context, how step) error {
	return eachRota(ctx, t.rotas, func(ctx context.Context, r *rota) error {
		if !r.asked {
			return nil
		}
		return r.write(ctx, t.client, how, t.file, t.run)
	})
}

// eachRota goes on after an error, so that no write is given up in doubt because another failed.
func eachRota(ctx context.Context, rotas []*rota, do func(context.Context, *rota) error) error {
	var group errgroup.Group
	group.SetLimit(rotasAtOnce)
	for _, r := range rotas {
		group.Go(func() error { return do(ctx, r) })
	}
	return group.Wait()
}
