package main

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// inParallel calls a function for each of some things, from so many goroutines.
func inParallel[T any](goroutines int, all []T, do func(T)) {
	var next atomic.Int64
	together(slices.Repeat([]func(){func() {
		for i := next.Add(1); i <= int64(len(all)); i = next.Add(1) {
			do(all[i-1])
		}
	}}, goroutines)...)
}

func sameMessages[T proto.Message](a, b []T) bool {
	return slices.EqualFunc(a, b, func(x, y T) bool { return proto.Equal(x, y) })
}

// gather waits for the ledger to come to rest, with no help from a client, and reads it into the books.
func (f *fundsClient) gather() {
	time.Sleep(3 * time.Second) // An attempt that was given up is held for up to 2.5 s.
	rested := within(mendLimit, func() bool {
		f.readFeed()
		still := f.readHeads()
		checkBooks(f.books, func(rule string, so bool, _ string, _ ...any) bool {
			still = still && (so || rule != "halves-match" && rule != "nothing-stays-held")
			return so
		})
		if !still {
			f.say("the books are not at rest")
			time.Sleep(2 * time.Second)
		}
		return still
	})
	f.expect("books-come-to-rest", rested, "after %v with no client, the books still move, or a transfer is unfinished", mendLimit)
	inParallel(32, slices.Collect(maps.Keys(f.books.Accounts)), f.compareRegions)
}

// readFeed finds every market and account that has a history, whether or not it was ever opened.
func (f *fundsClient) readFeed() {
	b := f.books
	var err error
	ok := within(mendLimit, func() bool {
		var code string
		b.Accounts, b.Markets = map[string]*pb.ReadAccountResponse{}, map[string]*pb.ReadMarketResponse{}
		code, err = f.feedCall(&pb.ReadFeedRequest{AllKinds: true, Entries: true}, mendLimit, func(page *pb.ReadFeedResponse) {
			for _, r := range page.Records {
				b.Markets[r.Market] = &pb.ReadMarketResponse{Records: append(b.Markets[r.Market].GetRecords(), r)}
			}
			for _, e := range page.Entries {
				b.Accounts[e.Account] = &pb.ReadAccountResponse{Entries: append(b.Accounts[e.Account].GetEntries(), e)}
			}
		})
		return code == success
	})
	if !f.expect("feed-is-whole", ok, "it never came to its end: %v", err) {
		f.abandon(errors.New("the ledger cannot be read"))
	}
}

// readSurely repeats a read in one region until it is answered.
func (f *fundsClient) readSurely(region int, method string, in, out proto.Message) (code string) {
	within(mendLimit, func() bool {
		code = f.ask(f.cluster.anyIn(region), method, in, out)
		return !undecided(code)
	})
	if !f.expect("history-can-be-read", code == success || code == "not_found", "%s {%v} in %s got %s", method, in, sites[region], code) {
		f.givingUp.Do(func() { f.abandon(errors.New("the ledger cannot be read")) })
	}
	return code
}

// readHeads asks the owners what each market and account has. It reports whether all of them are where the feed left them.
func (f *fundsClient) readHeads() (still bool) {
	var moved atomic.Bool
	inParallel(64, slices.Collect(maps.Keys(f.books.Markets)), func(id string) {
		m, out := f.books.Markets[id], new(pb.ReadMarketResponse)
		f.readSurely(0, "MarketService/ReadMarket", &pb.ReadMarketRequest{Market: id}, out)
		if m.Escrow, m.FundedEscrow, m.Rules = out.Escrow, out.FundedEscrow, out.Rules; out.Position > uint64(len(m.Records)) {
			moved.Store(true)
		}
	})
	inParallel(64, slices.Collect(maps.Keys(f.books.Accounts)), func(id string) {
		a, out := f.books.Accounts[id], new(pb.ReadAccountResponse)
		f.readSurely(1, "AccountService/ReadAccount", &pb.ReadAccountRequest{Account: id}, out)
		if a.Balance, a.Held, a.Debt = out.Balance, out.Held, out.Debt; out.Position > uint64(len(a.Entries)) {
			moved.Store(true)
		}
	})
	return !moved.Load()
}

// compareRegions reads a statement page by page from each region's own copy, and holds it against the feed's.
func (f *fundsClient) compareRegions(account string) {
	fed := f.books.Accounts[account].Entries
	if !slices.ContainsFunc(fed, func(e *pb.Entry) bool { return gain(e) > 0 }) {
		return // It was never opened, and need not be found.
	}
	for region := range 2 {
		var read []*pb.Entry
		within(mendLimit, func() bool {
			out := new(pb.ReadAccountResponse)
			in := &pb.ReadAccountRequest{Account: account, After: uint64(len(read)), Limit: 1000, Consistency: pb.Consistency_CONSISTENCY_LOCAL}
			f.readSurely(region, "AccountService/ReadAccount", in, out)
			read = append(read, out.Entries...)
			return len(read) >= len(fed)
		})
		f.expect("regions-agree", sameMessages(read, fed), "%s has %d entries of %s, which are not the feed's %d", sites[region], len(read), account, len(fed))
	}
}

// judgeBooksCheck holds what `homeward books check` printed against the accounts at rest.
func judgeBooksCheck(b *Books, printed string, passed bool, expect expecter) {
	named := map[string]bool{}
	for _, name := range regexp.MustCompile(`(north|south)\.[\w-]+`).FindAllString(printed, -1) {
		named[name] = true
	}
	for account, a := range b.Accounts {
		if a.Debt > 0 {
			expect("shortfalls-are-named", named[account], "%s owes %d, and books check says %s", account, a.Debt, lastLines(printed, 4))
		}
	}
	onHold := !b.Began.IsZero() && !b.Resent
	for account, a := range b.Accounts {
		for _, e := range a.Entries {
			ownHalf := e.Kind == reversal && e.RecordKind == kindReversal // It completes a payout's reversal, and undoes no request.
			if undone := e.Rebuilt && (e.Kind == refund || e.Kind == reversal) && !ownHalf; undone && onHold {
				expect("shortfalls-are-named", strings.Contains(printed, e.RequestId+" of "+account+" on "+e.Market), "books check does not name {%v}", e)
			}
		}
	}
	for market, m := range b.Markets {
		expect("shortfalls-are-named", m.FundedEscrow >= 0 || named[market], "%s has an escrow of %d, and books check says %s", market, m.FundedEscrow, lastLines(printed, 4))
	}
	if onHold {
		onlyForTheHold := strings.Contains(printed, "funds are on hold") && !strings.Contains(printed, "do not balance")
		expect("sound-books-pass", !passed && onlyForTheHold, "%s", lastLines(printed, 6))
		return
	}
	expect("sound-books-pass", passed || b.debtors() > 0, "%s", lastLines(printed, 6))
}

func (b *Books) debtors() (n int) {
	for _, a := range b.Accounts {
		n += count(a.Debt > 0)
	}
	return n
}
