package peers

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"path/filepath"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// postgresWriters is one for the hot market and sixteen for the rest. A market
// has one writer, because its row stays locked until the standby has the commit.
const postgresWriters = 17

// postgresSettings give it room for the whole run in memory, and no checkpoint
// during it. A server that has run for long recycles its log files, so a new one
// does not have to zero them. Durability is left at its defaults.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=",
	"shared_buffers=8GB", "wal_buffers=256MB", "work_mem=64MB", "max_wal_size=32GB", "checkpoint_timeout=30min",
	"wal_init_zero=off", "jit=off", "plan_cache_mode=force_generic_plan", "random_page_cost=1.1",
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=south",
}

// postgresSchema has no index by position. Readers would need one, and it would slow the writers.
const postgresSchema = `
SET LOCAL synchronous_commit = local;
CREATE TABLE markets (
	id text COLLATE "C" PRIMARY KEY,
	open boolean NOT NULL DEFAULT true,
	position bigint NOT NULL DEFAULT 0,
	escrow bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 50);
CREATE TABLE bets (
	market text COLLATE "C", position bigint NOT NULL, account text COLLATE "C", request_id text COLLATE "C",
	selection int, side smallint, price int, stake bigint, liability bigint, decided_at timestamptz DEFAULT now(),
	PRIMARY KEY (market, account, request_id)
)`

// postgresWrite moves each market on by its share of the batch, and numbers the
// bets from where it was, in one statement and so one round trip. A repeated key
// would fail the batch, and a real writer would then take a slower path.
const postgresWrite = `
WITH moved AS (
	UPDATE markets m SET position = m.position + t.bets, escrow = m.escrow + t.escrow
	FROM unnest($1::text[], $2::bigint[], $3::bigint[]) WITH ORDINALITY t (id, bets, escrow, slot)
	WHERE m.id = t.id AND m.open
	RETURNING t.slot, m.position - t.bets AS base
)
INSERT INTO bets (market, position, account, request_id, selection, side, price, stake, liability)
SELECT market, (ARRAY(SELECT base FROM moved ORDER BY slot))[b.slot] + rank, account, request_id, selection, side, price, stake, liability
FROM unnest($4::text[], $5::bigint[], $6::bigint[], $7::text[], $8::text[], $9::bigint[], $10::bigint[], $11::bigint[], $12::bigint[], $13::bigint[])
	b (market, slot, rank, account, request_id, selection, side, price, stake, liability)`

// postgresCheck counts the bets, and the markets whose positions or escrow do not fit them.
const postgresCheck = `
SELECT coalesce(sum(b.bets), 0)::bigint, count(*) FILTER (WHERE (m.position, m.position, m.position, m.escrow)
	<> (coalesce(b.bets, 0), coalesce(b.positions, 0), coalesce(b.last, 0), coalesce(b.escrow, 0)))
FROM markets m LEFT JOIN (
	SELECT market, count(*) AS bets, count(DISTINCT position) AS positions, max(position) AS last, sum(liability) AS escrow FROM bets GROUP BY market
) b ON b.market = m.id`

// postgres is a primary in North with a synchronous standby in South.
type postgres struct {
	bin  string
	hot  string
	pool *pgxpool.Pool
}

// Postgres returns the newest PostgreSQL that Debian's packages have installed.
func Postgres() (System, error) {
	bin, err := findPostgres()
	return &postgres{bin: bin}, err
}

func findPostgres() (bin string, err error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres")
	if len(found) == 0 {
		return "", errors.New("PostgreSQL is not installed: apt-get install postgresql")
	}
	return filepath.Dir(found[len(found)-1]), nil
}

func (p *postgres) start(ctx context.Context, on *machine, markets []string) error {
	p.hot = markets[0]
	if err := p.startServers(ctx, on, postgresWriters); err != nil {
		return err
	}
	if _, err := p.pool.Exec(ctx, postgresSchema); err != nil {
		return err
	}
	if _, err := p.pool.Exec(ctx, "INSERT INTO markets (id) SELECT unnest($1::text[])", markets); err != nil {
		return err
	}
	_, err := p.pool.Exec(ctx, "VACUUM ANALYZE markets")
	return err
}

func (p *postgres) startServers(ctx context.Context, on *machine, connections int) error {
	addresses, err := freeAddresses(2)
	if err != nil {
		return err
	}
	if err := on.dropRootTo("postgres"); err != nil {
		return err
	}
	if err := p.startPrimary(ctx, on, addresses[0], connections); err != nil {
		return err
	}
	return p.startStandby(ctx, on, addresses[0], addresses[1])
}

func (p *postgres) startPrimary(ctx context.Context, on *machine, address string, connections int) (err error) {
	if err := on.do(ctx, filepath.Join(p.bin, "initdb"), "--no-sync", "--auth=trust", "--username=bench", "--locale=C", on.path("north")); err != nil {
		return err
	}
	if err := p.serve(on, "north", address); err != nil {
		return err
	}
	url := fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d", postgresURL(address), connections)
	if p.pool, err = pgxpool.New(ctx, url); err != nil {
		return err
	}
	if err := await(ctx, "the primary", p.pool.Ping); err != nil {
		return err
	}
	p.pool.Reset()
	return nil
}

func (p *postgres) startStandby(ctx context.Context, on *machine, primary, address string) error {
	far, err := on.behindRelay(primary, delays.RTT)
	if err != nil {
		return err
	}
	err = on.do(ctx, filepath.Join(p.bin, "pg_basebackup"), "--write-recovery-conf", "--checkpoint=fast", "--create-slot", "--slot=south",
		"--dbname="+postgresURL(far)+"&application_name=south", "--pgdata="+on.path("south"))
	if err != nil {
		return err
	}
	if err := p.serve(on, "south", address); err != nil {
		return err
	}
	return await(ctx, "a synchronous standby", func(ctx context.Context) error {
		return p.pool.QueryRow(ctx, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'").Scan(new(int))
	})
}

func (p *postgres) serve(on *machine, site, address string) error {
	_, port, _ := net.SplitHostPort(address)
	args := []string{"-D", on.path(site), "-p", port}
	for _, setting := range postgresSettings {
		args = append(args, "-c", setting)
	}
	return on.serve(site, filepath.Join(p.bin, "postgres"), args...)
}

func postgresURL(address string) string {
	return "postgres://bench@" + address + "/postgres?sslmode=disable"
}

func (p *postgres) batching() batching {
	seed := maphash.MakeSeed()
	return batching{queues: postgresWriters, writersPerQueue: 1, maxBatch: 20_000, queueOf: func(market string) int {
		if market == p.hot {
			return 0
		}
		return 1 + int(maphash.String(seed, market)%(postgresWriters-1))
	}}
}

func (p *postgres) write(ctx context.Context, batch []*history.Entry) error {
	var ids, market, account, requestID []string
	var bets, escrow, slot, rank, selection, side, price, stake, owed []int64
	slots := map[string]int{}
	for _, b := range batch {
		i, met := slots[b.Market]
		if !met {
			i, slots[b.Market] = len(ids), len(ids)
			ids, bets, escrow = append(ids, b.Market), append(bets, 0), append(escrow, 0)
		}
		bets[i]++
		escrow[i] += liability(b.Bet)
		market, account, requestID = append(market, b.Market), append(account, b.Account), append(requestID, b.RequestID)
		slot, rank = append(slot, int64(i+1)), append(rank, bets[i])
		selection, side = append(selection, int64(b.Bet.Selection)), append(side, int64(b.Bet.Side))
		price, stake, owed = append(price, int64(b.Bet.Price)), append(stake, b.Bet.Stake), append(owed, liability(b.Bet))
	}
	_, err := p.pool.Exec(ctx, postgresWrite, ids, bets, escrow, market, slot, rank, account, requestID, selection, side, price, stake, owed)
	return err
}

func (p *postgres) stored(ctx context.Context) (bets int64, err error) {
	var wrong int64
	if err = p.pool.QueryRow(ctx, postgresCheck).Scan(&bets, &wrong); err == nil && wrong > 0 {
		err = fmt.Errorf("%d markets have a gap in their positions, or the wrong escrow", wrong)
	}
	return bets, err
}

func (p *postgres) disconnect() {
	if p.pool != nil {
		p.pool.Close()
	}
}
