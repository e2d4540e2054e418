package archive_test

import (
	"context"
	"io/fs"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// private is a store with a folder that this user may not read.
type private struct {
	archive.Store
	folder string
}

func (p private) List(ctx context.Context, folder, after string) ([]archive.Object, error) {
	if strings.HasPrefix(folder, p.folder) {
		return nil, fs.ErrPermission
	}
	return p.Store.List(ctx, folder, after)
}

func TestAFolderThatCannotBeListedMayHoldTheNewerCluster(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	r.store.Files["lost+found/1"] = nil
	_, err := archive.Inspect(t.Context(), "the store", private{r.store, "lost+found"})
	must(t, err)
	r.store.Files["newer/store.json"] = nil
	_, err = archive.Inspect(t.Context(), "the store", private{r.store, "newer"})
	mustSay(t, err, "cannot tell whether the folder newer holds a cluster")
}

// Every disk was put back, under a release that then overwrote the receipts. What was lost never reached a volume.
func TestAHistoryThatLiesOnlyInOldPiecesIsSeen(t *testing.T) {
	r := newRegion(t)
	r.rounds(1)
	r.logs[firstShard].Entries = r.logs[firstShard].Entries[:32]
	for _, name := range r.store.Names("receipts/") {
		delete(r.store.Files, name)
	}
	r.nodes = []*node{r.boot(r.nodes[0].Self)}
	for range 5 {
		r.grow(10)
		r.rounds(1)
	}
	_, err := r.read()
	mustSay(t, err, "has no receipt, and ends at entry 35")
}
