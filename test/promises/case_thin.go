package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// thinIndex lets some markets and accounts grow old under load, until every node has thinned their part of the index.
// It then asks about each key: with the stores, without them, and of a region that was rebuilt.
func thinIndex(c *Case) {
	s := newFundsStory(c)
	f := s.load
	pasts := make([]*past, 16)
	for i := range pasts {
		pasts[i] = &past{market: fmt.Sprint(sites[i%2], ".past-", i), account: fmt.Sprint(sites[i/2%2], ".past-", i), bets: 3 + i/4%2*30, closes: i < 8}
	}
	inParallel(len(pasts), pasts, f.live)
	var old []Ask
	for _, t := range f.books.Tries {
		if t.Ask.Kind != kindChange {
			old = append(old, t.Ask)
		}
	}
	c.saveHeads("heads.txt")
	stop := f.start()
	if !within(5*mendLimit, func() bool { return c.isThinned(c.log("heads.txt")) }) {
		c.abandon(errors.New("the index was never thinned"))
	}
	askAgain := func() {
		inParallel(32, old, func(a Ask) {
			f.settle(a, lookup)
			f.settle(a, anyOf([]Kind{place, resolve}))
			f.settle(a.withOtherMoney(), place)
		})
	}
	askAgain()

	remounts := []func(){c.unmountStore("north"), c.unmountStore("south")}
	c.faults("kill north", "kill south", "start north", "start south") // so that no cache answers
	c.expect("restart-needs-no-store", within(mendLimit, func() bool { // Status fails meanwhile, for the volumes that it cannot see.
		return c.owned(0) && !slices.ContainsFunc(c.markets, func(market string) bool { return !f.attempt(f.back(market, "plain", 1), place).accepted() })
	}), "some shard takes no bets")
	var doubts atomic.Int64
	inParallel(128, old, func(a Ask) {
		doubts.Add(int64(count(undecided(f.attempt(a, anyOf([]Kind{place, resolve, lookup})).Code))))
	})
	c.say("with no store, %d of %d old keys were undecided", doubts.Load(), len(old))
	inParallel(len(pasts), pasts, f.goOnWithoutStores)
	together(remounts...)

	s.leaveItToARebuiltRegion(func() {
		askAgain()
		inParallel(32, old, func(a Ask) {
			if a.Kind == kindBet {
				f.settle(f.release(a, 0), place) // It must find the bet, and every earlier release.
			}
		})
	})
	stop()
	s.judge()
}

// past is a market and a funded account that nobody else uses. What is kept of a market depends on its length, and on whether it is over.
type past struct {
	market, account string
	bets            int
	closes          bool
}

func (f *fundsLoad) live(p *past) {
	f.insistOn(f.move(deposit, p.account, 100*coin))
	f.insistOn(f.move(withdrawal, p.account, coin))
	f.insistOn(f.back(p.market, p.account, coin)) // before its market exists
	f.create(&pb.Market{Id: p.market, Selections: 2})
	f.settle(f.back(p.market, p.account, coin), resolve)
	together(slices.Repeat([]func(){func() {
		plain, funded := f.back(p.market, "plain", 2*coin), f.back(p.market, p.account, coin)
		for _, ask := range []Ask{plain, funded, f.release(plain, coin), f.release(funded, coin/2), f.payout(p.market, p.account, coin/2)} {
			f.insistOn(ask)
		}
	}}, p.bets)...)
	if p.closes {
		f.insistOn(f.closing(p.market))
	}
}

// goOnWithoutStores has an old account deposit, and bet on a new market and on its old one if that is open.
func (f *fundsLoad) goOnWithoutStores(p *past) {
	fresh := p.market + "-again"
	f.create(&pb.Market{Id: fresh, Selections: 2})
	asks := []Ask{f.move(deposit, p.account, coin), f.back(fresh, p.account, coin)}
	if !p.closes {
		asks = append(asks, f.back(p.market, p.account, coin), f.back(p.market, "plain", coin))
	}
	for _, ask := range asks {
		f.expect("new-bets-need-no-store", within(mendLimit, func() bool { return f.attempt(ask, place).accepted() }), "{%v}", ask)
	}
}

// isThinned says whether every replica's thin runs reach its shard's head, in a table that `homeward heads` printed.
func (c *Case) isThinned(heads string) bool {
	replicas := 0
	for line := range strings.Lines(heads) {
		var shard string
		var head uint64
		if _, err := fmt.Sscan(line, &shard, &head); err != nil {
			continue
		}
		folders, _ := filepath.Glob(filepath.Join(c.home("*th-*"), "data/shard-index", strings.ReplaceAll(shard, "/", "-")))
		for _, folder := range folders {
			runs, _ := filepath.Glob(filepath.Join(folder, "*.thin"))
			if !slices.ContainsFunc(runs, func(run string) bool { return run[strings.LastIndex(run, "-")+1:] >= fmt.Sprintf("%013d", head) }) {
				return false
			}
		}
		replicas += len(folders)
	}
	return replicas == 4*c.PerHome*c.copies()
}
