package payments

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// sheet is a file's cells, with the header first until it is sorted.
type sheet struct {
	*rand.Rand
	columns   []string
	rows      [][]string
	separator string
	want      map[key]int64
	total     int64
}

func oneOf[T any](dice *rand.Rand, all ...T) T { return all[dice.IntN(len(all))] }

func newSheet(seed uint64, funded bool) *sheet {
	s := &sheet{Rand: rand.New(rand.NewPCG(seed, 0)), want: map[key]int64{}}
	s.separator = oneOf(s.Rand, ",", ";", "\t", "|")
	s.columns = []string{"account", "request_id", "amount", "note", "name"}[:3+s.IntN(3)]
	s.Shuffle(len(s.columns), func(i, j int) { s.columns[i], s.columns[j] = s.columns[j], s.columns[i] })
	s.rows = [][]string{s.columns}
	values := slices.Sorted(maps.Keys(spellings))
	for n := range 2 + s.IntN(5) {
		k := key{fmt.Sprint("north.c", n), oneOf(s.Rand, fmt.Sprint("win-", n), oneOf(s.Rand, values...))}
		if plain := values[(int(seed/2)+n)%len(values)]; !funded && !strings.ContainsAny(plain, ".:") {
			k.account = plain
		}
		s.want[k] = 1000 + s.Int64N(9000)
		s.total += s.want[k]
		cells := map[string]string{
			"account": marked(k.account), "request_id": marked(k.requestID), "amount": strconv.FormatInt(s.want[k], 10),
			"note": oneOf(s.Rand, "", "phoned in", "\"phoned in\non Friday\""), "name": "J Smith",
		}
		var row []string
		for _, column := range s.columns {
			row = append(row, cells[column])
		}
		s.rows = append(s.rows, row)
	}
	return s
}

func (s *sheet) text() (text string) {
	for _, row := range s.rows {
		text += strings.Join(row, s.separator) + "\n"
	}
	return text
}

// damage makes one mistake.
func (s *sheet) damage() string {
	at, amount := 1+s.IntN(len(s.rows)-1), slices.Index(s.columns, "amount")
	row, cell := s.rows[at], s.IntN(len(s.columns))
	switch s.IntN(7) {
	case 0:
		row[amount] = row[amount][:1] + oneOf(s.Rand, s.separator, ",", ".", " ") + row[amount][1:]
	case 1:
		s.rows[at] = slices.Delete(row, cell, cell+1)
	case 2:
		s.rows[at] = slices.Insert(row, cell, oneOf(s.Rand, "", "10", "John"))
	case 3:
		for range 1 + s.IntN(3) {
			row := oneOf(s.Rand, s.rows[1:]...)
			row[cell] = oneOf(s.Rand, `"`, `"`+row[cell], row[cell]+`"`)
		}
	case 4:
		s.Shuffle(len(s.rows), func(i, j int) { s.rows[i], s.rows[j] = s.rows[j], s.rows[i] })
	case 5:
		s.rows[at] = []string{strings.Join(row, oneOf(s.Rand, ",", ";", "\t", " "))}
	case 6:
		return s.text()[:s.IntN(len(s.text()))]
	}
	return s.text()
}

func readEither(text string, deposits bool, options Options) (*file, error) {
	if deposits {
		f, err := ReadDeposits(strings.NewReader(text), "batch", options)
		return &f.file, err
	}
	f, err := ReadPayouts(strings.NewReader(text), "north.final", options)
	return &f.file, err
}

func (f *file) amounts() map[key]int64 {
	amounts := map[key]int64{}
	for _, r := range f.rows {
		amounts[r.key] = r.amount
	}
	return amounts
}

var namesALine = regexp.MustCompile(`line \d+|below its header`)

func TestADamagedFilePaysWhatTheCleanOneDoesOrNothing(t *testing.T) {
	for seed := range uint64(6000) {
		deposits := seed%2 == 0
		s := newSheet(seed, deposits)
		if f, err := readEither(s.text(), deposits, Options{Total: s.total}); err != nil || !maps.Equal(f.amounts(), s.want) {
			t.Fatalf("seed %d: the clean file %q pays %v, %v", seed, s.text(), f.amounts(), err)
		}
		clean, text := s.text(), s.damage()
		f, err := readEither(text, deposits, Options{Total: s.total})
		if err == nil && !maps.Equal(f.amounts(), s.want) || err != nil && !namesALine.MatchString(err.Error()) {
			t.Fatalf("seed %d: %q pays %v, %v; want %v, or an error that names a line", seed, text, f.amounts(), err, s.want)
		}
		// Only a cut may be left for the total to find: the other mistakes must be named even if the total is the damaged file's own.
		if isCut := strings.HasPrefix(clean, text); !isCut && err != nil && strings.Contains(err.Error(), "--total") {
			t.Fatalf("seed %d: only the total refuses %q", seed, text)
		}
	}
}

func TestWithATotalNoCutIsPaid(t *testing.T) {
	for seed := range uint64(100) {
		s := newSheet(seed, seed%2 == 0)
		text := s.text()
		for end := range len(text) {
			if f, err := readEither(text[:end], seed%2 == 0, Options{Total: s.total}); err == nil && !maps.Equal(f.amounts(), s.want) {
				t.Fatalf("seed %d: %q pays %v", seed, text[:end], f.amounts())
			}
		}
	}
}

func TestARespeltAmountIsNamed(t *testing.T) {
	for seed := range uint64(300) {
		s := newSheet(seed, seed%2 == 0)
		cell := &oneOf(s.Rand, s.rows[1:]...)[slices.Index(s.columns, "amount")]
		first, rest := (*cell)[:1], (*cell)[1:]
		*cell = oneOf(s.Rand, *cell+".00", `"`+first+","+rest+`"`, first+"."+rest+"E+03", first+"'"+rest, "£"+*cell, "####", "03-Jun-03")
		if _, err := readEither(s.text(), seed%2 == 0, Options{Total: s.total}); !namesALine.MatchString(fmt.Sprint(err)) || strings.Contains(err.Error(), "--total") {
			t.Fatalf("seed %d: %q gets %v", seed, s.text(), err)
		}
	}
}

func TestALineThatCallsItselfSomethingElseIsNotPaid(t *testing.T) {
	for labels, refused := range map[string]bool{
		"north.final,payout,accepted": false, ",Payout,OUTCOME_ACCEPTED": false, ",RECORD_KIND_PAYOUT,": false,
		"north.semi,,": true, ",release,": true, ",debit,": true, ",payout,rejected": true, ",commission,": true, ",,void": true,
	} {
		if _, err := readEither("Market,Kind,Outcome,"+Header+"\n"+labels+",ana,w,5\n", false, Options{Total: 5}); (err != nil) != refused {
			t.Errorf("%s: got %v", labels, err)
		}
	}
}

func TestAProvidersLineThatIsNoAcceptedDepositIsNamed(t *testing.T) {
	for _, labels := range []string{"deposit,declined", "deposit,failed", "withdraw,accepted", "chargeback,accepted", "deposit,", ",accepted"} {
		_, err := readEither(Header+",kind,outcome\nnorth.ana,card-1,5,deposit,accepted\nnorth.bo,card-2,5,"+labels+"\n", true, Options{Total: 10})
		if !strings.HasPrefix(fmt.Sprint(err), "line 3: its ") {
			t.Errorf("%s: got %v", labels, err)
		}
	}
}

func TestAnotherMarketIsRefusedWhateverItsColumnIsCalled(t *testing.T) {
	for columns, cells := range map[string]string{"market_id": "", "Market ID": "", "marketId": "", "market,market_id": "north.final,"} {
		for market, refused := range map[string]bool{"north.final": false, "south.other": true} {
			if _, err := readEither(columns+","+Header+"\n"+cells+market+",ana,w,5\n", false, Options{Total: 5}); (err != nil) != refused {
				t.Errorf("%s under %s: got %v", market, columns, err)
			}
		}
	}
}

func TestALastNameWithNoLineEndIsRefused(t *testing.T) {
	const start = "account,amount,request_id\nana,5,win-10\nbo,5,win-11\ncy,5,"
	for last, refused := range map[string]bool{"win-1": true, "wi": true, "win-12": true, "win-1\n": false, `"win-1"`: false} {
		if _, err := readEither(start+last, false, Options{Total: 15}); (err != nil) != refused {
			t.Errorf("%q: got %v", last, err)
		}
	}
}
