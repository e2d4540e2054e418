package export

import (
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-odds/homeward/test/harness"
)

// database is a PostgreSQL that lasts for one test.
type database struct {
	t    *testing.T
	url  string
	conn *pgx.Conn
	// dir and owner are those of its programs.
	dir   string
	owner *syscall.Credential
}

func startPostgres(t *testing.T) *database {
	// The test's own folder is closed to the user that PostgreSQL may have to run as.
	dir, err := os.MkdirTemp("", "homeward-postgres-")
	harness.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	owner := unprivileged(t, dir)
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(harness.Need(t, program, "postgresql", "/usr/lib/postgresql/*/bin"), args...)
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: owner}
		return cmd
	}
	data, address := filepath.Join(dir, "data"), harness.FreeAddress(t)
	host, port, _ := net.SplitHostPort(address)
	harness.Run(t, command("initdb", "--no-sync", "--auth=trust", "--username=ledger", data))
	harness.Serve(t, command("postgres", "-D", data, "-h", host, "-p", port, "-k", dir))

	db := &database{t: t, url: "postgres://ledger@" + address + "/postgres", dir: dir, owner: owner}
	harness.Await(t, "PostgreSQL to start", func() (err error) {
		db.conn, err = pgx.Connect(t.Context(), db.url)
		return err
	})
	return db
}

// unprivileged gives dir to a user other than root, as whom PostgreSQL refuses to run.
// It returns nil if this process will do.
func unprivileged(t *testing.T, dir string) *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	harness.Must(t, err)
	uid, _ := strconv.Atoi(nobody.Uid)
	gid, _ := strconv.Atoi(nobody.Gid)
	harness.Must(t, os.Chown(dir, uid, gid))
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

// number returns the one value that a query selects.
func (db *database) number(query string, args ...any) (n int64) {
	db.t.Helper()
	harness.Must(db.t, db.conn.QueryRow(db.t.Context(), query, args...).Scan(&n))
	return n
}

// awaitRecords waits until the export has written at least so many, and returns how many.
func (db *database) awaitRecords(want int64) (have int64) {
	db.t.Helper()
	harness.Await(db.t, "the export to get further", func() error {
		if err := db.conn.QueryRow(db.t.Context(), "SELECT count(*) FROM homeward.records").Scan(&have); err != nil {
			return err
		}
		return harness.Expect(have >= want, "it has %d records of %d", have, want)
	})
	return have
}
