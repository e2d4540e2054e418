package export

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5"
)

// Whatever restarts an export can do nothing for one that hangs.
func TestADatabaseThatIsSilentFromTheStartEndsTheExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, err := pgx.ParseConfig("postgres://ledger@127.0.0.1/reports?sslmode=disable")
		if err != nil {
			t.Fatal(err)
		}
		settings.DialFunc = func(context.Context, string, string) (net.Conn, error) {
			conn, _ := net.Pipe()
			return conn, nil
		}
		if _, err := openPostgres(t.Context(), settings, "homeward"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
