package keyed

import "math/bits"

// Amounts is a hash table from short names to numbers, for millions of them. Nothing leaves it. The zero value is empty.
//
// Unlike a map, it holds no pointer for each name, so the garbage collector does not look inside, and
// its cache misses can be prefetched. The caller supplies the hashes, and the names are compared all the same.
type Amounts struct {
	// parts has one table until that is large, and then manyParts. Each grows by itself, so no Set has to move more than
	// a small share of the cells. They fill at the same rate, so their sizes differ: or they would all grow within a moment.
	parts []part
	names [][]byte // Chunks of names, each after its length.
	bytes int
}

// part uses linear probing, and is at most three quarters full.
type part struct {
	cells []amountCell
	used  int
}

type amountCell struct {
	amount int64
	hash   uint32 // Its low bits choose the part, and its high bits the cell. Zero in an empty cell.
	name   uint32 // The chunk, and then the offset in nameChunkBits.
}

const (
	amountCellSize = 16
	smallestPart   = 4
	largestAlone   = 16 << 10
	manyParts      = 256
	smallestOfMany = 64 // The largest has nearly twice as many cells.
	nameChunkBits  = 16
)

// MaxAmountsBytes is how large a table may become. Beyond it, a cell could not say where its name is.
const MaxAmountsBytes = 1<<31 - 1

func shortHash(hash uint64) uint32 { return max(uint32(hash>>32), 1) }

func (a *Amounts) part(hash uint32) *part { return &a.parts[int(hash)&(len(a.parts)-1)] }

func (p *part) home(hash uint32) int {
	i, _ := bits.Mul32(hash, uint32(len(p.cells)))
	return int(i)
}

// seek returns the first cell from i on that is empty or has the hash.
func (p *part) seek(i int, hash uint32) int {
	for ; ; i++ {
		if i == len(p.cells) {
			i = 0
		}
		if h := p.cells[i].hash; h == hash || h == 0 {
			return i
		}
	}
}

// cell returns a name's cell, or the empty one that it would get.
func (a *Amounts) cell(hash uint32, name string) *amountCell {
	p := a.part(hash)
	for i := p.seek(p.home(hash), hash); ; i = p.seek(i+1, hash) {
		c := &p.cells[i]
		if c.hash == 0 {
			return c
		}
		if stored := a.nameOf(c); string(stored[1:][:stored[0]]) == name {
			return c
		}
	}
}

// nameOf returns the rest of a chunk, from the length of a cell's name on.
func (a *Amounts) nameOf(c *amountCell) []byte {
	return a.names[c.name>>nameChunkBits][c.name%(1<<nameChunkBits):]
}

// Bytes returns the memory that its cells and names take.
func (a *Amounts) Bytes() int { return a.bytes }

// Get returns a name's amount, if it has one.
func (a *Amounts) Get(hash uint64, name string) (amount int64, ok bool) {
	if a.parts == nil {
		return 0, false
	}
	c := a.cell(shortHash(hash), name)
	return c.amount, c.hash != 0
}

// Set gives an amount to a name of up to 255 bytes, which it copies.
func (a *Amounts) Set(hash uint64, name string, amount int64) {
	if a.parts == nil {
		a.parts = []part{a.newPart(smallestPart)}
	}
	short := shortHash(hash)
	c := a.cell(short, name)
	if c.amount = amount; c.hash == 0 {
		c.hash, c.name = short, a.addName(name)
		a.filled(a.part(short))
	}
}

func (a *Amounts) addName(name string) uint32 {
	last := len(a.names) - 1
	if last < 0 || len(a.names[last])+1+len(name) > 1<<nameChunkBits {
		size := min(len(a.names), 1) << nameChunkBits // The first chunk starts small, since most tables stay so.
		a.names, last = append(a.names, make([]byte, 0, size)), last+1
		a.bytes += size
	}
	chunk := a.names[last]
	a.names[last] = append(append(chunk, byte(len(name))), name...)
	a.bytes += cap(a.names[last]) - cap(chunk)
	return uint32(last<<nameChunkBits | len(chunk))
}

func (a *Amounts) newPart(cells int) part {
	a.bytes += cells * amountCellSize
	return part{cells: make([]amountCell, cells)}
}

// filled counts a new cell, and makes room for the next.
func (a *Amounts) filled(p *part) {
	old := p.cells
	if p.used++; 4*p.used <= 3*len(old) {
		return
	}
	a.bytes -= len(old) * amountCellSize
	if len(a.parts) == 1 && len(old) == largestAlone {
		a.parts = make([]part, manyParts)
		for i := range a.parts {
			a.parts[i] = a.newPart(smallestOfMany + smallestOfMany*i/manyParts)
		}
	} else {
		*p = a.newPart(2 * len(old))
	}
	for _, c := range old {
		if c.hash != 0 {
			to := a.part(c.hash)
			to.cells[to.seek(to.home(c.hash), 0)] = c
			a.filled(to)
		}
	}
}

// PrefetchCell asks for the cache line at which a search for hash begins.
func (a *Amounts) PrefetchCell(p *Prefetcher, hash uint64) {
	if short := shortHash(hash); a.parts != nil {
		in := a.part(short)
		AddFirst(p, &in.cells[in.home(short)], 1)
	}
}

// PrefetchName asks for the name that the search will compare, once that line has been loaded.
func (a *Amounts) PrefetchName(p *Prefetcher, hash uint64) {
	if short := shortHash(hash); a.parts != nil {
		in := a.part(short)
		if c := &in.cells[in.seek(in.home(short), short)]; c.hash != 0 {
			p.Add(&a.nameOf(c)[0])
		}
	}
}
