package index

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestRowsOfEveryLengthSurviveAMerge(t *testing.T) {
	const longest = 1500
	rowOfLength := func(n int) ledger.Row {
		return ledger.Row{Hash: uint64(tagOf(uint64(n / 3))), ID: fmt.Sprintf("m%04d", n), Value: bytes.Repeat([]byte{byte(n)}, n)}
	}
	d := newDisk(t, 0)
	x, _ := d.start()
	for part := range mergeWidth {
		c := ledger.Checkpoint{Applied: uint64(part + 1), State: []byte{0}}
		for n := part; n < longest; n += mergeWidth {
			c.Rows = append(c.Rows, rowOfLength(n))
		}
		must(t, x.Checkpoint(c))
		d.tasks.Advance(time.Minute)
	}
	if x, _ = d.start(); len(x.runs) != 1 {
		t.Fatalf("there are %d runs", len(x.runs))
	}
	for n := range longest {
		var got [][]byte
		want := rowOfLength(n)
		must(t, x.Rows(want.Hash, want.ID, allEntries, func(value []byte) bool {
			got = append(got, bytes.Clone(value))
			return true
		}))
		if len(got) != 1 || !bytes.Equal(got[0], want.Value) {
			t.Fatalf("a row of %d bytes came back as %x", n, got)
		}
	}
}

func TestAClosedMarketWithManyRemovedSelectionsHidesNoOther(t *testing.T) {
	for _, removed := range []uint32{45, 135, schema.MaxRemoved} {
		o := newThinOwner(t, func(t *Tuning) { t.PageBytes, t.CheckpointWork = pageSize, 1000 })
		firsts := map[schema.Request]schema.Record{}
		for i := range 40 {
			market := fmt.Sprint("m", i)
			create := opening(market)
			create.Rules.Selections = math.MaxUint32
			if firsts[betOn(market, 0)] = o.send(create, betOn(market, 0)); i%8 == 0 {
				o.send(removing(market, removed))
			}
			o.send(closing(market))
		}
		for _, step := range []func(){o.restart, o.age} {
			step()
			for req, first := range firsts {
				o.retry(req, first)
			}
		}
	}
}

// removing takes away the selections with the longest numbers.
func removing(market string, count uint32) schema.Request {
	var list []uint32
	for i := range count {
		list = append(list, math.MaxUint32-i)
	}
	return schema.Request{
		Op: schema.Amend, Key: schema.Key{Market: "north." + market, RequestID: "amend"}, MarketVersion: 1,
		Amends: schema.RuleRemoved, Rules: schema.Rules{Removed: schema.SelectionsOf(list...)},
	}
}

// Each page is spoiled in turn, and given the checksum of its new bytes.
func TestAMalformedPageWithAGoodChecksumIsDamage(t *testing.T) {
	for page, pages := uint64(0), uint64(1); page < pages; page++ {
		d := newDisk(t, 0)
		x, _ := d.start()
		d.grow(x, mergeWidth-1, 200)
		r := x.runs[1]
		content := d.files()[r.path]
		pages = r.pages()
		body := content[page*r.pageSize:][:r.pageSize-wordSize]
		body[1]-- // Its last item now runs past its end.
		wire.Word(body, r.checksum(body, page*r.pageSize))
		d.close()
		d.write(r.path, content)
		x, last := d.start()
		if err := findAll(t, x, last); !errors.Is(err, ErrDamaged) {
			t.Fatalf("page %d: a lookup gave %v", page, err)
		}
	}
}

func TestAMergeTakesLeavesOutOfOrderForDamage(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 200)
	r := x.runs[1]
	content := d.files()[r.path]
	second := content[r.pageSize:][:r.pageSize-wordSize]
	copy(second, content)
	wire.Word(second, r.checksum(second, r.pageSize))
	d.close()
	d.write(r.path, content)
	x, _ = d.start()
	if d.grow(x, 1, 200); d.store.DamagedRuns() != 1 || d.store.Err() != nil {
		t.Fatalf("%d runs are damaged, and the index has the error %v", d.store.DamagedRuns(), d.store.Err())
	}
}

func TestARunOfFormat6IsReplacedByAReplay(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, 3, 100)
	for i, version := range []uint64{5, untrustedFormat} {
		d.setVersion(x.runs[i], version)
	}
	if _, last := d.start(); last != 100 || len(d.files()) != 1 {
		t.Fatalf("restored entry %d from %d files, want only the run of format 5", last, len(d.files()))
	}
}

func (d *disk) setVersion(r *run, version uint64) {
	old := r.footer
	old.version = version
	d.write(r.path, append(d.files()[r.path][:r.footerAt()], old.encode()...))
}
