package main

import (
	"fmt"
	"syscall"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// smallPrint tries what the documents promise in passing.
func smallPrint(c *Case) {
	c.haltTwice()
	stop := c.wallet()
	c.signalIdly()
	c.respellAnID()
	c.excludeAStranger()
	stop()
	c.audit()
}

func (c *Case) recordOf(bet string) *pb.Record {
	out := new(pb.PlaceBetResponse)
	c.insist("south-1", c.admin, "BetService/PlaceBet", bet, out)
	return out.Record
}

func (c *Case) haltTwice() {
	const rule = "a-halt-covers-every-market"
	bet := func(id string) *pb.Record { return c.recordOf(betJSON("north.newborn", id, 100)) }
	c.do("market suspend --all --halt first")
	c.do("market create north.newborn")
	during := bet("during")
	c.expect(rule, during.GetReason() == pb.Reason_REASON_MARKET_SUSPENDED, "a market that was created in a halt gave {%v}", during)

	c.do("market suspend --all --halt second")
	c.do("market reopen --all --halt first")
	c.whole()
	c.faults("kill north")
	between := bet("between")
	c.expect(rule, between.GetReason() == pb.Reason_REASON_MARKET_SUSPENDED, "with one of two halts ended, it gave {%v}", between)

	c.do("market reopen --all --halt second")
	c.faults("start north")
	out, halted := c.try("market suspend --all --halt first")
	after := bet("after")
	c.expect("a-halt-has-one-life", !halted && uint8(after.GetOutcome()) == accepted, "an ended halt's id got %q, and then a bet {%v}", out, after)
	again := bet("during")
	c.expect(rule, proto.Equal(again, during), "after the halt, {%v} became {%v}", during, again)
}

func (c *Case) signalIdly() {
	c.whole()
	for _, node := range c.nodes {
		pid := c.pid(node.Name)
		if pid == 0 {
			c.abandon(fmt.Errorf("%s is not running", node.Name))
		}
		for _, signal := range []syscall.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTSTP, syscall.SIGTTOU, syscall.SIGUSR1, syscall.SIGUSR2} {
			must(syscall.Kill(pid, signal))
			code := c.insist(node.Name, c.admin, "BetService/PlaceBet", betJSON("north.newborn", c.newID(), 100), nil)
			if !c.expect("idle-signals-are-ignored", code == success && c.pid(node.Name) == pid, "after %q, %s answers %q", signal, node.Name, code) {
				return
			}
		}
	}
}

func (c *Case) respellAnID() {
	c.write("typed.csv", "account,request_id,amount\nnorth.bond,#007,500\n")
	c.write("saved.csv", "account,request_id,amount\nnorth.bond,7,500\n")
	c.do("account deposit --batch typed --file typed.csv --total 500")
	out, ok := c.try("account deposit --batch saved --file saved.csv --total 500")
	a := c.account("north.bond")
	c.expect("a-respelt-id-is-refused", !ok && a.Balance == 500, "%s left {%v}", out, a)
}

func (c *Case) excludeAStranger() {
	c.do("account exclude south.stranger")
	var deposit pb.EntryReceipt
	c.insist("south-1", c.admin, "AccountService/Deposit", `{"account":"south.stranger","requestId":"card","amount":500}`, &deposit)
	c.expect("exclusion-may-come-first", deposit.Entry.GetReason() == pb.Reason_REASON_ACCOUNT_FROZEN, "{%v}", deposit.Entry)
	r := c.recordOf(`{"market":"north.newborn","account":"south.stranger","requestId":"first","bet":{"selection":1,"side":"SIDE_BACK","price":250,"stake":100}}`)
	c.expect("exclusion-may-come-first", r.GetReason() == pb.Reason_REASON_ACCOUNT_FROZEN, "{%v}", r)
}
