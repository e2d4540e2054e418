package knownissue

import "testing"

// marked stands in for a marked test, which may fail without failing the real one.
type marked struct {
	testing.TB
	failed  bool
	cleanup func()
}

func (m *marked) Cleanup(f func())      { m.cleanup = f }
func (m *marked) Errorf(string, ...any) { m.failed = true }
func (m *marked) Failed() bool          { return m.failed }

func TestOnlyMissesWithinTheCeilingsAreExcused(t *testing.T) {
	known := func(i *Issue) { i.Miss(true, "late") }
	for name, test := range map[string]struct {
		body  func(testing.TB, *Issue)
		fails bool
	}{
		"the known miss":      {func(_ testing.TB, i *Issue) { known(i) }, false},
		"as often as allowed": {func(_ testing.TB, i *Issue) { known(i.Times(2)); known(i) }, false},
		"no miss":             {func(testing.TB, *Issue) {}, true},
		"too often":           {func(_ testing.TB, i *Issue) { known(i); known(i) }, true},
		"a worse miss":        {func(_ testing.TB, i *Issue) { i.Miss(false, "very late") }, true},
		"another failure too": {func(t testing.TB, i *Issue) { known(i); t.Errorf("a key is decided twice") }, true},
	} {
		m := &marked{TB: t}
		test.body(m, Open(m, "example"))
		if m.cleanup(); m.failed != test.fails {
			t.Errorf("%s: failed is %v", name, m.failed)
		}
	}
}
