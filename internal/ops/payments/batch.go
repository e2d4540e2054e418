package payments

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Batch is a file and all its copies, however they were edited or saved. It is to deposits what a market is to payouts.
//
// An account has many deposits that no file lists, and no rule of spelling can tell okt-1 beside 01-okt from win-1 beside a date.
// So a run records its keys under the batch's name before it pays. A payment that the batch has and the file does not list then
// counts as unexplained, whatever its names (journal/repeats-in-files.md).
//
// The ledger keeps the keys as it keeps a rota: as aborted payouts on a market that is never created.
type Batch struct {
	market string
	keys   iter.Seq[client.Key] // Of all the file's lines.

	// These are as the last check found them.
	unlisted   map[fingerprint]bool // The batch has these, and the file does not.
	unrecorded []fingerprint        // The file has these, and the batch does not.
}

// fingerprint stands for a key. In a file of a million lines, a changed key passes for a listed one less than once in 10^13 times.
type fingerprint [8]byte

// printsPerRecord fill a request id, at 6 bits a character.
const printsPerRecord = schema.MaxIDLength * 6 / 8 / len(fingerprint{})

// batchPrefix begins the market of every batch. Whoever may deposit may resolve keys there.
const batchPrefix = schema.DepositsRota + "-"

func hashOf(k client.Key) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d/%s/%s/%s", k.Kind, k.Market, k.Account, k.RequestID))
}

func fingerprintOf(k client.Key) fingerprint {
	sum := hashOf(k)
	return fingerprint(sum[:])
}

// NewBatch takes the keys of all of a file's lines. A name is typed by people, so its case and its spacing do not count.
func NewBatch(name string, keys iter.Seq[client.Key]) *Batch {
	sum := sha256.Sum256([]byte(strings.ToLower(strings.Join(strings.Fields(name), " "))))
	return &Batch{market: fmt.Sprintf("%s%x", batchPrefix, sum[:12]), keys: keys}
}

// HasUnlisted reports whether another file of the batch had a key that this one lacks. It is for use during a check.
func (b *Batch) HasUnlisted() bool { return len(b.unlisted) > 0 }

// IsUnlisted reports whether another file of the batch had this key, and this one lacks it.
func (b *Batch) IsUnlisted(k client.Key) bool { return b.HasUnlisted() && b.unlisted[fingerprintOf(k)] }

// InTurn is the function [InTurn], for a file that takes turns with the rest of its batch, and with all files for the keys inDoubt.
func (b *Batch) InTurn(ctx context.Context, c *client.Client, inDoubt iter.Seq[client.Key], q Queueing, check func() error, pay func(*Turn) error) error {
	keys := func(yield func(client.Key) bool) {
		for k := range inDoubt {
			if !yield(k) {
				return
			}
		}
		for k := range b.keys {
			k.Market, k.Account = b.market, k.Market+"/"+k.Account // They only name the file and its rota.
			if !yield(k) {
				return
			}
		}
	}
	readAndCheck := func() error {
		if err := b.read(ctx, c); err != nil {
			return fmt.Errorf("read the batch's earlier lines: %w", err)
		}
		return check()
	}
	return InTurn(ctx, c, keys, q, readAndCheck, func(turn *Turn) error {
		if err := b.record(ctx, c); err != nil {
			return fmt.Errorf("nothing was sent: the batch's lines could not be recorded: %w", err)
		}
		return pay(turn)
	})
}

func (b *Batch) read(ctx context.Context, c *client.Client) error {
	recorded := map[fingerprint]bool{}
	head, err := c.ReadMarket(ctx, client.Read{Market: b.market})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for r, err := range c.RecordsBackward(ctx, b.market, head.GetPosition()) {
		if err != nil {
			return err
		}
		packed, err := base64.RawURLEncoding.DecodeString(r.RequestId)
		if err != nil || len(packed)%len(fingerprint{}) != 0 {
			continue // No run wrote it.
		}
		for one := range slices.Chunk(packed, len(fingerprint{})) {
			recorded[fingerprint(one)] = true
		}
	}
	b.unrecorded = nil
	for k := range b.keys {
		if listed := fingerprintOf(k); recorded[listed] {
			delete(recorded, listed)
		} else {
			b.unrecorded = append(b.unrecorded, listed)
		}
	}
	b.unlisted = recorded
	return nil
}

// record must succeed before any line is sent. A record that arrives late does no harm, since only keys that were paid count.
func (b *Batch) record(ctx context.Context, c *client.Client) error {
	records := func(yield func(client.Request) bool) {
		for some := range slices.Chunk(b.unrecorded, printsPerRecord) {
			var packed []byte
			for _, one := range some {
				packed = append(packed, one[:]...)
			}
			if !yield(client.Resolve(noteKey(b.market, base64.RawURLEncoding.EncodeToString(packed)))) {
				return
			}
		}
	}
	return c.SendAll(ctx, records, func(_ client.Request, result client.Result) error { return withoutAdvice(result.Err) })
}
