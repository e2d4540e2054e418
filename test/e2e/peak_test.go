package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
	"github.com/kestrel-odds/homeward/test/harness"
)

// These tests judge speed, so they run only when asked to. The peak needs about 16 idle cores:
//
//	HOMEWARD_PEAK=60000 go test ./test/e2e -run AtThePeak -timeout 30m
//
// Setting it gains a check of the tail under faults at the peak, which on a busy machine would fail by itself. Set it after a
// change to how slow or cut-off nodes are handled. It changes nothing in a node, so no gain was measured. See
// journal/bugs/slow-region.md and journal/bugs/region-cut-off-twice.md.
const peakVariable = "HOMEWARD_PEAK"

const peakSeconds = 32

func TestOneSlowNodeAfterAnotherAtThePeak(t *testing.T) {
	rate := peakRate(t)
	wantSettled(t, playAtThePeak(t, rate, "4000,slow,north-1", "16000,resume,north-1", "16000,slow,north-2", "30000,resume,north-2"))
}

func TestASlowRegionAtThePeak(t *testing.T) {
	wantSettled(t, playAtThePeak(t, peakRate(t), "6000,slow,north", "30000,resume,north"))
}

func TestARegionIsCutOffTwiceAtThePeak(t *testing.T) {
	rate := peakRate(t)
	report := playAtThePeak(t, rate, "6000,cut,north", "9000,heal,", "12000,cut,north", "20000,heal,")
	if p99 := report.BystanderP99; p99 >= 250 {
		t.Errorf("markets that stayed had a p99 of %.0f ms", p99)
	}
}

// Package credit has the same case in simulated time.
func TestAnOverloadOnOneCoreIsRefusedInTime(t *testing.T) {
	peakRate(t)
	args := strings.Fields("drill overload --scale 0.5 --shards 4 --cores 1 --duration 20s --port 0")
	if said, err := exec.CommandContext(t.Context(), harness.Binary(t), args...).CombinedOutput(); err != nil {
		t.Errorf("the drill failed: %v\n%s", err, said)
	}
}

// peakReport is the part of a drill's report that these tests judge.
type peakReport struct {
	BystanderP99 float64 `json:"bystander_p99_ms"`
	Faults       []drill.FaultReport
	Seconds      []drill.Second
}

func peakRate(t *testing.T) int {
	if os.Getenv(peakVariable) == "" {
		t.Skipf("it needs a quiet machine; set %s to the bets a second", peakVariable)
	}
	rate, err := strconv.Atoi(os.Getenv(peakVariable))
	must(t, err)
	return rate
}

// wantSettled asks what the matrix does of a slow part: from 3 s after each fault, p99 is under 400 ms.
func wantSettled(t *testing.T, report peakReport) {
	for _, second := range report.Seconds {
		unsettled := slices.ContainsFunc(report.Faults, func(f drill.FaultReport) bool {
			since := second.At - int(math.Round(f.At))
			return -1 <= since && since < 3
		})
		if !unsettled && second.P99 >= 400 {
			t.Errorf("a second had a p99 of %.0f ms, at %d s", second.P99, second.At)
		}
	}
}

// playAtThePeak runs a drill with those rows of a faults.csv. Five twelfths of its bets are on one market.
func playAtThePeak(t *testing.T, rate int, faults ...string) (report peakReport) {
	dir, regions := t.TempDir(), []string{"north", "south"}
	trace := bytes.NewBufferString("at_us,op,via,market,request_id,account,selection,side,price,stake\n")
	for n := range peakSeconds * rate {
		market := "north.final"
		if rand.N(12) >= 5 {
			market = fmt.Sprintf("%s.m%d", regions[rand.N(2)], int(100_000*math.Pow(rand.Float64(), 2)))
		}
		fmt.Fprintf(trace, "%d,place,%s,%s,r%d,a%d,1,back,250,100\n", int64(n)*1e6/int64(rate), regions[rand.N(2)], market, n, rand.N(3_000_000))
	}
	traceFile, faultsFile, reportFile := filepath.Join(dir, "trace.csv"), filepath.Join(dir, "faults.csv"), filepath.Join(dir, "report.json")
	must(t, os.WriteFile(traceFile, trace.Bytes(), 0o600))
	must(t, os.WriteFile(faultsFile, []byte("at_ms,action,target\n"+strings.Join(faults, "\n")+"\n"), 0o600))

	args := []string{"drill", "--trace", traceFile, "--faults", faultsFile, "--port", "0", "--report", reportFile}
	said, err := exec.CommandContext(t.Context(), harness.Binary(t), args...).CombinedOutput()
	t.Logf("%s", said)
	if err != nil {
		t.Errorf("the drill failed: %v", err)
	}
	text, err := os.ReadFile(reportFile)
	must(t, err)
	must(t, json.Unmarshal(text, &report))
	return report
}
