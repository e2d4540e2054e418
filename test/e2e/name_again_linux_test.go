package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

// The old copy of the folder still has the removed machine's certificate, which a node that missed the add would turn away.
func TestANameThatIsUsedAgainGetsACertificateFromAfterItsRemoval(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.mustAdd("witness-2")
	old := filepath.Join(t.TempDir(), "cluster")
	must(t, os.CopyFS(filepath.Join(old, "witness-2", "credentials"), os.DirFS(filepath.Join(f.dir, "witness-2", "credentials"))))
	for _, name := range []string{bootstrap.ConfigFile, bootstrap.ClientFile, bootstrap.CAKeyFile, credentials.CAFile} {
		must(t, os.Link(filepath.Join(f.dir, name), filepath.Join(old, name))) // Commands replace these files, and never edit them.
	}
	time.Sleep(time.Second) // Certificates are dated to the second.
	removing := time.Now().Truncate(time.Second)
	f.operate("node remove witness-2")
	f.wipe("witness-2")

	said, err := f.add("again", old, "witness-2", f.host("witness-2"))
	must(t, expect(err == nil, "the second add ended with %v:\n%s", err, said))
	text, err := os.ReadFile(filepath.Join(old, "witness-2", "credentials", credentials.CertificateFile))
	must(t, err)
	chain, err := credentials.ParseAuthorities(text)
	must(t, err)
	dated := credentials.IssuedAt(chain[0])
	must(t, expect(!dated.Before(removing), "the certificate is dated %v, and the removal began at %v", dated, removing))
}
