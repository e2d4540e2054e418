// Command driver lets the scenarios in the folder above, which describe its commands, drive the Go SDK.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

func main() {
	var options client.Options
	if len(os.Args) > 2 {
		options.Region = os.Args[2]
	}
	options.MaxInFlight, _ = strconv.Atoi(os.Getenv("MAX_IN_FLIGHT")) // Without it, zero is the default.
	if os.Getenv("ALL_ON_LOOPBACK") != "" {
		options.Dial = dialLoopback
	}
	sdk := must(client.New(must(client.LoadCluster(os.Args[1])), options))
	defer sdk.Close()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Split(lines.Text(), " ")
		go func() {
			say := func(text string) { fmt.Println(words[0], text) }
			answer, err := obey(sdk, words[1], words[2:], say)
			if err != nil {
				answer = describeError(err)
			}
			say(answer)
		}()
	}
}

func dialLoopback(ctx context.Context, network, address string) (net.Conn, error) {
	_, port, _ := net.SplitHostPort(address)
	return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort("127.0.0.1", port))
}

var goOn = make(chan struct{})

func obey(sdk *client.Client, verb string, words []string, say func(string)) (string, error) {
	switch verb {
	case "close":
		sdk.Close()
		return "closed", nil
	case "go-on":
		close(goOn)
		return "going", nil
	case "be-busy": // The SDK's goroutines have threads of their own.
		go func() {
			for {
				runtime.Gosched()
			}
		}()
		return "busy", nil
	case "read", "read-pausing", "follow", "follow-all":
		all := verb == "follow-all"
		feed := client.Feed{After: words[0], Follow: strings.HasPrefix(verb, "follow"), AllKinds: all, Entries: all}
		return "end", readFeed(sdk, feed, verb == "read-pausing", say)
	}
	ctx, cancel := context.WithTimeout(context.Background(), must(time.ParseDuration(words[0]+"ms")))
	defer cancel()
	key := client.Key{Market: words[1], Account: words[2], RequestID: words[3]}
	switch verb {
	case "get":
		record, err := sdk.GetBet(ctx, key)
		return describe(record), err
	case "deposit", "withdraw", "exclude", "exclude-until", "limit", "settle-entry":
		receipt, err := writeEntry(ctx, sdk, verb, key, must(strconv.ParseInt(words[4], 10, 64)))
		return describeEntry(receipt.Entry), err
	case "remaining":
		_, remaining, err := sdk.GetRemaining(ctx, key)
		return fmt.Sprint("remaining ", remaining), err
	case "balance", "newest":
		account, err := sdk.ReadAccount(ctx, client.AccountRead{Account: key.Account, NewestFirst: verb == "newest"})
		return fmt.Sprint("balance ", account.GetBalance()), err
	case "create", "create-as-read":
		var markets []*client.Market
		for id := range strings.SplitSeq(key.Market, ",") {
			markets = append(markets, &client.Market{Id: id, Selections: 2})
		}
		return "created", sdk.CreateMarkets(ctx, markets...)
	case "suspend-many":
		_, err := sdk.SetStatusByPrefix(ctx, key.Market, client.Suspended)
		return "suspended", err
	case "halt":
		_, err := sdk.Halt(ctx, "storm", nil)
		return "halted", err
	case "escrow":
		reading, err := sdk.ReadMarket(ctx, client.Read{Market: key.Market})
		return fmt.Sprint("escrow ", reading.GetEscrow()), err
	}
	receipt, err := write(ctx, sdk, verb, key, must(strconv.ParseInt(words[4], 10, 64)))
	return describe(receipt.Record), err
}

// doubts holds the key of each write that ended in doubt, by its request id.
var doubts sync.Map

func write(ctx context.Context, sdk *client.Client, verb string, key client.Key, amount int64) (client.Receipt, error) {
	market, account, id := key.Market, key.Account, key.RequestID
	betID, _, _ := strings.Cut(id, ":")
	switch verb {
	case "place":
		return sdk.PlaceBet(ctx, client.Bet{Market: market, Account: account, RequestID: id, Selection: 1, Side: client.Back, Price: 250, Stake: amount})
	case "suspend":
		return sdk.SetMarketStatus(ctx, client.StatusChange{Market: market, RequestID: id, Status: client.Suspended})
	case "cancel":
		return sdk.CancelBet(ctx, client.Cancel{Market: market, Account: account, RequestID: id, BetRequestID: betID})
	case "release":
		return sdk.ReleaseBet(ctx, client.Release{
			Market: market, Account: account, RequestID: id, BetRequestID: betID, Cause: client.Void, Amount: amount, All: amount == 0,
		})
	case "payout":
		return sdk.PayOut(ctx, client.Payout{Market: market, Account: account, RequestID: id, Amount: amount})
	case "reverse":
		return sdk.ReversePayout(ctx, client.Reversal{Market: market, Account: account, RequestID: id, PayoutRequestID: betID})
	case "amend":
		return sdk.AmendMarket(ctx, client.Amendment{Market: market, RequestID: id, MarketVersion: 1, MaxStake: &amount})
	case "settle":
		doubted, _ := doubts.Load(id)
		return sdk.ResolveBet(ctx, doubted.(client.Key))
	case "resolve":
		return sdk.ResolveBet(ctx, key)
	}
	panic("unknown command " + verb)
}

func writeEntry(ctx context.Context, sdk *client.Client, verb string, key client.Key, amount int64) (client.EntryReceipt, error) {
	switch verb {
	case "deposit":
		return sdk.Deposit(ctx, client.Deposit{Account: key.Account, RequestID: key.RequestID, Amount: amount})
	case "withdraw":
		return sdk.Withdraw(ctx, client.Withdrawal{Account: key.Account, RequestID: key.RequestID, Amount: amount})
	case "limit":
		return sdk.SetAccountLimit(ctx, client.LimitChange{Account: key.Account, RequestID: key.RequestID, Kind: client.DepositLimit, Period: client.Daily, Amount: amount})
	case "exclude-until":
		return sdk.SetAccountStatus(ctx, client.AccountChange{Account: key.Account, RequestID: key.RequestID, Status: client.AccountExcluded, Until: time.Unix(1<<32, 0)})
	case "exclude":
		return sdk.SetAccountStatus(ctx, client.AccountChange{Account: key.Account, RequestID: key.RequestID, Status: client.AccountExcluded})
	}
	doubted, _ := doubts.Load(key.RequestID)
	return sdk.ResolveEntry(ctx, doubted.(client.Key))
}

func readFeed(sdk *client.Client, feed client.Feed, pauses bool, say func(string)) error {
	for page, err := range sdk.ReadFeed(context.Background(), feed) {
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			say(describe(record))
		}
		for _, entry := range page.Entries {
			say(describeEntry(entry))
		}
		for _, books := range page.Books {
			say("books " + books.Shard)
		}
		say("cursor " + page.Cursor)
		if pauses {
			<-goOn
		}
	}
	return nil
}

func describe(r *client.Record) string {
	key := client.Key{Market: r.GetMarket(), Account: r.GetAccount(), RequestID: r.GetRequestId()}
	return fmt.Sprintf("record %v %s %d %d", key, strings.TrimPrefix(r.GetOutcome().String(), "OUTCOME_"), r.GetPosition(), r.GetLiability())
}

func describeEntry(e *client.Entry) string {
	outcome := strings.TrimPrefix(e.GetOutcome().String(), "OUTCOME_")
	return fmt.Sprintf("entry %s/%s/%s %s %d %d", e.GetMarket(), e.GetAccount(), e.GetRequestId(), outcome, e.GetPosition(), e.GetBalance())
}

var failures = map[string]error{
	"conflict": client.ErrConflict, "invalid": client.ErrInvalid, "denied": client.ErrDenied, "not-found": client.ErrNotFound,
	"cursor-refused": client.ErrCursorRefused, "busy": client.ErrBusy, "closed": client.ErrClosed,
}

func describeError(err error) string {
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		doubts.Store(doubt.Key.RequestID, doubt.Key)
		return fmt.Sprintf("doubt %s/%s/%s", doubt.Key.Market, doubt.Key.Account, doubt.Key.RequestID)
	}
	for name, failure := range failures {
		if errors.Is(err, failure) {
			return "error " + name
		}
	}
	return "error unanswered"
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
