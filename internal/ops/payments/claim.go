package payments

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Claim says what a run does, and where another run could pay the same money.
type Claim struct {
	Batch   *Batch
	Markets []string
	// EndsHalt is for the one command that need not wait for a loss's halt to end.
	EndsHalt bool

	values bool // It pays into an account under a name that is not text.
	funded bool // It pays a funded account.
	digest [10]byte
}

// Add takes one line of the file, or anything else that tells the run from another. The order does not count.
func (c *Claim) Add(fields ...any) {
	sum := sha256.Sum256(fmt.Appendln(nil, fields...))
	subtle.XORBytes(c.digest[:], c.digest[:], sum[:])
}

// Cover takes each line, whose twin another batch or command could be paying.
func (c *Claim) Cover(p Payment) {
	c.values = c.values || p.Market == "" && p.mayHaveTwin()
	c.funded = c.funded || schema.Funded(p.Account)
}

func digestOf(name string) string {
	sum := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%x", sum[:12])
}

// rotas returns them in the order in which every release takes them.
func (c *Claim) rotas() (all []*rota) {
	if c.values {
		all = append(all, &rota{name: schema.DepositsRota})
	}
	if c.Batch != nil {
		all = append(all, &rota{name: c.Batch.rota()})
	}
	for _, market := range slices.Compact(slices.Sorted(slices.Values(c.Markets))) {
		home, _, _ := strings.Cut(market, ".")
		all = append(all, &rota{name: home + ".files-of-" + digestOf(market)})
	}
	return all
}
