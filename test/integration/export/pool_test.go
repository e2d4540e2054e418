package export

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/test/harness"
)

// behindPool returns the database as it is through PgBouncer, whose clients all take turns in one session.
func (db *database) behindPool() *database {
	t, address, server := db.t, harness.FreeAddress(db.t), db.conn.Config()
	host, port, _ := net.SplitHostPort(address)
	harness.Must(t, os.WriteFile(filepath.Join(db.dir, "pool.ini"), fmt.Appendf(nil, `[databases]
postgres = host=%s port=%d user=ledger
[pgbouncer]
listen_addr = %s
listen_port = %s
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 1
`, server.Host, server.Port, host, port), 0o644))
	cmd := exec.Command(harness.Need(t, "pgbouncer", "pgbouncer", "/usr/sbin"), "pool.ini")
	cmd.Dir, cmd.SysProcAttr = db.dir, &syscall.SysProcAttr{Credential: db.owner}
	harness.Serve(t, cmd)

	pool := &database{t: t, url: "postgres://ledger@" + address + "/postgres"}
	harness.Await(t, "PgBouncer to start", func() (err error) {
		pool.conn, err = pgx.Connect(t.Context(), pool.url+"?default_query_exec_mode=exec")
		return err
	})
	t.Cleanup(func() { pool.conn.Close(t.Context()) })
	return pool
}

func TestThroughAPoolAnExportNeitherLeavesNorNeedsAnythingInItsSession(t *testing.T) {
	db := startPostgres(t)
	pool, sinks, position := db.behindPool(), map[string]export.Sink{}, uint64(0)
	for _, schema := range []string{"homeward", "other"} {
		sink, err := export.ToPostgres(t.Context(), pool.url, schema)
		harness.Must(t, err)
		defer sink.Close()
		sinks[schema] = sink
	}
	write := func() {
		t.Helper()
		position++
		for schema, sink := range sinks {
			record := &client.Record{Market: "north." + schema, Position: position, Kind: client.KindBet, Outcome: client.Aborted, DecidedAt: timestamppb.Now()}
			harness.Must(t, sink.Write(t.Context(), &client.FeedPage{Records: []*client.Record{record}, Cursor: fmt.Sprint(position)}))
			if n := db.number("SELECT count(*) FROM "+schema+".records WHERE market = $1", record.Market); n != int64(position) {
				t.Fatalf("the schema %s has %d of its %d rows", schema, n, position)
			}
		}
	}
	write()
	for _, left := range []string{"pg_settings WHERE source = 'session' AND name <> 'application_name'", "pg_prepared_statements", "pg_locks WHERE locktype = 'advisory'"} {
		if n := pool.number("SELECT count(*) FROM " + left); n != 0 {
			t.Errorf("another client finds %d in %s", n, left)
		}
	}
	for _, byAnother := range []string{
		"SET search_path = other",
		"CREATE TEMPORARY TABLE records (LIKE homeward.records)",
		"SET default_transaction_read_only = on",
		"DISCARD ALL", // It leaves the session as a new one would be.
	} {
		_, err := pool.conn.Exec(t.Context(), byAnother)
		harness.Must(t, err)
		write()
	}
}
