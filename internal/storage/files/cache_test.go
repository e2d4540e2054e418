package files

import "testing"

type countedFile struct {
	File
	open *int
}

func (f countedFile) Close() error {
	*f.open--
	return nil
}

func TestACacheClosesAFileOnceItIsNeitherKeptNorRead(t *testing.T) {
	var open, opened int
	whileOpening := func() {}
	c := NewCache(2, func(int) (File, error) {
		open, opened = open+1, opened+1
		whileOpening()
		return countedFile{open: &open}, nil
	})
	want := func(when string, wantOpen, wantOpened int) {
		if t.Helper(); open != wantOpen || opened != wantOpened {
			t.Fatalf("%s, %d files are open of %d, and not %d of %d", when, open, opened, wantOpen, wantOpened)
		}
	}
	use := func(key int, read func()) { _ = c.Use(key, func(File) error { read(); return nil }) }
	for _, key := range []int{1, 2, 1, 3, 2} {
		use(key, func() {})
	}
	want("with room for two", 2, 3)
	use(3, func() {
		c.Drop(3)
		want("while a dropped file is read", 2, 3)
	})
	want("after that", 1, 3)
	whileOpening = func() { c.Drop(4) }
	use(4, func() {})
	want("after a file was dropped as it was opened", 1, 4)
	c.Clear()
	want("in the end", 0, 4)
}
