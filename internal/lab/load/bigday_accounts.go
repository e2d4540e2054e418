package load

import (
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
)

// Most of a big day's accounts never bet, and a history of their openings would be many times that of the day.
// So those idle accounts are opened first, each answer is checked as it comes, and only their sum is kept.

const (
	// auditedEvery has one account in so many opened with the bettors, and audited as they are, whether or not it bets.
	auditedEvery = 1024
	// maxOpeners bounds the calls of SendAll that open idle accounts at once. Each makes up to 120,000 writes a second.
	maxOpeners = 12
	// openedLineEvery is the time between two lines of progress.
	openedLineEvery = 10 * time.Second
)

// accountSet has a bit for each account, by its number.
type accountSet []atomic.Uint64

func (s accountSet) add(n int)      { s[n/64].Or(1 << (n % 64)) }
func (s accountSet) has(n int) bool { return s[n/64].Load()>>(n%64)&1 != 0 }

func (s accountSet) list() (numbers []uint32) {
	for i := range s {
		for word := s[i].Load(); word != 0; word &= word - 1 {
			numbers = append(numbers, uint32(i*64+bits.TrailingZeros64(word)))
		}
	}
	return numbers
}

// findAudited makes every bet of the day, on whichever machine it will be sent, to learn which accounts have one.
func (d *BigDay) findAudited() accountSet {
	audited := make(accountSet, d.calm.Accounts/64+1)
	for n := 0; n < d.calm.Accounts; n += auditedEvery {
		audited.add(n)
	}
	var finding sync.WaitGroup
	parts := runtime.GOMAXPROCS(0)
	for part := range parts {
		finding.Go(func() {
			for bet := range d.bets(slots{1, []int64{0}})(part, parts) {
				n, _ := strconv.Atoi(bet.Account[strings.LastIndexByte(bet.Account, ordinary)+1:])
				audited.add(n)
			}
		})
	}
	finding.Wait()
	return audited
}

func (d *BigDay) groundwork() []backlog {
	if !d.calm.Funded {
		return nil
	}
	numbers := d.audited().list()
	return d.calm.openings(len(numbers), func(i int) int { return int(numbers[i]) })
}

// Idle sums up the accounts that OpenIdleAccounts has opened.
type Idle struct {
	Accounts  int
	Deposited int64
}

// OpenIdleAccounts funds the accounts of a big day that will not bet, and gives them their limits. LayGroundwork
// leaves those out, and comes afterwards. It fails unless each write is accepted. Any other source has no such accounts.
func OpenIdleAccounts(ctx context.Context, o Options, say func(done string)) (Idle, error) {
	d, _ := o.Source.(*BigDay)
	if d == nil || !d.calm.Funded || o.SkipCreate {
		return Idle{}, nil
	}
	w, audited, began := &d.calm, d.audited(), time.Now()
	var opened atomic.Int64
	check := func(request client.Request, result client.Result) error {
		entry := result.Entry.Entry
		if result.Err != nil {
			return result.Err
		} else if entry.GetOutcome() != client.Accepted {
			return fmt.Errorf("%+v was not accepted: %v", request, entry)
		}
		if _, isDeposit := request.(client.Deposit); isDeposit {
			opened.Add(1)
		}
		return nil
	}

	group, sending := errgroup.WithContext(ctx)
	parts := min(runtime.GOMAXPROCS(0), maxOpeners)
	for part := range parts {
		group.Go(func() error {
			c, err := client.New(o.Cluster, client.Options{Linger: maxLinger, HedgeAfter: bulkHedgeAfter})
			if err != nil {
				return err
			}
			defer c.Close()
			return c.SendAll(sending, func(yield func(client.Request) bool) {
				for n := part; n < w.Accounts; n += parts {
					if !audited.has(n) && !w.yieldOpening(n, yield) {
						return
					}
				}
			}, check)
		})
	}
	ended := make(chan error, 1)
	go func() { ended <- group.Wait() }()
	for {
		select {
		case <-time.After(openedLineEvery):
			say(fmt.Sprintf("%6.0f s %10d accounts", time.Since(began).Seconds(), opened.Load()))
		case err := <-ended:
			if err != nil {
				return Idle{}, fmt.Errorf("open the accounts that will not bet: %w", err)
			}
			say(fmt.Sprintf("Opened the accounts that will not bet: %d in %.1f s.", opened.Load(), time.Since(began).Seconds()))
			return Idle{Accounts: int(opened.Load()), Deposited: opened.Load() * w.fundsOfEach()}, nil
		}
	}
}

// yieldOpening yields the deposit and the limits of the n-th account. They go together, so that its shard has it in the cache, and in one checkpoint.
func (w *Workload) yieldOpening(n int, yield func(client.Request) bool) (more bool) {
	account := w.account(ordinary, n)
	more = yield(client.Deposit{Account: account, RequestID: openingID(w.fundsOfEach()), Amount: w.fundsOfEach()})
	for nth := 0; more && nth < w.Limits; nth++ {
		more = yield(limitChange(account, limitID(nth), looseLimit(n, nth)))
	}
	return more
}
