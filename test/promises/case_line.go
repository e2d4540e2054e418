package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Wait is one request of the-line, and what came back.
type Wait struct {
	Sent, At, NotAfter Tick // At is zero if it had no answer
	Code               string
	Record             *pb.Record
}

func (w Wait) took() Tick { return w.At - w.Sent }

// Line is all that was seen of one overload, with no fault.
type Line struct {
	Burst, Flood []Wait // each in the order of its one stream
	Stops, Other []Wait // single calls during the flood: the flooding token's stops, and another token's bets on the same market
}

// theLine confines the nodes to one core, and measures what they then decide for one market. It sends half a second of that at once,
// and then three times that rate for six seconds, with stops and another token's bets beside it.
func theLine(c *Case) {
	if len(c.cores) < 2 {
		c.stop()
		unplayable("it needs two cores")
	}
	now := func() Tick { return ticks(time.Since(c.began)) }
	entrance, hot := draw(c, "north-1", "south-1"), c.markets[0]
	other := c.newToken("other", "bets")
	c.whole()
	for _, node := range c.nodes {
		pin(c.pid(node.Name), c.cores[:1])
	}
	c.pinRelay(c.cores[1:])

	const window = 10_000
	measured := c.pour(entrance, hot, 3*time.Second, func(_ time.Duration, answered int) int { return answered + window })
	capacity := len(measured) * int(second) / int(now()-measured[0].Sent)
	time.Sleep(time.Second)
	l := new(Line)
	l.Burst = c.pour(entrance, hot, 0, func(time.Duration, int) int { return capacity / 2 })
	time.Sleep(time.Second)

	var keeping sync.Mutex
	timed := func(into *[]Wait, token, method, body string) {
		w := Wait{Sent: now()}
		w.Code, w.At = c.call(entrance, token, method, body, nil), now()
		keeping.Lock()
		defer keeping.Unlock()
		*into = append(*into, w)
	}
	stops := []func(){
		repeatedly(2, 100*time.Millisecond, func() { timed(&l.Other, other, "BetService/PlaceBet", betJSON(hot, c.newID(), 100)) }),
		repeatedly(1, 200*time.Millisecond, func() {
			timed(&l.Stops, c.admin, "MarketService/SetMarketStatus", fmt.Sprintf(`{"market":%q,"requestId":%q,"status":"MARKET_STATUS_SUSPENDED"}`, c.markets[2], c.newID()))
		}),
		repeatedly(1, 200*time.Millisecond, func() {
			timed(&l.Stops, c.admin, "AccountService/SetAccountStatus", fmt.Sprintf(`{"account":"north.%s","requestId":"self","status":"ACCOUNT_STATUS_EXCLUDED"}`, c.newID()))
		}),
	}
	c.worstLag()
	l.Flood = c.pour(entrance, hot, 6*time.Second, func(since time.Duration, _ int) int { return int(3 * float64(capacity) * since.Seconds()) })
	lag := c.worstLag()
	together(stops...)
	for _, node := range c.nodes {
		pin(c.pid(node.Name), c.cores)
	}
	c.pinRelay(c.cores)

	figures := l.judge(func(rule string, so bool, format string, args ...any) bool {
		if timesIt := rule != "deadlines-hold" && rule != "errors-are-retryable" && rule != "the-line-keeps-order"; !so && timesIt && lag > rigLimit {
			c.verdict.Starved.add(rule, "%s (the rig was %v ms late)", fmt.Sprintf(format, args...), lag)
			return so
		}
		return c.expect(rule, so, format, args...)
	})
	c.verdict.Figures = fmt.Sprintf("via=%s capacity=%d %s ", entrance, capacity, figures)
	if c.Planted {
		clear(c.verdict.Breaches)
		for planted, spoil := range lineSpoilings {
			spoilt := &Line{slices.Clone(l.Burst), slices.Clone(l.Flood), slices.Clone(l.Stops), slices.Clone(l.Other)}
			spoil(spoilt)
			spoilt.judge(func(rule string, so bool, format string, args ...any) bool {
				return so || rule == planted && c.expect(rule, so, format, args...)
			})
		}
		c.abandon(errors.New("errors were planted"))
	}
	c.whole()
	c.audit()
}

// pour sends bets on one stream for a time, as many as are due. One in ten has 700 ms to live. It sends none again, and waits for every answer.
func (c *Case) pour(node, market string, length time.Duration, due func(since time.Duration, answered int) int) (all []Wait) {
	ctx, cancel := context.WithTimeout(context.Background(), length+20*time.Second)
	defer cancel()
	cluster := &Cluster{Token: c.admin, Nodes: c.nodes}
	conn := cluster.dial(cluster.index(node))
	defer conn.Close()
	s, err := cluster.stream(ctx, conn, "BetService/PlaceBets")
	must(err)
	var mu sync.Mutex
	var answered atomic.Int64
	together(func() {
		for began, sent := time.Now(), 0; ; {
			var items []*pb.Item
			now := time.Now()
			mu.Lock()
			for until := min(due(now.Sub(began), int(answered.Load())), sent+maxBatch); sent < until; sent++ {
				it, w := c.item(market, 100), Wait{Sent: ticks(now.Sub(c.began)), Code: silence}
				if it.Tag = uint64(sent); sent%10 == 0 {
					w.NotAfter = w.Sent + 700*ms
					it.NotAfter = timestamppb.New(c.began.Add(time.Duration(w.NotAfter) * time.Microsecond).Truncate(time.Microsecond))
				}
				items, all = append(items, it), append(all, w)
			}
			mu.Unlock()
			if len(items) > 0 && s.SendMsg(&pb.PlaceBetsRequest{Items: items}) != nil || now.Sub(began) >= length && (length > 0 || len(items) == 0) {
				break
			}
			if len(items) < maxBatch {
				time.Sleep(2 * time.Millisecond)
			}
		}
		_ = s.CloseSend() // Whatever went wrong shows as silence.
	}, func() {
		for in := new(pb.PlaceBetsResponse); s.RecvMsg(in) == nil; in = new(pb.PlaceBetsResponse) {
			mu.Lock()
			for _, a := range in.Answers {
				w := &all[a.Tag]
				if w.At, w.Code, w.Record = ticks(time.Since(c.began)), codeName(codes.Code(a.Error.GetCode())), a.Record; a.Record != nil {
					c.note(a.Record, c.admin, a.DurableIn)
				}
			}
			mu.Unlock()
			answered.Add(int64(len(in.Answers)))
		}
	})
	return all
}

// judge holds the record against docs/overload.md. The line is long while the flood's bets wait for over a second.
func (l *Line) judge(expect expecter) (figures string) {
	const longLine, longest = second, 5 * second // 3 s in the line, and 2 s for any request after that
	const outOfOrder = 400 * time.Millisecond    // Behind the line, a shard may decide in any order.
	for _, w := range l.Burst {
		expect("a-burst-waits-its-turn", w.Code == success, "of %d bets at once, one got %s", len(l.Burst), w.Code)
	}
	var decided, refused []Tick
	var from, to Tick
	var plain []Wait // One with a deadline also waits for the clocks.
	late := 0
	for _, w := range l.Flood {
		expect("errors-are-retryable", w.Code == success || undecided(w.Code), "%+v", w)
		expect("the-line-has-an-end", w.At > 0 && w.took() < longest, "%+v", w)
		if w.Record == nil {
			refused = append(refused, w.took())
			continue
		}
		if decided = append(decided, w.took()); w.took() > longLine {
			from, to = cmp.Or(from, w.Sent), w.Sent
		}
		isLate := w.Record.Reason == pb.Reason_REASON_TOO_LATE
		if late += count(isLate); w.NotAfter == 0 {
			plain = append(plain, w)
		}
		passed := w.NotAfter > 0 && w.Record.DecidedAt.AsTime().After(w.Record.NotAfter.AsTime())
		expect("deadlines-hold", isLate == passed && (!isLate || w.At > w.NotAfter) && (isLate || uint8(w.Record.Outcome) == accepted), "%+v", w)
	}
	var latest Wait
	var overtaken time.Duration
	for _, w := range plain {
		by := latest.Record.GetDecidedAt().AsTime().Sub(w.Record.DecidedAt.AsTime())
		expect("the-line-keeps-order", by < outOfOrder, "%+v passed %+v", w, latest)
		if overtaken = max(overtaken, by); by < 0 {
			latest = w
		}
	}
	if from == 0 {
		return "and no line formed"
	}
	worst := map[string]Tick{}
	for rule, calls := range map[string][]Wait{"stops-pass-the-line": l.Stops, "other-tokens-pass-a-surge": l.Other} {
		for _, w := range calls {
			if w.Sent > from && w.Sent < to {
				expect(rule, w.Code == success && w.took() < longLine, "while the flood's bets waited for over a second, %+v", w)
				worst[rule] = max(worst[rule], w.took())
			}
		}
	}
	slices.Sort(decided)
	slices.Sort(refused)
	median := func(all []Tick) Tick { return append(all, 0)[len(all)/2] }
	return fmt.Sprintf("decided=%d median=%v longest=%v overtaken-by=%v too-late=%d refused=%d median-refusal=%v slowest-stop=%v slowest-other=%v",
		len(decided), median(decided), decided[len(decided)-1], overtaken, late, len(refused), median(refused), worst["stops-pass-the-line"], worst["other-tokens-pass-a-surge"])
}

// lineSpoilings each break one rule.
var lineSpoilings = map[string]func(*Line){
	"a-burst-waits-its-turn":    func(l *Line) { l.Burst[len(l.Burst)-1].Code = "resource_exhausted" },
	"the-line-has-an-end":       func(l *Line) { l.Flood[1].At += 5 * second },
	"the-line-keeps-order":      func(l *Line) { slices.Reverse(l.Flood) },
	"stops-pass-the-line":       func(l *Line) { delay(l.Stops) },
	"other-tokens-pass-a-surge": func(l *Line) { delay(l.Other) },
	"deadlines-hold": func(l *Line) {
		for i := range l.Flood {
			l.Flood[i].NotAfter = 0
		}
	},
}

func delay(calls []Wait) {
	for i := range calls {
		calls[i].At += second
	}
}
