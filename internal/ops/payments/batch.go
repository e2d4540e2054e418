package payments

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Batch is a file and all its copies, however they were edited or saved. It is to deposits what a market is to payouts.
//
// No rule of spelling tells a corrected id from a new payment. So a run records its keys under the batch's name before it pays, as
// a rota records its marks. A payment that the batch has and the file does not list then counts as unexplained, whatever its names.
//
// A loss cuts each shard's log at a point of its own. So each key of a deposit is recorded in its account's shard too, ahead of
// the deposit, and no loss can keep the one without the other. Older commands know only the batch's first market.
type Batch struct {
	market string
	keys   iter.Seq[client.Key] // Of all the file's lines.

	shardsPerHome int  // Zero if the batch has only its first market.
	spreads       bool // Every node lets a cashier write to the others.

	// These are as the last check found them.
	unlisted   map[fingerprint]bool     // The batch has these, and the file does not.
	unrecorded map[string][]fingerprint // The file has these, and that market of the batch's does not.
}

// fingerprint stands for a key. In a file of a million lines, a changed key passes for a listed one less than once in 10^13 times.
type fingerprint [8]byte

// printsPerRecord fill a request id, at 6 bits a character.
const printsPerRecord = schema.MaxIDLength * 6 / 8 / len(fingerprint{})

func fingerprintOf(k client.Key) fingerprint {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d/%s/%s/%s", k.Kind, k.Market, k.Account, k.RequestID))
	return fingerprint(sum[:])
}

// NewBatch takes the keys of all of a file's lines. A name is typed by people, so its case and its spacing do not count.
func NewBatch(name string, keys iter.Seq[client.Key]) *Batch {
	return &Batch{market: schema.DepositsRota + "-" + digestOf(strings.ToLower(strings.Join(strings.Fields(name), " "))), keys: keys}
}

// ResentBatch is that of every file which is sent again after the loss that began a generation.
func ResentBatch(generation string, keys iter.Seq[client.Key]) *Batch {
	return NewBatch("books resend in generation "+generation, keys)
}

func (b *Batch) rota() string { return b.market + "-turn" }

// leftOut reports whether another file of the batch listed a payment of money, and this one does not.
func (b *Batch) leftOut(p Payment) bool {
	return len(b.unlisted) > 0 && p.Amount > 0 && b.unlisted[fingerprintOf(p.Key)]
}

// byMarket returns the file's keys, under each market that is to record them.
func (b *Batch) byMarket() map[string][]fingerprint {
	all, inShard := map[string][]fingerprint{}, map[topology.ShardID]string{}
	for k := range b.keys {
		one := fingerprintOf(k)
		if all[b.market] = append(all[b.market], one); b.shardsPerHome == 0 {
			continue
		}
		shard, _ := topology.ShardOf(k.Account, b.shardsPerHome)
		for n := 0; inShard[shard] == ""; n++ {
			name := fmt.Sprintf("%v.%s-%x", shard.Home(), strings.TrimPrefix(b.market, "north."), n)
			if in, _ := topology.ShardOf(name, b.shardsPerHome); in == shard {
				inShard[shard] = name
			}
		}
		all[inShard[shard]] = append(all[inShard[shard]], one)
	}
	return all
}

func (b *Batch) read(ctx context.Context, c *client.Client) error {
	b.unlisted, b.unrecorded = map[fingerprint]bool{}, map[string][]fingerprint{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(booksAtOnce)
	for market, listed := range b.byMarket() {
		group.Go(func() error {
			recorded, err := readKeys(ctx, c, market)
			mu.Lock()
			defer mu.Unlock()
			for _, one := range listed {
				if !recorded[one] && (market == b.market || b.spreads) {
					b.unrecorded[market] = append(b.unrecorded[market], one)
				}
				delete(recorded, one)
			}
			maps.Copy(b.unlisted, recorded)
			return err
		})
	}
	return group.Wait()
}

func readKeys(ctx context.Context, c *client.Client, market string) (map[fingerprint]bool, error) {
	head, err := c.ReadMarket(ctx, client.Read{Market: market})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	recorded := map[fingerprint]bool{}
	for r, err := range c.RecordsBackward(ctx, market, head.GetPosition()) {
		if err != nil {
			return nil, err
		} else if packed, err := base64.RawURLEncoding.DecodeString(r.RequestId); err == nil && isNote(r) && len(packed)%len(fingerprint{}) == 0 {
			for one := range slices.Chunk(packed, len(fingerprint{})) {
				recorded[fingerprint(one)] = true
			}
		}
	}
	return recorded, nil
}

// record must succeed before any line is sent. A record that arrives late does no harm, since only keys that were paid count.
func (b *Batch) record(ctx context.Context, c *client.Client) error {
	notes := func(yield func(client.Request) bool) {
		for market, keys := range b.unrecorded {
			for some := range slices.Chunk(keys, printsPerRecord) {
				var packed []byte
				for _, one := range some {
					packed = append(packed, one[:]...)
				}
				if !yield(client.Resolve(key{noteAccount, base64.RawURLEncoding.EncodeToString(packed)}.in(market))) {
					return
				}
			}
		}
	}
	return c.SendAll(ctx, notes, func(_ client.Request, result client.Result) error { return whyNotNoted(result.Receipt, result.Err) })
}
