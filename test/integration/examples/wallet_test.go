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

// wallet is a running example, and what it has said so far.
type wallet struct {
	t      *testing.T
	input  io.Writer
	output *os.File
	lines  *bufio.Reader

	outcomes                map[string]string // By request id.
	available, held, staked int64
}

func startWallet(t *testing.T, command []string) *wallet {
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
	return &wallet{t: t, input: input, output: output, lines: bufio.NewReader(output), outcomes: map[string]string{}}
}

// reach bets until one ends as wanted. On a busy machine any bet may lose the race
// with its resolve. Those that do are held against the ledger like the rest.
func (w *wallet) reach(outcome string, bet func() string) {
	w.t.Helper()
	for range maxTries {
		if bet() == outcome {
			return
		}
	}
	w.t.Fatalf("none of %d bets was %s", maxTries, outcome)
}

func (w *wallet) bet(terms string) (outcome string) {
	fmt.Fprintln(w.input, terms)
	return w.outcome()
}

// betInDoubt bets during a fault, and mends it only once the wallet is in doubt.
func (w *wallet) betInDoubt(terms string, fail, mend func()) (outcome string) {
	w.t.Helper()
	fail()
	fmt.Fprintln(w.input, terms)
	if first, second := w.next(), w.next(); first != "reserved" || second != "in-doubt" || w.held == 0 {
		w.t.Fatalf("the wallet said %s and %s, and holds %d; want a bet in doubt, with its money held", first, second, w.held)
	}
	mend()
	return w.outcome()
}

func (w *wallet) outcome() string {
	for {
		if what := w.next(); what != "reserved" && what != "in-doubt" {
			return what
		}
	}
}

// next reads a line, and checks that no money has appeared or vanished.
func (w *wallet) next() (what string) {
	harness.Must(w.t, w.output.SetReadDeadline(time.Now().Add(harness.Patience)))
	line, err := w.lines.ReadString('\n')
	harness.Must(w.t, err)
	fmt.Fprint(w.t.Output(), line)
	var id string
	_, err = fmt.Sscanf(line, "%s %s available=%d held=%d staked=%d", &id, &what, &w.available, &w.held, &w.staked)
	harness.Must(w.t, err)
	if w.available+w.held+w.staked != funds {
		w.t.Fatalf("that does not add up to %d", funds)
	}
	if what != "no-funds" && what != "repeated" {
		w.outcomes[id] = what
	}
	return what
}

func (w *wallet) mustAgreeWith(ledger *client.Reading) {
	recorded := map[string]string{}
	for _, r := range ledger.Records {
		if r.Account == account {
			recorded[r.RequestId] = strings.ToLower(strings.TrimPrefix(r.Outcome.String(), "OUTCOME_"))
		}
	}
	if !maps.Equal(w.outcomes, recorded) {
		w.t.Errorf("the wallet has\n%v\nbut the ledger has\n%v", w.outcomes, recorded)
	}
	if w.held != 0 || w.staked != ledger.Escrow {
		w.t.Errorf("the wallet holds %d and has staked %d, but the ledger's escrow is %d", w.held, w.staked, ledger.Escrow)
	}
}
