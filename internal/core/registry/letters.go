package registry

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A node that missed several replacements may know none of the members that have met a newcomer. So the
// newcomer also keeps a chain: a letter about itself, one about the signer of that, and so on back to a founder. Each
// signer was a member together with the node that it introduces, so a registry of any age has one of them as a member.

// MaxLetters bounds those that a node keeps, and maxChain those of them that are in its chain.
const MaxLetters, maxChain = 12, 8

// Letter is an Introduction that a member has signed. The proof is the transport's affair.
type Letter interface {
	Says() (in Introduction, signer topology.NodeID)
}

func subjectOf(l Letter) topology.NodeID {
	in, _ := l.Says()
	return in.Node
}

func signerOf(l Letter) topology.NodeID {
	_, signer := l.Says()
	return signer
}

// Believed returns the introductions of a caller that are news to a reader that has r, and whose signers it
// believes: as members, or by others of the letters. genuine checks a signature.
func Believed[L Letter](r *Registry, reader, caller topology.NodeID, letters []L, genuine func(L) bool) (believed []Introduction) {
	var introduced []topology.NodeID
	unread := slices.Clone(letters)
	for i := 0; i < len(unread); i++ {
		l := unread[i]
		in, signer := l.Says()
		if !r.IsNews(in) || !r.TakesWordOf(signer, reader) && !slices.Contains(introduced, signer) {
			continue
		}
		unread = slices.Delete(unread, i, i+1)
		i = -1 // Its subject may have signed one that was passed over.
		if !genuine(l) {
			continue
		}
		introduced = append(introduced, in.Node)
		if in.Node == caller {
			believed = append(believed, in)
		}
	}
	return believed
}

// Keep returns the letters that a node holds once it has been given one about itself, by a member that showed
// its own. The chain comes first. The rest are about the node, one from each signer, and the newest last.
func Keep[L Letter](held []L, given L, shown []L, founders []topology.NodeID) []L {
	self, signer := subjectOf(given), signerOf(given)
	chain := chainOf(self, held)
	direct := slices.DeleteFunc(slices.Clone(held), func(l L) bool { return subjectOf(l) != self })
	if i := slices.IndexFunc(direct, func(l L) bool { return signerOf(l) == signer }); i >= 0 {
		direct[i] = given
	} else {
		direct = append(direct, given)
	}

	offered := chainOf(self, append([]L{given}, chainOf(signer, shown)...))
	cost := func(chain []L) int { // A short one leaves room for later generations. One that is cut off had better be long.
		if len(chain) > 0 && slices.Contains(founders, signerOf(chain[len(chain)-1])) {
			return len(chain)
		}
		return 2*maxChain + 1 - len(chain)
	}
	if cost(offered) < cost(chain) || cost(offered) == cost(chain) && signerOf(chain[0]) == signer {
		chain = offered
	}
	direct = slices.DeleteFunc(direct, func(l L) bool { return signerOf(l) == signerOf(chain[0]) })
	return slices.Concat(chain, direct[max(0, len(chain)+len(direct)-MaxLetters):])
}

// chainOf returns the chain with which a node's letters begin.
func chainOf[L Letter](node topology.NodeID, letters []L) (chain []L) {
	next := node
	for _, l := range letters {
		if subjectOf(l) != next || len(chain) == maxChain || len(chain) > 0 && next == node {
			break
		}
		chain = append(chain, l)
		next = signerOf(l)
	}
	return chain
}
