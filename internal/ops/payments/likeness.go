package payments

import (
	"cmp"
	"strings"
)

// A name in a file offers some clues, and a name in the ledger seeks some. The one may stand for the other if they share
// a clue. So a map finds a payment's likeness, and a long file is never compared with a long statement pair by pair.
type clue struct {
	kind   clueKind
	text   string
	number number
}

type clueKind uint8

const (
	sameText   clueKind = iota
	isExactly           // The file's name is this number.
	roundsTo            // The file's name may be rounded to this number, as it was if a saved copy was paid first.
	anyValue            // The file's name is a value, which any name but a number may have become.
	otherValue          // The file's name is a value but no number, which a number may have become too.
	ofYear              // The file's name is like okt-27. Only its year tells that from text such as win-27.
	ofWord              // The same, with the word that it has or begins with. The ledger's name may be a month that we cannot read.
	anyTruth            // The file's name is a word in capitals, which may be TRUE or FALSE in any language.
)

// offers returns the clues of a name in a file, the most telling first.
func offers(name string) []clue {
	clues := []clue{{kind: sameText, text: name}}
	switch n, numbered := parseNumber(name); {
	case numbered:
		return append(clues, clue{kind: isExactly, number: n}, clue{kind: anyValue})
	case isValue(name):
		return append(clues, clue{kind: anyValue}, clue{kind: otherValue})
	case monthAndYear.MatchString(name):
		word := letters.FindString(strings.ToLower(name))
		return append(clues, wordClue(word, name), wordClue(word[:1], name), yearClue(name))
	case capitalWord.MatchString(name):
		return append(clues, clue{kind: anyTruth})
	}
	return clues
}

// seeks returns the clues of a name in the ledger, the most telling first.
func seeks(name string) []clue {
	clues := []clue{{kind: sameText, text: name}}
	switch n, numbered := parseNumber(name); {
	case numbered:
		clues = append(appendRoundings(clues, isExactly, n), clue{kind: roundsTo, number: n}, clue{kind: otherValue})
		clues = append(clues, clue{kind: sameText, text: thousands.ReplaceAllString(name, "$1.$2")}) // 12.001 for 12001.
		if groupedByPoint.MatchString(name) {
			whole, _ := parseNumber(strings.Replace(name, ".", "", 1))
			clues = append(clues, clue{kind: isExactly, number: whole})
		}
	case isTruth(name):
		return append(clues, clue{kind: anyValue}, clue{kind: anyTruth})
	case isValue(name):
		clues = append(clues, clue{kind: anyValue})
	case capitalWord.MatchString(strings.ToUpper(name)): // As waar is saved as WAAR.
		return append(clues, clue{kind: sameText, text: strings.ToUpper(name)})
	default:
		return appendAsMonth(clues, strings.ToLower(name))
	}
	if parts := numerals.FindAllString(name, -1); len(parts) > 1 || letters.MatchString(strings.ToLower(name)) {
		for _, part := range parts {
			clues = append(clues, yearClue("0"+part))
		}
	}
	return clues
}

func yearClue(endsInYear string) clue {
	return clue{kind: ofYear, text: endsInYear[len(endsInYear)-2:]}
}

func wordClue(word, endsInYear string) clue {
	return clue{kind: ofWord, text: word + yearClue(endsInYear).text}
}

// appendAsMonth takes text that may be a month and a year in another language, such as maart-2027, which is saved as mrt-27.
func appendAsMonth(clues []clue, name string) []clue {
	if !wordAndYear.MatchString(name) {
		return clues
	}
	word := letters.FindString(name)
	if !monthAndYear.MatchString(name) { // One that has the saved form can change only its case. Of any other, only the initial is sure to stay.
		word = word[:1]
	}
	return append(clues, wordClue(word, numerals.FindString(name)))
}

func appendRoundings(clues []clue, kind clueKind, n number) []clue {
	for _, rounded := range n.roundings() {
		clues = append(clues, clue{kind: kind, number: rounded})
	}
	return clues
}

// likenesses finds a line that may be one of the ledger's payments under other names. It is keyed by the clues of accounts.
type likenesses map[clue]map[idClue]*row

// idClue is a clue of a request id, with its line's amount or anyAmount.
type idClue struct {
	clue
	amount int64
}

const anyAmount = 0

func newLikenesses(rows []*row) likenesses {
	x := likenesses{}
	for _, r := range rows {
		ids := offers(r.requestID)
		if n, numbered := parseNumber(r.requestID); numbered {
			ids = appendRoundings(ids, roundsTo, n)
		}
		for _, account := range offers(r.account) {
			if x[account] == nil {
				x[account] = map[idClue]*row{}
			}
			for _, id := range ids {
				keep(x[account], idClue{id, anyAmount}, r)
				if account.kind == anyValue || id.kind == anyValue { // Only those are ever sought by amount.
					keep(x[account], idClue{id, r.amount}, r)
				}
			}
		}
	}
	return x
}

// keep holds one line for each clue, and a new one if there is any.
func keep(lines map[idClue]*row, c idClue, r *row) {
	if held := lines[c]; held == nil || held.paid {
		lines[c] = r
	}
}

// find takes a payment that the file does not list. It returns a new line if one is like it, or else a paid one, or nil.
func (x likenesses) find(p payment) *row {
	accounts, ids := seeks(p.account), seeks(p.requestID)
	line := x.match(accounts, ids, anyAmount) // The file may have been opened to correct this very amount.
	if line != nil && !line.paid || p.amount == anyAmount {
		return line
	}
	// What we take for text may be a value in another language, as okt-1 is. An equal amount is the only sign of that.
	orAnyValue := func(name string, clues []clue) []clue {
		if isValue(name) {
			return clues
		}
		return append(clues, clue{kind: anyValue})
	}
	return cmp.Or(x.match(orAnyValue(p.account, accounts), orAnyValue(p.requestID, ids), p.amount), line)
}

func (x likenesses) match(accounts, ids []clue, amount int64) (paid *row) {
	for _, account := range accounts {
		if x[account] == nil {
			continue
		}
		for _, id := range ids {
			r := x[account][idClue{id, amount}]
			if r != nil && !r.paid {
				return r
			}
			paid = cmp.Or(paid, r)
		}
	}
	return paid
}
