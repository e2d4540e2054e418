package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const sampleTrace = traceHeader + `
0,place,north,north.final,b1,ana,2,lay,350,1000
5,place,south,north.final,b1,ana,2,lay,350,1001
5,resolve,south,south.cup,b2,bo,,,,
9,read,north,south.cup,,,,,,
10,suspend,north,north.final,s1,,,,,
11,reopen,north,north.final,s2,,,,,
12,close,south,north.final,s3,,,,,
`

func mustParse(t *testing.T, text string) *Trace {
	t.Helper()
	trace, err := parseTrace(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return trace
}

func TestATraceKeepsEveryOp(t *testing.T) {
	const us, north, south = time.Microsecond, history.North, history.South
	key := func(market, account, id string) history.Key {
		return history.Key{Market: market, Account: account, RequestID: id}
	}
	bet := func(stake int64) history.Bet {
		return history.Bet{Selection: 2, Side: history.Lay, Price: 350, Stake: stake}
	}
	want := []row{
		{due: 0, op: history.Place, via: north, Key: key("north.final", "ana", "b1"), bet: bet(1000)},
		{due: 5 * us, op: history.Place, via: south, Key: key("north.final", "ana", "b1"), bet: bet(1001)},
		{due: 5 * us, op: history.Resolve, via: south, Key: key("south.cup", "bo", "b2")},
		{due: 9 * us, op: history.ReadLocal, via: north, Key: key("south.cup", "", "")},
		{due: 10 * us, op: history.Suspend, via: north, Key: key("north.final", "", "s1")},
		{due: 11 * us, op: history.Reopen, via: north, Key: key("north.final", "", "s2")},
		{due: 12 * us, op: history.Close, via: south, Key: key("north.final", "", "s3")},
	}
	for i := range want {
		want[i].number = uint32(i + 1)
	}
	trace := mustParse(t, sampleTrace)
	if got := slices.Collect(trace.rows(0, 1)); !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	if !slices.Equal(trace.MarketIDs(), []string{"north.final", "south.cup"}) || trace.Length() != 12*us {
		t.Errorf("markets %v, length %v", trace.MarketIDs(), trace.Length())
	}
}

func TestATraceCancelsReleasesAndPaysOut(t *testing.T) {
	trace := mustParse(t, `0,cancel,north,north.a.b,b:1,ana,,,,
1,release,north,north.a.b,b:1/r1,ana,,,,30
2,release,north,north.a.b,b:1,ana,,,,
3,payout,north,north.a.b,w,bo,,,,20`)
	want := []client.Request{
		client.Cancel{Market: "north.a.b", Account: "ana", RequestID: "b:1", BetRequestID: "b:1"},
		client.Release{Market: "north.a.b", Account: "ana", RequestID: "r1", BetRequestID: "b:1", Cause: client.Cancelled, Amount: 30},
		client.Release{Market: "north.a.b", Account: "ana", RequestID: "b:1", BetRequestID: "b:1", Cause: client.Cancelled, All: true},
		client.Payout{Market: "north.a.b", Account: "bo", RequestID: "w", Amount: 20},
	}
	var got []client.Request
	for r := range trace.rows(0, 1) {
		got = append(got, r.request(0, time.Time{}))
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestThePartsOfATraceMakeUpTheWhole(t *testing.T) {
	const pairs, parts = blockRows + 4, 3
	var text strings.Builder
	for i := range pairs {
		fmt.Fprintf(&text, "%d,resolve,north,north.m,r%d,a%d,,,,\n%d,read,north,north.m,,,,,,\n", i, i, i, i)
	}
	trace, ops, seen := mustParse(t, text.String()), map[history.Op]int{}, map[history.Key]bool{}
	for part := range parts {
		for r := range trace.rows(part, parts) {
			ops[r.op]++
			seen[r.Key] = true
			if n := r.due.Microseconds(); r.op == history.Resolve && r.Account+r.RequestID != fmt.Sprintf("a%dr%d", n, n) {
				t.Fatalf("row %d has the key %v", n, r.Key)
			}
		}
	}
	if ops[history.Resolve] != pairs || len(seen) != pairs+1 || ops[history.ReadOwner] != pairs/10 || ops[history.ReadLocal] != pairs-pairs/10 {
		t.Errorf("%d pairs gave %v under %d keys", pairs, ops, len(seen))
	}
}

func TestABadRowIsNamedByItsLine(t *testing.T) {
	for bad, want := range map[string]string{
		"12,place,north,north.m,r,a,1,back,200":       "9 fields",
		"soon,read,north,north.m,,,,,,":               "at_us is",
		"11,read,north,north.m,,,,,,":                 "sort the trace",
		"12,settle,north,north.m,,,,,,":               "op is",
		"12,read,witness,north.m,,,,,,":               "via is",
		"12,read,north,east.m,,,,,,":                  "market is",
		"12,resolve,north,north.m,,a,,,,":             "request_id is",
		"12,resolve,north,north.m,r,a b,,,,":          "account is",
		"12,place,north,north.m,r,a,-1,back,200,1":    "selection is",
		"12,place,north,north.m,r,a,1,each-way,200,1": "side is",
		"12,place,north,north.m,r,a,1,back,2.5,1":     "price is",
		"12,place,north,north.m,r,a,1,back,200,1e30":  "stake is",
		`12,"read,north,north.m,,,,,,`:                "quoted",
	} {
		_, err := parseTrace(strings.NewReader(sampleTrace + bad))
		if err == nil || !strings.Contains(err.Error(), "line 9") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want line 9 and %q", bad, err, want)
		}
	}
}

func FuzzParseTrace(f *testing.F) {
	f.Add(sampleTrace)
	f.Add("0,suspend,north,north.m,,,,,,\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		trace, err := parseTrace(strings.NewReader(text))
		if err != nil {
			return
		}
		var last time.Duration
		for r := range trace.rows(0, 1) {
			if r.due < last || !marketID.MatchString(r.Market) && !r.op.Banks() || !r.op.Reads() && !isName(r.RequestID, "_.:-") || r.request(1, time.Time{}) == nil {
				t.Fatalf("took the row %+v", r)
			}
			last = r.due
		}
	})
}

func TestATraceMovesFunds(t *testing.T) {
	trace := mustParse(t, `0,deposit,north,,d1,south.ana,,,,1000
0,withdraw,south,,w1,south.ana,,,,-5
0,payout,south,north.final,p1,south.ana,,,,30
`)
	want := []client.Request{
		client.Deposit{Account: "south.ana", RequestID: "d1", Amount: 1000},
		client.Withdrawal{Account: "south.ana", RequestID: "w1", Amount: -5},
		client.Payout{Market: "north.final", Account: "south.ana", RequestID: "p1", Amount: 30},
	}
	var got []client.Request
	for r := range trace.rows(0, 1) {
		got = append(got, r.request(0, time.Time{}))
	}
	if !slices.Equal(got, want) || !slices.Equal(trace.MarketIDs(), []string{"north.final"}) {
		t.Errorf("got %+v on the markets %v", got, trace.MarketIDs())
	}
}
