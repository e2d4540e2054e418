package credit

import "github.com/kestrel-odds/homeward/api/admission"

// Places is how many changes of one kind a token may have unanswered at a node. It is the largest
// message, and room for single calls beside that.
//
// A change is any write that needs no credit: a creation, an amendment, a halt, or a new status for a market
// or an account. Credits would not suit those. They run out in another token's surge, which is when
// a suspension or a self-exclusion must get through, and a batch of creations succeeds only whole.
const Places = 12 << 10

// Kind tells apart the changes that do not share their places. It is never zero.
type Kind uint8

type holder struct {
	token  uint16
	kind   Kind
	parked bool
}

// LendPlace returns a loan for one change, or false if the change must be refused. Those
// for shards with no owner have places apart, or they would keep out the changes for all other shards.
func (p *Pool) LendPlace(token uint16, kind Kind, f admission.Flow) (Loan, bool) {
	h := holder{token, kind, p.Silent(f)}
	if p.places[h] >= Places {
		return Loan{}, false
	}
	p.places[h]++
	return Loan{holder: h}, true
}

func (p *Pool) freePlace(h holder) {
	if p.places[h]--; p.places[h] == 0 {
		delete(p.places, h)
	}
}
