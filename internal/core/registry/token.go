package registry

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Token is a bearer token that the API accepts.
type Token struct {
	Name string
	Role string `json:",omitzero"`
	Hash string `json:",omitzero"` // SHA-256, in hex.
}

// ID tells a token from every other, even from one that has had its name. It is stored, and is never zero.
// That of a configured token is even, and needs only the name, since the configuration may have dropped its hash.
func (t Token) ID() uint64 {
	if t.Configured() {
		return xxh3.HashString(t.Name)&^1 | 2
	}
	both := append(make([]byte, 0, 160), t.Name...) // Every call asks, so this stays on the stack.
	return xxh3.Hash(append(append(both, ' '), t.Hash...)) | 1
}

// NoTokensID is the ID of no token.
const NoTokensID = 4

// Configured reports whether the name is that of a token in the configuration.
func (t Token) Configured() bool { return strings.HasPrefix(t.Name, configuredPrefix) }

// The roles that may change the registry. The others are the API's business.
const (
	Admin = "admin"
	// Steward may administer, but never bet, trade or read the ledger. It is the role of the configuration's tokens,
	// which outlive generations. A client that used one would not notice that its keys had been lost.
	Steward = "operator"
)

// DoubtedSteward is the role of a configured token that may have been revoked. It can see the cluster's status, and change nothing.
const DoubtedSteward = "operator-in-doubt"

// configuredPrefix begins the name of a token that is in the configuration. Those
// stay out of the registry, so that whoever runs the machines can always add one.
const configuredPrefix = "init-"

// Accepted returns every valid token, given the hashes in the configuration.
func (r *Registry) Accepted(configured []string) (tokens []Token) {
	for _, hash := range configured {
		if t := configuredToken(hash); !slices.Contains(r.Revoked, t.Name) {
			if slices.Contains(r.Doubted, t.Name) {
				t.Role = DoubtedSteward
			} else if r.Generation != 0 {
				t.Role = Steward
			}
			tokens = append(tokens, t)
		}
	}
	return append(tokens, r.Tokens...)
}

// Doubting returns a copy of r that doubts the configured tokens with these hashes.
func (r *Registry) Doubting(configured []string) *Registry {
	next := r.clone()
	for _, hash := range configured {
		if name := configuredToken(hash).Name; !slices.Contains(next.Doubted, name) {
			next.Doubted = append(slices.Clip(next.Doubted), name)
		}
	}
	return next
}

// Bearers is what a registry says of tokens, by their ids.
type Bearers struct {
	revoked map[uint64]bool // False for a token that is valid.
	// forgets is set if some revoked token may have no tombstone, since those are bounded.
	forgets bool
}

// Bearers returns r's verdicts.
func (r *Registry) Bearers() Bearers {
	b := Bearers{revoked: map[uint64]bool{}, forgets: len(r.Tombstones) >= maxTombstones}
	for _, id := range r.Tombstones {
		b.revoked[id] = true
	}
	for _, name := range r.Revoked {
		b.revoked[Token{Name: name}.ID()] = true
	}
	for _, t := range r.Tokens {
		b.revoked[t.ID()] = false
	}
	return b
}

// Revoked reports whether a token is known to be revoked.
func (b Bearers) Revoked(id uint64) bool { return b.revoked[id] }

// MayBeForgotten reports whether a token is either newer than the registry, or was revoked and has no tombstone.
func (b Bearers) MayBeForgotten(id uint64) bool {
	if !b.forgets || id&1 == 0 {
		return false
	}
	_, known := b.revoked[id]
	return !known
}

// configuredToken derives the name from the hash, so that reordering the configuration's list cannot undo a revocation.
func configuredToken(hash string) Token {
	return Token{Name: fmt.Sprintf("%s%.8s", configuredPrefix, hash), Role: Admin, Hash: hash}
}

// NameOfConfigured returns the name of the token that has a hash in the configuration.
func NameOfConfigured(hash string) string { return configuredToken(hash).Name }

func (t Token) administers() bool         { return t.Role == Admin || t.Role == Steward }
func (t Token) sameName(other Token) bool { return t.Name == other.Name }

func (r *Registry) revoke(t Token) {
	if t.Configured() {
		r.Revoked = append(slices.Clip(r.Revoked), t.Name)
	}
	if i := slices.IndexFunc(r.Tokens, t.sameName); i >= 0 {
		latest := r.Tombstones[max(0, len(r.Tombstones)+1-maxTombstones):]
		r.Tombstones = append(slices.Clip(latest), r.Tokens[i].ID())
	}
	r.Tokens = slices.DeleteFunc(r.Tokens, t.sameName)
}

func (r *Registry) objectToCreating(t Token) string {
	switch {
	case t.Configured():
		return fmt.Sprintf("names that begin with %q are for the tokens in the configuration: choose another", configuredPrefix)
	case slices.ContainsFunc(r.Tokens, t.sameName):
		return fmt.Sprintf("there is already a token called %q: revoke it, or choose another name", t.Name)
	case len(r.Tokens) >= maxTokens:
		return fmt.Sprintf("the cluster has %d tokens, which is the most: revoke some", maxTokens)
	}
	return ""
}

// objectToRevoking keeps the operators from locking themselves out.
func (r *Registry) objectToRevoking(t Token, ifID uint64, configured []string) string {
	tokens := r.Accepted(configured)
	switch i := slices.IndexFunc(tokens, t.sameName); {
	case i < 0:
		return fmt.Sprintf("there is no token called %q: homeward token list shows those there are", t.Name)
	case ifID != 0 && ifID != tokens[i].ID():
		return fmt.Sprintf("the token called %q is newer than this request: revoke it again, if you mean that one", t.Name)
	case !slices.ContainsFunc(tokens, func(other Token) bool { return other.administers() && !t.sameName(other) }):
		return fmt.Sprintf("%q is the last admin token: create another first", t.Name)
	}
	return ""
}
