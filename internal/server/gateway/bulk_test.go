package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/credit"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// postBatch sends a list in the background. Each item is a format for its number.
func (h *harness) postBatch(method, list, item string, count int) <-chan response {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(item, i)
	}
	answered := make(chan response, 1)
	go func() {
		answered <- h.post("MarketService/"+method, fmt.Sprintf(`{%q: [%s]}`, list, strings.Join(items, ",")))
	}()
	return answered
}

func TestATokensBatchesTakeTurnsButNoneHoldsUpItsStops(t *testing.T) {
	h := start(t, hold)
	change := func(status string, count int) <-chan response {
		return h.postBatch("SetMarketStatuses", "changes", `{"market": "north.m%d", "requestId": "r", "marketVersion": 1, "status": "MARKET_STATUS_`+status+`"}`, count)
	}
	var answers []<-chan response
	for range convert.MaxBatch / convert.MaxChanges {
		answers = append(answers, change("OPEN", convert.MaxChanges))
	}
	inNode := h.takeHeld(convert.MaxBatch)

	select {
	case r := <-change("OPEN", 2):
		if r.StatusCode != http.StatusTooManyRequests {
			t.Errorf("a batch whose turn never came got %s", r.body)
		}
	case early := <-h.held:
		t.Error("a batch went in out of turn")
		acceptHeld(early, <-h.held)
	}
	answers = append(answers, change("SUSPENDED", 2))
	acceptHeld(h.takeHeld(2)...)

	acceptHeld(inNode...)
	answers = append(answers, change("OPEN", convert.MaxChanges))
	acceptHeld(h.takeHeld(convert.MaxChanges)...)
	for _, answer := range answers {
		if r := <-answer; r.StatusCode != http.StatusOK {
			t.Errorf("a batch got %s", r.body)
		}
	}
}

func TestBatchesForAStoppedShardHoldUpNoneForAnother(t *testing.T) {
	h := start(t, hold)
	var norths []uint32
	for slot := range h.server.config.Shards {
		norths = append(norths, uint32(slot))
	}
	h.server.statement = func(uint16) credit.Statement { return credit.Statement{Silent: norths} }
	suspend := func(home string) <-chan response {
		return h.postBatch("SetMarketStatuses", "changes", `{"market": "`+home+`.m%d", "requestId": "r", "status": "MARKET_STATUS_SUSPENDED"}`, convert.MaxChanges)
	}
	var answers []<-chan response
	for range convert.MaxBatch / convert.MaxChanges {
		answers = append(answers, suspend("north"))
	}
	stuck := h.takeHeld(convert.MaxBatch)
	answers = append(answers, suspend("south"))
	acceptHeld(h.takeHeld(convert.MaxChanges)...)
	acceptHeld(stuck...)
	for _, answer := range answers {
		if r := <-answer; r.StatusCode != http.StatusOK {
			t.Errorf("a batch got %s", r.body)
		}
	}
}

func TestAStreamThatIsRefusedRestsWhileTheNodeIsShortOfCPU(t *testing.T) {
	h := start(t, func(*schema.Request) *call.Answer { return &call.Answer{Code: call.Overloaded} })
	h.server.shortOfCPU = func() bool { return true }
	stream := h.openStream(t.Context())
	refuse := func(bets int) {
		item := &pb.Item{Market: "north.m", Account: "ana", RequestId: "r", Bet: goodBet}
		must(t, stream.Send(&pb.PlaceBetsRequest{Items: slices.Repeat([]*pb.Item{item}, bets)}))
		for bets > 0 {
			m, err := stream.Recv()
			must(t, err)
			bets -= len(m.Answers)
		}
	}
	_, err := stream.Header()
	must(t, err)
	const owed = freeRefusals + 500*time.Millisecond // As the token's other streams might have left it.
	began := time.Now()
	for _, a := range h.server.usage.accounts.Range {
		a.(*account).refusals.add(owed, began)
	}
	refuse(10)
	refuse(1)
	if took := time.Since(began); took < owed-freeRefusals {
		t.Errorf("its next message was read after %v", took)
	}
}

func TestADebtIsPaidByTheClockAndHasABound(t *testing.T) {
	var d debt
	now := time.Now()
	got := []time.Duration{d.add(time.Second, now), d.add(0, now.Add(time.Second/4)), d.add(0, now.Add(time.Hour)), d.add(time.Hour, now.Add(time.Hour))}
	if want := []time.Duration{time.Second, time.Second * 3 / 4, 0, shard.MaxWait}; !slices.Equal(got, want) {
		t.Errorf("it owed %v, and should have owed %v", got, want)
	}
}
