package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// backOffice does the work of cashiers, traders and auditors, with the slips that the documents say are harmless.
func backOffice(c *Case) {
	stop := c.wallet()
	c.payFromFiles()
	c.reopenByPrefix()
	c.excludeAFrozenAccount()
	c.depositTooMuch()
	c.tamperWithAnExport()
	c.forgeAHead()
	stop()
	c.audit()
}

func (c *Case) write(name, text string) {
	must(os.WriteFile(filepath.Join(c.work, name), []byte(text), 0o644))
}

func (c *Case) account(name string) *pb.ReadAccountResponse {
	out := new(pb.ReadAccountResponse)
	c.insist("south-1", c.admin, "AccountService/ReadAccount", fmt.Sprintf(`{"account":%q}`, name), out)
	return out
}

// payFromFiles deposits and then pays out one file. Each is tried with a doubtful last line, and is then killed again and again while North dies.
func (c *Case) payFromFiles() {
	const accounts, linesEach = 20, 500
	name := func(line int) string { return fmt.Sprint(sites[line%2], ".payee-", line%accounts) }
	file := []string{"account,request_id,amount"}
	for line := range accounts * linesEach {
		file = append(file, fmt.Sprintf("%s,line-%d,1", name(line), line))
	}
	c.write("good.csv", strings.Join(file, "\r\n"))
	c.write("doubtful.csv", strings.Join(append(file, name(0)+",last,12.00"), "\r\n"))
	c.do("market create north.paying")

	withTotal := fmt.Sprint("--total ", accounts*linesEach, " --file ")
	for done, command := range []string{"account deposit --batch payees " + withTotal, "market payout north.paying " + withTotal} {
		expectEach := func(rule string, balance int) {
			for n := range accounts {
				a := c.account(name(n))
				c.expect(rule, a.Balance == int64(balance), "after %s, %s should have %d, and is {%v}", command, name(n), balance, a)
			}
		}
		out, ok := c.try(command + "doubtful.csv")
		c.expect("doubtful-file-sends-nothing", !ok && strings.Contains(out, fmt.Sprint(len(file)+1)), "%s", out)
		expectEach("doubtful-file-sends-nothing", done*linesEach)

		c.whole()
		together(func() { c.faults("kill north") }, func() {
			for limit, finished := 50*time.Millisecond, false; !finished && limit < mendLimit; limit += limit / 4 {
				out, err := c.cli(limit, strings.Fields(command+"good.csv")...)
				c.say("within %v: %v: %s", limit, err, lastLines(out, 1))
				finished = err == nil
			}
		})
		c.faults("start north")
		c.do(command + "good.csv")
		expectEach("a-file-pays-once", (done+1)*linesEach)

		c.do("account deposit south.loser 30000 --request-id card")
		c.insist("south-1", c.admin, "BetService/PlaceBet", strings.Replace(betJSON("north.paying", "lost", 30000), "ana", "south.loser", 1), nil)
	}
}

func (c *Case) reopenByPrefix() {
	c.do("market create north.cup.free north.cup.before north.cup.since north.cupboard")
	c.do("market create north.cup.born --suspended")
	c.do("market suspend north.cup.before")
	reopen := regexp.MustCompile(`market reopen --prefix \S+ --suspension \S+`).FindString(c.do("market suspend --prefix north.cup."))
	c.do("market suspend north.cup.since")
	c.do("market suspend --prefix north.cupb")
	c.do(reopen)
	opened := regexp.MustCompile(`north\.cup\S+`).FindAllString(c.do("market list --status open --prefix north.cup"), -1)
	c.expect("prefix-spares-traders", fmt.Sprint(opened) == "[north.cup.free]", "%v are open", opened)
}

func (c *Case) excludeAFrozenAccount() {
	c.do("account deposit north.suspect 100 --request-id card")
	c.do("account freeze north.suspect")
	c.insist("south-1", c.admin, "AccountService/SetAccountStatus", `{"account":"north.suspect","requestId":"way-out","status":"ACCOUNT_STATUS_EXCLUDED"}`, nil)
	a := c.account("north.suspect")
	c.expect("exclusion-lifts-no-freeze", a.Status == frozen && len(a.Restrictions) == 2, "{%v}", a)
}

func (c *Case) depositTooMuch() {
	const largest = 100_000_000_000_000_000
	out := new(pb.EntryReceipt)
	pay := func(amount int64) string {
		return c.insist("south-1", c.admin, "AccountService/Deposit", fmt.Sprintf(`{"account":"north.croesus","requestId":%q,"amount":"%d"}`, c.newID(), amount), out)
	}
	code := pay(largest + 1)
	c.expect("money-has-a-bound", code == "invalid_argument", "a deposit of over 10^17 got %s", code)
	fit := math.MaxInt64 / int64(2*c.PerHome) / 2 / largest // Half of a shard's part is kept for ordinary deposits.
	for range fit + 1 {
		pay(largest)
	}
	a := c.account("north.croesus")
	c.expect("money-has-a-bound", a.Balance == fit*largest && out.Entry.GetReason() == pb.Reason_REASON_TOO_MUCH_MONEY, "%d should fit, and {%v} left {%v}", fit, out.Entry, a)
	pay(1e12)
	c.expect("money-has-a-bound", uint8(out.Entry.GetOutcome()) == accepted, "the huge deposits left no room for {%v}", out.Entry)
}

func (c *Case) tamperWithAnExport() {
	c.do("export --out kept.json")
	whole := c.log("kept.json")
	for _, changed := range []string{whole + "a line of another program's\n", whole[:len(whole)/2], ""} {
		c.write("kept.json", changed)
		_, ok := c.try("export --out kept.json")
		c.expect("export-spares-a-changed-file", !ok && c.log("kept.json") == changed, "it exited 0=%v, and %d bytes became %d", ok, len(changed), len(c.log("kept.json")))
	}
}

func (c *Case) forgeAHead() {
	c.saveHeads("heads.txt")
	c.do("backup backup")
	heads := c.log("heads.txt")
	hash := regexp.MustCompile(`[0-9a-f]{32}`).FindString(heads)
	c.write("forged.txt", strings.Replace(heads, hash, hash[16:]+hash[:16], 1))
	_, good := c.try("verify backup --heads heads.txt")
	out, forged := c.try("verify backup --heads forged.txt")
	c.expect("heads-hold", good && !forged && strings.Contains(out, "north/0"), "true heads passed=%v, and with another hash it says %s", good, lastLines(out, 2))
}
