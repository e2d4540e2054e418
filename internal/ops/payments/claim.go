package payments

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// sampledAccounts bounds the accounts whose turns one run takes. A turn for each would treble a file's writes,
// and one turn for all would soon need a store. A file and its copies have the same accounts, and so the same sample.
const sampledAccounts = 64

// Claim says what a run does, and where another run could pay the same money.
type Claim struct {
	Batch   *Batch
	Markets []string
	// EndsHalt is for the one command that need not wait for a loss's halt to end.
	EndsHalt bool

	accounts map[string]bool // By their digests.
	digest   [10]byte
}

// Add takes one line of the file, or anything else that tells the run from another. The order does not count.
func (c *Claim) Add(fields ...any) {
	sum := sha256.Sum256(fmt.Appendln(nil, fields...))
	subtle.XORBytes(c.digest[:], c.digest[:], sum[:])
}

// Cover takes a line whose twin another batch or command could be paying.
func (c *Claim) Cover(p Payment) {
	if c.accounts == nil {
		c.accounts = map[string]bool{}
	}
	if p.Market == "" && p.mayHaveTwin() {
		c.accounts[digestOf(p.Account)] = true
	}
}

func digestOf(name string) string {
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%x", sum[:12])
}

// rotas returns the batch's first, and the rest in an order that all runs share.
func (c *Claim) rotas() (all []*rota) {
	if c.Batch != nil {
		all = append(all, &rota{name: c.Batch.market + "-turn"})
	}
	for _, market := range slices.Compact(slices.Sorted(slices.Values(c.Markets))) {
		home, _, _ := strings.Cut(market, ".")
		all = append(all, &rota{name: home + ".files-of-" + digestOf(market)})
	}
	for _, account := range slices.Sorted(maps.Keys(c.accounts))[:min(len(c.accounts), sampledAccounts)] {
		all = append(all, &rota{name: schema.DepositsRota + "-to-" + account})
	}
	return all
}
