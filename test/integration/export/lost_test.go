package export

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The machine of an export is lost in the middle of a write, so PostgreSQL hears nothing more from it,
// not even a reset. The export that replaces it must get going, at the latest when it is started again.
func TestAnExportLostDuringACopyLocksNoOtherOut(t *testing.T) {
	t.Parallel()
	db, c := startPostgres(t), harness.Start(t, rig.Options{})
	c.Load(mixed(time.Second))()

	lost := exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--follow", "--postgres", silentFromTheFirstCopy(t, db.url))
	harness.Must(t, lost.Start())
	const copying = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ILIKE 'copy %'"
	harness.Await(t, "the export to be writing", func() error { return harness.Expect(db.number(copying) == 1, "it is not") })
	lost.Process.Kill()
	lost.Wait()

	var out []byte
	var err error
	for range 2 { // Each try is twice the 30 s after which a lost export's lock should have gone.
		ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Patience)
		out, err = exec.CommandContext(ctx, harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url).CombinedOutput()
		if cancel(); err == nil {
			return
		}
	}
	t.Fatalf("two minutes on, no other export can begin (%d still in COPY): %v\n%s", db.number(copying), err, out)
}

// silentFromTheFirstCopy returns a way to the database that carries nothing more to it after the
// first COPY has begun, and never closes.
func silentFromTheFirstCopy(t *testing.T, database string) string {
	address, err := url.Parse(database)
	harness.Must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	server, err := net.Dial("tcp", address.Host)
	harness.Must(t, err)
	t.Cleanup(func() {
		listener.Close()
		server.Close()
	})
	go func() {
		export, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			for b := make([]byte, 1<<16); ; {
				n, err := server.Read(b)
				if export.Write(b[:n]); err != nil {
					return
				}
			}
		}()
		for b := make([]byte, 1<<16); ; {
			n, err := export.Read(b)
			const end = "binary;\x00"
			if at := bytes.Index(b[:n], []byte("from stdin "+end)); at >= 0 {
				server.Write(b[:at+len("from stdin "+end)])
				return
			}
			if server.Write(b[:n]); err != nil {
				return
			}
		}
	}()
	address.Host, address.RawQuery = listener.Addr().String(), "sslmode=disable"
	return address.String()
}

func TestAMigrationBehindALongReportEndsAndNamesIt(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	harness.Must(t, db.openSink().Close())
	_, err := db.conn.Exec(t.Context(), dropReversals)
	harness.Must(t, err)
	_, err = db.conn.Exec(t.Context(), "BEGIN; SELECT FROM homeward.records")
	harness.Must(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Patience)
	defer cancel()
	_, err = export.ToPostgres(ctx, db.url, "homeward")
	harness.Must(t, harness.Mentions(fmt.Sprint(err), fmt.Sprintf("(pid %d)", db.conn.PgConn().PID())))

	_, err = db.conn.Exec(t.Context(), "COMMIT")
	harness.Must(t, err)
	db.openSink()
}
