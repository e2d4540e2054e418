package volume

import (
	"bytes"
	"cmp"
	"math"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Check reads every byte of a file, a step at a time. It goes on past damage, so that it finds all of it.
type Check struct {
	// Err is the first failure so far.
	Err error
	// Lost lists the entries that cannot be read. Damage to the keys costs none.
	Lost []Range

	r       *Reader
	proof   *proof // Nil for a check of the checksums alone.
	covered int64  // The bytes in the parts so far.

	place     int  // Among the directories: those of the blocks, and then those of the key pages.
	directory refs // At that place, once it has been read.
	next      int  // In that directory.
}

// proof is what the entries say that the rest of the file must be.
type proof struct {
	summary Summary
	visit   func(shardlog.Entry) error

	keys    blockKeys
	balance uint64 // The sum of the records' numbers, mixed, less that of the key pages'. It needs no memory, and no sort.
	lastKey uint64
}

// Scrub begins a check of the checksums, which shows that the file is as it was written.
func (r *Reader) Scrub() *Check { return &Check{r: r} }

// Prove begins a check that trusts no checksum. It computes the hash chain from Prev to End, and shows that Find finds
// every record. Unless visit is nil, it is shown each entry before the first failure, and must keep none of its memory.
func (r *Reader) Prove(visit func(shardlog.Entry) error) *Check {
	return &Check{r: r, proof: &proof{summary: Summary{Shard: r.Shard, Prev: r.Prev, End: r.Prev, Whole: r.Whole}, visit: visit}}
}

// Run does all the steps, or those up to the first failure, and returns Err.
func (c *Check) Run() error {
	for done := false; !done && c.Err == nil; {
		_, done = c.Step(1 << 20)
	}
	return c.Err
}

// Step reads up to about maxBytes, and returns how many.
func (c *Check) Step(maxBytes int) (read int64, done bool) {
	r, before := c.r, c.covered
	if c.step(maxBytes); c.next == c.directory.count() {
		c.place, c.directory, c.next = c.place+1, nil, 0
	}
	if done = c.place == r.blocks.count()+r.keyPages.count(); done {
		c.Err = cmp.Or(c.Err, c.conclude())
	}
	return c.covered - before, done
}

func (c *Check) step(maxBytes int) {
	r := c.r
	ofBlocks := c.place < r.blocks.count()
	if c.directory == nil {
		directories, place := r.blocks, c.place
		if !ofBlocks {
			directories, place = r.keyPages, place-r.blocks.count()
		}
		c.covered += directories.at(place).size
		directory, err := r.readDirectory(directories, place, nil)
		if err != nil && ofBlocks {
			c.lose(r.rangeOfDirectory(place), err)
		}
		if c.Err = cmp.Or(c.Err, err); err != nil {
			return
		}
		c.directory = directory
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	r.eachPart(d, c.directory, c.next, math.MaxUint64, maxBytes, func(place int, part []byte, err error) bool {
		c.next, c.covered = place+1, c.covered+c.directory.at(place).size
		proving := c.proof != nil && c.Err == nil
		var holds Range
		if ofBlocks {
			holds = rangeOf(c.directory, place, r.rangeOfDirectory(c.place).First)
		}
		switch {
		case err != nil && ofBlocks:
			c.lose(holds, err)
		case err != nil:
			c.Err = cmp.Or(c.Err, err)
		case proving && ofBlocks:
			c.Err = c.proveBlock(d, part, holds, c.place*refsPerDirectory+place)
		case proving:
			c.Err = c.proveKeyPage(part, c.directory.at(place).last)
		}
		return true
	})
}

func (c *Check) lose(entries Range, why error) {
	if c.Lost = append(c.Lost, entries); c.Err == nil {
		c.Err = &ReadError{entries, why}
	}
}

func (c *Check) proveBlock(d *decoder, block []byte, holds Range, place int) (flaw error) {
	p := c.proof
	err := d.each(block, holds, func(e shardlog.Entry) bool {
		if flaw = p.summary.add(e); flaw == nil && p.visit != nil {
			flaw = p.visit(e)
		}
		if c.r.widths.hash > 0 {
			p.keys.add(e, c.r.widths, place)
		}
		return flaw == nil
	})
	for _, number := range p.keys.take() {
		p.balance += mix(number)
	}
	return cmp.Or(flaw, err)
}

func (c *Check) proveKeyPage(page []byte, last uint64) (flaw error) {
	p := c.proof
	err := eachNumber(page, last, func(number uint64) {
		if number < p.lastKey {
			flaw = corrupt("its keys are out of order")
		}
		p.lastKey, p.balance = number, p.balance-mix(number)
	})
	return cmp.Or(flaw, err)
}

// mix keeps the errors of two numbers from cancelling in a sum. The factors are arbitrary odd numbers.
func mix(n uint64) uint64 {
	n = (n + 1) * 0x9e3779b97f4a7c15
	return (n ^ n>>32) * 0xc2b2ae3d27d4eb4f
}

func (c *Check) conclude() error {
	footers, err := c.r.read(c.r.footerAt, c.r.size-c.r.footerAt, nil)
	switch p := c.proof; {
	case err != nil:
		return err
	case !bytes.Equal(footers, c.r.withSpare()):
		return corrupt("its footer and the spare differ")
	case c.covered != c.r.footerAt:
		return corrupt("its parts have %d bytes, and its footer is at byte %d", c.covered, c.r.footerAt)
	case p == nil:
		return nil
	case p.summary != c.r.Summary:
		return corrupt("its footer does not describe its entries")
	case p.balance != 0 || p.keys.incomplete:
		return corrupt("its keys are not those of its records")
	}
	return nil
}
