package volume

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A volume says which of its blocks may hold a request's record, and which hold any of a market's. Each such fact is
// one number: the top bits of a Key, above the block's place in the file. Sorted and stored as differences, they take
// about four bytes for a request. They have no salt and none of the ledger's state, so they are the same in every copy.
//
// A piece has none, and nor has a volume with a batch that cannot be decoded.

const (
	maxHashBits, maxBlockBits = 40, 24
	// spareHashBits makes one search in a thousand, or fewer, return a block in vain.
	spareHashBits = 10
	keyPageBytes  = 4 << 10
)

// Key is the hash of something to look for.
type Key uint64

// MarketKey finds all of a market's records, or of an account's entries.
func MarketKey(market string) Key { return Key(xxh3.HashString(market)) }

// RequestKey finds a request's record, of any kind, and a bet's releases.
func RequestKey(k *schema.Key) Key { return MarketKey(k.Market).with(k.Account).with(k.RequestID) }

// KeyOf returns one of those two.
func KeyOf(what ledger.Sought) Key {
	if what.Key == nil {
		return MarketKey(what.Book)
	}
	return RequestKey(what.Key)
}

func (k Key) with(part string) Key { return Key(xxh3.HashStringSeed(part, uint64(k))) }

// keyWidths says how many bits of a stored number are of the key, and how many of the block.
type keyWidths struct{ hash, block int }

// widest is for a writer, which cannot yet know how many keys and blocks there will be.
var widest = keyWidths{maxHashBits, maxBlockBits}

func widthsFor(keys, blocks int) keyWidths {
	return keyWidths{min(bits.Len(uint(keys))+spareHashBits, maxHashBits), bits.Len(uint(blocks - 1))}
}

func (w keyWidths) pack(k Key, block int) uint64 {
	return uint64(k)>>(64-w.hash)<<w.block | uint64(block)
}

func (w keyWidths) blockOf(number uint64) int { return int(number % (1 << w.block)) }

// blockKeys gathers the numbers of one block.
type blockKeys struct {
	numbers    []uint64
	incomplete bool // A batch of this block, or of an earlier one, could not be decoded.
}

func (b *blockKeys) add(e shardlog.Entry, w keyWidths, block int) {
	if len(e.Batch()) == 0 {
		return
	}
	err := ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) {
		b.numbers = append(b.numbers, w.pack(MarketKey(r.Book()), block), w.pack(RequestKey(&r.Key), block))
		if r.Tagged == schema.KindRelease || r.Tagged == schema.KindReversal { // It says what is left of its bet or its payout.
			bet := schema.Key{Market: r.Market, Account: r.Account, RequestID: r.BetRequestID}
			b.numbers = append(b.numbers, w.pack(RequestKey(&bet), block))
		}
	})
	b.incomplete = b.incomplete || err != nil
}

// take returns each number once. The result is good until the next add.
func (b *blockKeys) take() []uint64 {
	numbers := b.numbers
	b.numbers = numbers[:0]
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// eachNumber visits the numbers of a key page that must end with last.
func eachNumber(page []byte, last uint64, visit func(uint64)) error {
	r, number := wire.NewReader(page), uint64(0)
	for r.Len() > 0 {
		number += r.Uint()
		visit(number)
	}
	if r.Err() != nil || number != last {
		return corrupt("a key page is malformed")
	}
	return nil
}

// ErrNoKeys means that a file cannot say where a key is. Its entries must be read instead.
var ErrNoKeys = errors.New("the file has no table of keys")

// Find returns, in order, the ranges of entries in which there may be records with a key. There are none elsewhere.
func (r *Reader) Find(k Key) (found []Range, err error) {
	if r.widths.hash == 0 {
		return nil, ErrNoKeys
	}
	blocks, err := r.blocksWith(k)
	if err != nil {
		return nil, err
	}
	var directory refs
	for i, block := range blocks {
		place := block / refsPerDirectory
		if i == 0 || place != blocks[i-1]/refsPerDirectory {
			if directory, err = r.readDirectory(r.blocks, place, directory); err != nil {
				return nil, err
			}
		}
		if block%refsPerDirectory >= directory.count() {
			return nil, corrupt("a key names block %d, which it lacks", block)
		}
		found = append(found, rangeOf(directory, block%refsPerDirectory, r.rangeOfDirectory(place).First))
	}
	return found, nil
}

// blocksWith nearly always reads one page. A busy market's numbers may run on through several.
func (r *Reader) blocksWith(k Key) (blocks []int, err error) {
	least, most := r.widths.pack(k, 0), r.widths.pack(k, 1<<r.widths.block-1)
	collect := func(number uint64) {
		if least <= number && number <= most {
			blocks = append(blocks, r.widths.blockOf(number))
		}
	}
	for place := r.keyPages.search(least); place < r.keyPages.count(); place++ {
		directory, err := r.readDirectory(r.keyPages, place, nil)
		if err != nil {
			return nil, err
		}
		for i := directory.search(least); i < directory.count(); i++ {
			part := directory.at(i)
			page, err := r.readPart(part, nil)
			if err == nil {
				err = eachNumber(page, part.last, collect)
			}
			if err != nil || part.last >= most {
				return blocks, err
			}
		}
	}
	return blocks, nil
}
