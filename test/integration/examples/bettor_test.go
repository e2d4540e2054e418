package examples

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// maxTries bounds the bets that a test spends on reaching one situation.
const maxTries = 10

// bettor is a running example, and what it has said so far.
type bettor struct {
	t       *testing.T
	account string
	input   io.Writer
	output  *os.File
	lines   *bufio.Reader

	outcomes map[string]string // By request id.
	staked   int64
}

func startBettor(t *testing.T, command []string, account string) *bettor {
	output, stdout, err := os.Pipe()
	harness.Must(t, err)
	defer stdout.Close()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = stdout, t.Output()
	input, err := cmd.StdinPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Wait()
		output.Close()
	})
	return &bettor{t: t, account: account, input: input, output: output, lines: bufio.NewReader(output), outcomes: map[string]string{}}
}

// reach bets until one ends as wanted. On a busy machine any bet may lose the race
// with its resolve. Those that do are held against the ledger like the rest.
func (w *bettor) reach(outcome string, bet func() string) {
	w.t.Helper()
	for range maxTries {
		if bet() == outcome {
			return
		}
	}
	w.t.Fatalf("none of %d bets was %s", maxTries, outcome)
}

func (w *bettor) bet(terms string) (outcome string) {
	fmt.Fprintln(w.input, terms)
	return w.outcome()
}

// betInDoubt bets during a fault, and mends it only once the example is in doubt.
func (w *bettor) betInDoubt(terms string, fail, mend func()) (outcome string) {
	w.t.Helper()
	fail()
	fmt.Fprintln(w.input, terms)
	if what := w.next(); what != "in-doubt" {
		w.t.Fatalf("the example said %s; want a bet in doubt", what)
	}
	mend()
	return w.outcome()
}

func (w *bettor) outcome() string {
	for {
		if what := w.next(); what != "in-doubt" {
			return what
		}
	}
}

// next reads a line, and checks that no money has appeared or vanished.
func (w *bettor) next() (what string) {
	harness.Must(w.t, w.output.SetReadDeadline(time.Now().Add(harness.Patience)))
	line, err := w.lines.ReadString('\n')
	harness.Must(w.t, err)
	fmt.Fprint(w.t.Output(), line)
	var id string
	var liability, balance, held int64
	fields, _ := fmt.Sscanf(line, "%s %s liability=%d balance=%d held=%d", &id, &what, &liability, &balance, &held)
	w.outcomes[id] = what
	w.staked += liability
	// What is held may be an accepted bet's, or be on its way back.
	if unstaked := funds - w.staked; client.Funded(w.account) && what != "in-doubt" {
		if fields != 5 || unstaked < balance || unstaked > balance+held {
			w.t.Fatalf("that does not add up to %d", unstaked)
		}
	}
	return what
}

func (w *bettor) mustAgreeWith(ledger *client.Reading) {
	recorded := map[string]string{}
	for _, r := range ledger.Records {
		what := strings.TrimPrefix(r.Outcome.String(), "OUTCOME_")
		if r.Outcome == client.Rejected {
			what = strings.TrimPrefix(r.Reason.String(), "REASON_")
		}
		if r.Account == w.account {
			recorded[r.RequestId] = strings.ToLower(what)
		}
	}
	if !maps.Equal(w.outcomes, recorded) {
		w.t.Errorf("the example has\n%v\nbut the ledger has\n%v", w.outcomes, recorded)
	}
	if w.staked != ledger.Escrow {
		w.t.Errorf("the example has staked %d, but the ledger's escrow is %d", w.staked, ledger.Escrow)
	}
}
