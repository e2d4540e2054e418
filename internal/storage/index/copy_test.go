package index

import (
	"slices"
	"testing"
)

// A replica that boots in the middle of its rebuild opens no index, so nothing else would make the folder again.
func TestEveryRunIsLackingIfTheShardsFolderIsGone(t *testing.T) {
	d := newDisk(t, 1)
	defer d.close()
	x := d.open()
	must(t, d.fs.RemoveAll(x.dir))

	offered := []RunFile{{Name: span{0, 9}.fileName(), Size: 100, Last: 9}}
	if lacking, err := d.store.Select(x.id, offered); err != nil || !slices.Equal(lacking, offered) {
		t.Fatalf("Select = %v, %v; want %v", lacking, err, offered)
	}
}
