package peers

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

const (
	// walletWriters is enough that one is free every millisecond, though each waits a round trip for its commit.
	walletWriters  = 48
	walletSettlers = 4
	walletBatch    = 5000
	walletFunds    = 1_000_000_000
)

const walletSchema = `
SET LOCAL synchronous_commit = local;
CREATE TABLE accounts (id text COLLATE "C" PRIMARY KEY, available bigint NOT NULL CHECK (available >= 0)) WITH (fillfactor = 70);
CREATE TABLE holds (
	market text COLLATE "C", account text COLLATE "C", request_id text COLLATE "C", amount bigint NOT NULL,
	PRIMARY KEY (market, account, request_id)
)`

// walletReserve takes a whole batch in one statement. It locks the accounts in order, so that writers
// cannot deadlock. An account that is short would fail the batch, and a real writer would then take a slower path.
const walletReserve = `
WITH held AS (
	INSERT INTO holds SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[]) RETURNING account, amount
), locked AS (
	SELECT id FROM accounts WHERE id = ANY($2::text[]) ORDER BY id FOR NO KEY UPDATE
)
UPDATE accounts a SET available = a.available - h.amount
FROM locked JOIN (SELECT account, sum(amount) AS amount FROM held GROUP BY account) h ON h.account = locked.id
WHERE a.id = locked.id`

// walletSettle is for accepted bets, which give nothing back. It need not wait for the
// standby, since the sweep of old holds would do it again.
const walletSettle = `
DELETE FROM holds h USING unnest($1::text[], $2::text[], $3::text[]) b (market, account, request_id), set_config('synchronous_commit', 'off', true)
WHERE (h.market, h.account, h.request_id) = (b.market, b.account, b.request_id)`

// wallet is that of docs/integrating.md on PostgreSQL, in front of a Homeward cluster that takes
// plain bets. A bet is answered once it is reserved and placed, and is settled after that.
type wallet struct {
	postgres
	program  string
	workload load.Workload
	rig      *rig.Rig
	sdk      *client.Client

	placed   chan *history.Entry // To be settled.
	settlers sync.WaitGroup
	stop     func() // Waits for the settlers.
	settled  atomic.Int64
	staked   atomic.Int64 // By Homeward's records.
	failure  atomic.Pointer[error]
}

// Wallet returns a wallet for a workload's accounts, in front of a cluster of the given homeward program.
func Wallet(program string, w load.Workload) (System, error) {
	bin, err := findPostgres()
	return &wallet{postgres: postgres{bin: bin}, program: program, workload: w, placed: make(chan *history.Entry, maxWaiting)}, err
}

func (w *wallet) start(ctx context.Context, on *machine, _ []string) error {
	if err := w.startHomeward(ctx, on); err != nil {
		return err
	}
	if err := w.startServers(ctx, on, walletWriters+walletSettlers); err != nil {
		return err
	}
	for _, statement := range []string{
		walletSchema,
		fmt.Sprintf("INSERT INTO accounts SELECT 'a' || n, %d FROM generate_series(0, %d) n", walletFunds, w.workload.Accounts-1),
		"VACUUM ANALYZE accounts",
	} {
		if _, err := w.pool.Exec(ctx, statement); err != nil {
			return err
		}
	}
	for range walletSettlers {
		w.settlers.Go(func() { w.settle(ctx) })
	}
	w.stop = sync.OnceFunc(func() {
		close(w.placed)
		w.settlers.Wait()
	})
	return nil
}

func (w *wallet) startHomeward(ctx context.Context, on *machine) (err error) {
	options := rig.Defaults()
	options.Binary = w.program
	options.Dir = on.path("homeward")
	options.Port = 0
	if w.rig, err = rig.Start(ctx, options); err != nil {
		return err
	}
	on.rig = w.rig
	if err := load.CreateMarkets(ctx, load.Options{Cluster: w.rig.Cluster(), Source: w.workload}); err != nil {
		return err
	}
	if w.sdk, err = client.New(w.rig.Cluster(), client.Options{Region: "north"}); err != nil {
		return err
	}
	return w.sdk.Warm(ctx)
}

func (w *wallet) batching() batching {
	return batching{queues: 1, writersPerQueue: walletWriters, maxBatch: walletBatch, queueOf: func(string) int { return 0 }}
}

func (w *wallet) write(ctx context.Context, batch []*history.Entry) error {
	markets, accounts, ids := keysOf(batch)
	amounts := make([]int64, len(batch))
	for i, bet := range batch {
		amounts[i] = liability(bet.Bet)
	}
	_, err := w.pool.Exec(ctx, walletReserve, markets, accounts, ids, amounts)
	return err
}

func (w *wallet) place(bet *history.Entry, answer func(*history.Entry)) {
	done := func(r client.Result) {
		if r.Err != nil {
			bet.Result = history.Unanswered
		} else {
			w.staked.Add(r.Receipt.Liability)
			w.placed <- bet
		}
		answer(bet)
	}
	request := client.Bet{
		Market: bet.Market, Account: bet.Account, RequestID: bet.RequestID,
		Selection: bet.Bet.Selection, Side: client.Side(bet.Bet.Side), Price: bet.Bet.Price, Stake: bet.Bet.Stake,
	}
	if err := w.sdk.Send(client.Call{Request: request, Done: done}); err != nil {
		done(client.Result{Err: err})
	}
}

func (w *wallet) settle(ctx context.Context) {
	for first := range w.placed {
		markets, accounts, ids := keysOf(topUp([]*history.Entry{first}, w.placed, walletBatch))
		deleted, err := w.pool.Exec(ctx, walletSettle, markets, accounts, ids)
		if err != nil {
			w.failure.Store(&err)
		}
		w.settled.Add(deleted.RowsAffected())
	}
}

func keysOf(batch []*history.Entry) (markets, accounts, ids []string) {
	for _, bet := range batch {
		markets = append(markets, bet.Market)
		accounts = append(accounts, bet.Account)
		ids = append(ids, bet.RequestID)
	}
	return markets, accounts, ids
}

// stored also checks that what has left the accounts is what Homeward took, or is still held.
func (w *wallet) stored(ctx context.Context) (int64, error) {
	w.stop()
	var left int64
	err := w.pool.QueryRow(ctx, "SELECT ((SELECT sum(available) FROM accounts) + (SELECT coalesce(sum(amount), 0) FROM holds))::bigint").Scan(&left)
	if failure := w.failure.Load(); failure != nil {
		err = errors.Join(err, *failure)
	}
	if gone := int64(w.workload.Accounts)*walletFunds - left; err == nil && gone != w.staked.Load() {
		err = fmt.Errorf("%d has left the accounts, and %d was staked", gone, w.staked.Load())
	}
	return w.settled.Load(), err
}

func (w *wallet) disconnect() {
	if w.sdk != nil {
		w.sdk.Close()
	}
	if w.stop != nil {
		w.stop()
	}
	w.postgres.disconnect()
	if w.rig != nil {
		w.rig.Close()
	}
}
