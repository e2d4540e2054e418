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

	"golang.org/x/sync/errgroup"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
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

// Turn is one run's right to pay or reverse, after a check that came after every other run's last request.
//
// Keys keep a line from being paid twice. But a check sees only what has been paid, so a file and its correction would both pass
// if they were checked at once, and each be paid in part. A turn lasts until none of its requests can still arrive. It never expires,
// since a paused run would go on paying when it woke. Runs of the same lines share a turn, so a killed run's successor just goes on.
type Turn struct {
	Queueing
	client     *client.Client
	file, run  string
	rotas      []*rota
	generation *pb.Generation // The one in which the run began.
	inDoubt    atomic.Bool
}

// InTurn calls check, which must send nothing and may be called again, and then pay.
// No run whose claim overlaps this one pays from the start of the last check to the end of pay.
func InTurn(ctx context.Context, c *client.Client, claim Claim, q Queueing, check func() error, pay func(*Turn) error) error {
	t := &Turn{Queueing: q, client: c, file: fmt.Sprintf("%x", claim.digest), rotas: claim.rotas()}
	err := t.begin(ctx, claim, check)
	if err != nil {
		err = fmt.Errorf("nothing was sent: %w", err)
	} else if err = pay(t); err == nil {
		if err = t.confirm(ctx, check); err != nil {
			err = fmt.Errorf("everything was sent, but it may not all stand, and it is safe to run this again: %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endingPatience)
	defer cancel()
	if err == nil {
		if err := t.end(ctx, finished); err != nil {
			return fmt.Errorf("everything is made, but other files must wait until you run this again, which is safe: %w", err)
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

func (t *Turn) begin(ctx context.Context, claim Claim, check func() error) error {
	status, err := t.client.Status(ctx)
	if t.generation = status.GetGeneration(); err != nil || t.generation == nil {
		return cmp.Or(err, fmt.Errorf("%s has no ledger yet: see homeward status", status.GetNode()))
	}
	for until := time.Now().Add(t.Wait); t.generation.Halt != "" && !claim.EndsHalt; time.Sleep(pollInterval) {
		if lacks, err := t.mayLackPayments(ctx, status, claim); err != nil {
			return err
		} else if !lacks {
			break
		} else if time.Now().After(until) {
			return errors.New("the ledger is halted after a loss, or its funds are on hold, so it may lack payments that this would repeat: have an admin run homeward books resend to its end")
		}
	}
	if claim.Batch != nil && !claim.EndsHalt { // The batch of books resend ends with its generation, and so has no loss to outlast.
		claim.Batch.shardsPerHome, claim.Batch.spreads = int(status.ShardsPerHome), status.GetProtocol().GetInForce() >= 15
	}
	t.run = strings.ToLower(rand.Text()[:12]) + suffixOf(t.generation)
	if err := t.checkAndTake(ctx, check); err != nil || claim.Batch == nil {
		return err
	}
	return claim.Batch.record(ctx, t.client)
}

// suffixOf ends the name of each run of a generation. None outlives a loss, which may have kept only the first half of its turn.
func suffixOf(g *pb.Generation) string { return fmt.Sprintf("-%.8s", g.Id) }

func (t *Turn) hasStopped(run string) bool {
	return slices.Contains(t.Stopped, run) || slices.ContainsFunc(t.generation.Earlier, func(g *pb.Generation) bool { return strings.HasSuffix(run, suffixOf(g)) })
}

// mayLackPayments comes before the check, which would miss whatever is still to be put back, and before the turn, which books resend needs.
//
// That command ends the halt half-way, so only the end of the hold shows that it has finished. A ledger of plain accounts
// may do without it, and then stays on hold for good. So payouts to those wait for the hold only once the command has asked for its turn.
func (t *Turn) mayLackPayments(ctx context.Context, status *client.Status, claim Claim) (bool, error) {
	now, err := t.client.ReadHalts(ctx)
	if err != nil {
		return false, err
	}
	halted := slices.ContainsFunc(now.Halts, func(h *client.Halt) bool { return h.Id == t.generation.Halt })
	if noneAnswered := len(now.Unreachable) == 2*int(status.ShardsPerHome); halted || noneAnswered {
		return true, nil
	} else if claim.funded || !now.FundsOnHold {
		return now.FundsOnHold, nil
	}
	_, err = t.client.ReadMarket(ctx, client.Read{Market: ResentBatch(t.generation.Id, nil).rota()})
	if errors.Is(err, client.ErrNotFound) {
		return false, nil
	}
	return true, err
}

// checkAndTake checks first, so that a run which is refused, or is killed during its check, holds up no other file.
func (t *Turn) checkAndTake(ctx context.Context, check func() error) error {
	if err := eachRota(ctx, t.rotas, t.await); err != nil {
		return err
	} else if err := check(); err != nil {
		return err
	}
	var othersWrote atomic.Bool
	take := func(ctx context.Context, r *rota) error {
		checkedAt := r.length
		for r.asked = true; !slices.Contains(r.runs, t.run); {
			if err := r.write(ctx, t.client, asked, t.file, t.run); err != nil {
				return err
			} else if err := t.await(ctx, r); err != nil {
				return err
			}
		}
		othersWrote.CompareAndSwap(false, r.length != checkedAt+1)
		return nil
	}
	// The first two are taken alone, or two runs could each get some, and both be refused. Only books resend has more, and its runs share a batch.
	second := min(2, len(t.rotas))
	for _, some := range [][]*rota{t.rotas[:1], t.rotas[1:second], t.rotas[second:]} {
		if err := eachRota(ctx, some, take); err != nil {
			return err
		}
	}
	if othersWrote.Load() {
		return check()
	}
	return nil
}

// await returns once it has read that it is no other file's turn.
func (t *Turn) await(ctx context.Context, r *rota) error {
	for until := time.Now().Add(t.Wait); ; {
		if err := r.read(ctx, t.client); err != nil {
			return err
		}
		switch gone := slices.IndexFunc(r.runs, t.hasStopped); {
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
func (t *Turn) confirm(ctx context.Context, check func() error) error {
	if status, err := t.client.Status(ctx); status.GetGeneration().GetId() != t.generation.Id {
		return cmp.Or(err, errors.New("the ledger was salvaged or restored meanwhile"))
	}
	err := eachRota(ctx, t.rotas, func(ctx context.Context, r *rota) error { return r.read(ctx, t.client) })
	if err != nil || !slices.ContainsFunc(t.rotas, func(r *rota) bool { return !slices.Contains(r.runs, t.run) }) {
		return err
	}
	return check()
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
