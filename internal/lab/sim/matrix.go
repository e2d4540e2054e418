package sim

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Layout is how many voters a shard has in each region, and at the witness.
type Layout struct{ Copies, Seats int }

// Layouts lists those that the matrix plays.
var Layouts = []Layout{{1, 1}, {2, 1}, {2, 3}}

func (l Layout) String() string { return fmt.Sprintf("%d+%[1]d+%d", l.Copies, l.Seats) }

// voters lists the nodes of a cluster that has none to spare.
func (l Layout) voters() []topology.NodeID {
	var voters []topology.NodeID
	for _, site := range allSites {
		count := l.Copies
		if site == topology.Witness {
			count = l.Seats
		}
		for number := 1; number <= count; number++ {
			voters = append(voters, topology.Node(site, number))
		}
	}
	return voters
}

// Cell is one lasting fault, or one and then another, in one layout.
type Cell struct {
	Layout Layout
	faults []lastingFault
}

// String names the cell, as in 2+2+1/cut@north:south/dead@witness-1.
func (c Cell) String() string {
	parts := []string{c.Layout.String()}
	for _, f := range c.faults {
		parts = append(parts, f.String())
	}
	return strings.Join(parts, "/")
}

// FindCell takes the name of any cell, even one that the matrix leaves out for its symmetry.
func FindCell(name string) (Cell, bool) {
	for _, layout := range Layouts {
		for _, c := range layout.cells() {
			if c.String() == name {
				return c, true
			}
		}
	}
	return Cell{}, false
}

// cells lists each fault alone, and then each pair in both orders.
func (l Layout) cells() []Cell {
	faults := l.lastingFaults()
	var cells []Cell
	for _, f := range faults {
		cells = append(cells, Cell{l, []lastingFault{f}})
	}
	for _, first := range faults {
		for _, second := range faults {
			if second.addsTo(first) {
				cells = append(cells, Cell{l, []lastingFault{first, second}})
			}
		}
	}
	return cells
}

// redundant reports whether another cell is the same but for the names of its nodes. Each
// region is home to one shard, so the regions mirror each other. And the witness's nodes
// are alike until a fault has given one of them a part to play.
func (c Cell) redundant() bool {
	if n := c.faults[0].node; n != 0 && n.Site() == topology.Witness && n.Number() > 1 {
		return true
	}
	return c.mirrored().String() < c.String()
}

func (c Cell) mirrored() Cell {
	mirror := Cell{Layout: c.Layout}
	for _, f := range c.faults {
		mirror.faults = append(mirror.faults, f.mirrored())
	}
	return mirror
}

// Matrix checks that a slow part is never worse than a dead one. It plays every lasting
// fault, alone and in pairs, under a steady load. Its zero value selects every cell.
type Matrix struct {
	Layout  string         // Only this one, such as 2+2+1.
	Class   Class          // Only the cells whose faults leave this.
	Singles bool           // No pairs.
	Only    *regexp.Regexp // Only the cells whose names match.
	Sample  int            // Only one pair in so many, for a quick look.
	// Parts, unless zero, shares the cells among so many machines. This is number Part, from 1.
	Part, Parts int

	Seed    uint64 // With a cell's name, it decides the timing of everything.
	Workers int
}

// Cells lists those that are selected.
func (m Matrix) Cells() []Cell {
	var cells []Cell
	for _, layout := range Layouts {
		if m.Layout == "" || m.Layout == layout.String() {
			cells = append(cells, layout.cells()...)
		}
	}
	return slices.DeleteFunc(cells, func(c Cell) bool { return c.redundant() || !m.selects(c) })
}

func (m Matrix) selects(c Cell) bool {
	switch {
	case m.Only != nil && !m.Only.MatchString(c.String()):
		return false
	case m.Parts > 0 && int(c.seed(1)%uint64(m.Parts)) != m.Part-1:
		return false
	case m.Class != "" && m.Class != c.Class():
		return false
	case len(c.faults) == 1:
		return true
	}
	return !m.Singles && c.seed(0)%uint64(max(1, m.Sample)) == 0
}

// Run plays the cells, until they are done or ctx is. It reports them in the order of Cells.
func (m Matrix) Run(ctx context.Context, report func(CellResult)) {
	cells := m.Cells()
	results := make([]chan CellResult, len(cells))
	for i := range results {
		results[i] = make(chan CellResult, 1)
	}
	var (
		taken   atomic.Int64
		workers sync.WaitGroup
	)
	defer workers.Wait()
	for range max(1, m.Workers) {
		workers.Go(func() {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(cells) {
					return
				}
				results[i] <- cells[i].Play(m.Seed, nil)
			}
		})
	}
	for _, result := range results {
		select {
		case r := <-result:
			report(r)
		case <-ctx.Done():
			return
		}
	}
}
