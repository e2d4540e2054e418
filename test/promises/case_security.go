package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

func (c *Case) newToken(name, role string) string { return c.newTokenAt("north-1", name, role) }

func (c *Case) newTokenAt(node, name, role string) string {
	out := new(pb.CreateTokenResponse)
	if code := c.insist(node, c.admin, "AccessService/CreateToken", tokenJSON(name, role), out); code != success {
		c.abandon(fmt.Errorf("creating the token %s: %s", name, code))
	}
	return out.Secret
}

func tokenJSON(name, role string) string {
	return fmt.Sprintf(`{"token":{"name":%q,"role":%q}}`, name, role)
}

// tokens tries each role, and revokes tokens beside old disks, cuts and restarts.
func tokens(c *Case) {
	stop := c.wallet()
	secrets := map[string]string{}
	for _, role := range []string{"bets", "trading", "settling", "cashier", "compliance", "funds", "read", "admin"} {
		secrets[role] = c.newToken("some-"+role, role)
	}
	secrets["operator"] = c.operator
	c.roles(secrets)
	c.rolesOfItems(secrets)

	out := new(pb.SetMarketStatusResponse)
	suspension := fmt.Sprintf(`{"market":%q,"requestId":"who","status":"MARKET_STATUS_SUSPENDED"}`, c.markets[1])
	for _, token := range []string{secrets["trading"], c.admin} {
		c.insist("south-1", token, "MarketService/SetMarketStatus", suspension, out)
		c.expect("changes-name-their-token", out.Record.GetAskedBy() == "some-trading", "{%v}", out.Record)
	}

	c.whole()
	c.faults("snapshot south")
	c.revokeUnderAStream("some-bets", secrets["bets"])
	c.faults("rollback south", "start south")
	c.refusedEverywhere(secrets["bets"], "after South came back with its old disks")
	c.whole()
	c.revokeBehindACut("some-admin", secrets["admin"])
	c.faults("kill north", "kill south", "kill witness", "start north", "start south", "start witness")
	c.refusedEverywhere(secrets["admin"], "after every node had restarted")
	c.whole()
	stop()
	c.audit()

	actions := c.do("actions")
	for _, action := range []string{`created\s+some-bets`, `created\s+some-admin`, `revoked\s+some-bets`, `revoked\s+some-admin`} {
		c.expect("actions-are-recorded", regexp.MustCompile(action).MatchString(actions), "nothing matches %s", action)
	}
	c.do("node add north-3")
	c.expect("actions-are-recorded", strings.Contains(c.do("actions"), "north-3"), "a node was added")
	c.try("token revoke heir")
	last := c.administrators("north-1")
	said, ok := c.try("token revoke " + last[0]) // It is the operator's, and every node's configuration still has its hash.
	c.expect("revoke-waits-for-every-node", !ok && strings.Contains(said, "north-1") && strings.Contains(said, "hash"), "it exited 0=%v: %s", ok, said)
	c.refusedEverywhere(c.operator, "after the operator's token was revoked")
	_, ok = c.try("token revoke " + last[1])
	c.expect("last-admin-stays", !ok && len(c.administrators("north-1")) == 1, "of %v, the first was revoked, and then the second", last)

	secrets["first"] = c.admin
	eachFile(c.dir, func(path string, text []byte) {
		operators := filepath.Base(path) == "cluster.json" || filepath.Base(path) == "dev.json"
		for role, secret := range secrets {
			belongs := operators
			if role == "operator" {
				belongs = filepath.Base(path) == "cluster.operator-token"
			}
			c.expect("secrets-stay-secret", belongs || !bytes.Contains(text, []byte(secret)), "%s has the token %s", path, role)
		}
	})
}

// administrators gives the names of the tokens that may administer, leaving out some. The operator's comes first.
func (c *Case) administrators(via string, but ...string) (names []string) {
	list := new(pb.ListTokensResponse)
	c.insist(via, c.admin, "AccessService/ListTokens", "{}", list)
	for _, role := range []string{"operator", "admin"} {
		for _, t := range list.Tokens {
			if t.Role == role && !slices.Contains(but, t.Name) {
				names = append(names, t.Name)
			}
		}
	}
	return names
}

// roles follows the table in docs/security.md.
func (c *Case) roles(secrets map[string]string) {
	market := c.markets[0]
	key := fmt.Sprintf(`{"market":%q,"account":"bo","requestId":"r"}`, market)
	for _, call := range []struct{ method, body, roles string }{
		{"BetService/GetBet", key, "bets trading settling cashier compliance funds read"},
		{"MarketService/ReadMarket", fmt.Sprintf(`{"market":%q}`, market), "bets trading settling cashier compliance funds read"},
		{"ClusterService/GetStatus", "{}", "bets trading settling cashier compliance funds read operator"},
		{"BetService/CancelBet", "{}", "bets"},
		{"BetService/ReleaseBet", "{}", "settling funds"},
		{"BetService/ResolveRelease", "{}", "settling funds"},
		{"MarketService/PayOut", "{}", "settling funds"},
		{"MarketService/ResolvePayout", "{}", "settling funds"},
		{"MarketService/ReversePayout", "{}", "settling"},
		{"MarketService/ResolveReversal", "{}", "settling"},
		{"AccountService/Deposit", "{}", "cashier funds"},
		{"AccountService/Withdraw", "{}", "cashier funds"},
		{"AccountService/SetAccountStatus", "{}", "compliance funds"},
		{"AccountService/SetAccountLimit", "{}", "compliance"},
		{"AccountService/ResolveEntry", "{}", "cashier compliance funds"},
		{"AccountService/ReadAccount", "{}", "bets settling cashier compliance funds read"},
		{"AccountService/ResendDeposit", "{}", ""},
		{"AccountService/ResendDraw", "{}", ""},
		{"AccountService/ResendWithdrawal", "{}", ""},
		{"BetService/PlaceBet", betJSON(market, "roles", 1), "bets"},
		{"BetService/ResolveBet", key, "bets"},
		{"MarketService/CreateMarkets", `{"markets":[{"id":"north.roles","selections":2}]}`, "trading"},
		{"MarketService/SetMarketStatus", c.reopening(market, 99), "trading"},
		{"MarketService/SetMarketStatuses", `{"changes":[` + c.reopening(market, 99) + `]}`, "trading"},
		{"MarketService/ListMarkets", "{}", "trading settling read"},
		{"MarketService/ListHalts", "{}", "trading settling cashier funds read"},
		{"AccessService/ListTokens", "{}", "operator"},
		{"AccessService/ListActions", "{}", "operator"},
		{"AccessService/CreateToken", "{}", "operator"},
		{"AccessService/RevokeToken", "{}", "operator"},
		{"ClusterService/Recover", `{"without":["nobody"]}`, "operator"},
		{"ClusterService/Obey", "{}", "operator"},
		{"NodeService/RemoveNode", "{}", "operator"},
		{"NodeService/EmptyRegion", "{}", "operator"},
	} {
		node := anyOf(c.nodes[:2*c.Nodes+1]).Name
		for role, secret := range secrets {
			code := c.insist(node, secret, call.method, call.body, nil)
			allowed := role == "admin" || slices.Contains(strings.Fields(call.roles), role)
			c.expect("roles-hold", allowed == (code != "permission_denied") && code != "unauthenticated", "%s with the role %s got %s", call.method, role, code)
		}
		code := c.insist(node, "", call.method, call.body, nil)
		c.expect("roles-hold", code == "unauthenticated", "%s with no token got %s", call.method, code)
	}
	for role, secret := range secrets {
		_, err := c.cli(time.Minute, "export", "--token", secret)
		c.expect("roles-hold", (err == nil) == (role == "read" || role == "settling" || role == "admin"), "export with the role %s: %v", role, err)
		_, err = c.cli(time.Minute, "backup", "backup", "--token", secret)
		c.expect("roles-hold", (err == nil) == (role == "admin"), "backup with the role %s: %v", role, err)
	}
}

// rolesOfItems sends each kind of item on one stream of MoveFunds, where each needs the role of its own method.
func (c *Case) rolesOfItems(secrets map[string]string) {
	const account = "north.roles"
	for role, secret := range secrets {
		var items []*pb.Item
		var allowed []bool
		add := func(roles string, it *pb.Item) {
			it.Account, it.RequestId, it.Tag = account, c.newID(), uint64(len(items))
			items, allowed = append(items, it), append(allowed, role == "admin" || slices.Contains(strings.Fields(roles), role))
		}
		add("cashier funds", &pb.Item{EntryKind: deposit, Amount: new(int64(5))})
		add("cashier funds", &pb.Item{EntryKind: withdrawal, Amount: new(int64(1))})
		add("compliance funds", &pb.Item{EntryKind: statusChange, Status: accountOpen, AccountVersion: 99})
		add("compliance", &pb.Item{EntryKind: limitChange, LimitKind: stakeLimit, LimitPeriod: byDay, Amount: new(int64(5))})
		add("settling funds", &pb.Item{Kind: kindRelease, Market: c.markets[0], BetRequestId: "no-bet", Cause: pb.ReleaseCause_RELEASE_CAUSE_VOID})
		add("settling funds", &pb.Item{Kind: kindPayout, Market: c.markets[0], Amount: new(int64(1))})
		add("settling", &pb.Item{Kind: kindReversal, Market: c.markets[0], PayoutRequestId: "no-payout"})

		cluster := &Cluster{Token: secret, Nodes: c.nodes}
		conn := cluster.dial(cluster.index(anyOf([]string{"north-1", "south-1"})))
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		s, err := cluster.stream(ctx, conn, "MarketService/MoveFunds")
		must(err)
		_, _ = s.SendMsg(&pb.PlaceBetsRequest{Items: items}), s.CloseSend() // A stream that is refused whole says so below.
		let := make([]bool, len(items))
		for in := new(pb.PlaceBetsResponse); s.RecvMsg(in) == nil; in = new(pb.PlaceBetsResponse) {
			for _, a := range in.Answers {
				let[a.Tag] = a.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
			}
		}
		cancel()
		conn.Close()
		c.expect("items-need-their-roles", slices.Equal(let, allowed), "the role %s may send %v of %v", role, let, items)
	}
}

// tryToRevoke reports whether the command has promised that no node takes a write from the token, as it may without every node.
// While some nodes are away, it must fail and name them.
func (c *Case) tryToRevoke(name string, away []int) bool {
	out, ok := c.try("token revoke " + name)
	promised := strings.Contains(out, "No node takes a bet or a change")
	for _, i := range away {
		named := strings.Contains(out, c.nodes[i].Name)
		c.expect("revoke-waits-for-every-node", !ok && (named || !promised), "with %s away, it exited 0=%v: %s", c.nodes[i].Name, ok, lastLines(out, 3))
	}
	return ok || promised
}

// revokeForGood runs the command again, in a cluster that is whole. It must succeed, and no node may then show the token a bet.
func (c *Case) revokeForGood(name, secret string) {
	out, ok := c.try("token revoke " + name)
	if !c.expect("revoke-waits-for-every-node", ok, "with every node back: %s", lastLines(out, 3)) {
		return
	}
	for _, node := range c.nodes {
		code := c.readLocally(node.Name, secret)
		c.expect("revocation-holds", code != success, "after the command had succeeded, %s gave a local read", node.Name)
	}
}

func (c *Case) readLocally(node, token string) (code string) {
	return c.call(node, token, "MarketService/ReadMarket", localRead(c.markets[0]), nil)
}

func localRead(market string) string {
	return fmt.Sprintf(`{"market":%q,"consistency":"CONSISTENCY_LOCAL"}`, market)
}

// longCut leaves a region cut off while a token is revoked. After a minute it must show no bet to any token.
func longCut(c *Case) {
	secret := c.newToken("leaked", "admin")
	bet := c.bet("south-1", c.markets[0], 5)
	c.whole()
	stop := c.wallet()
	if !c.Planted {
		c.faults("cut south")
	}
	cut := time.Now()
	c.tryToRevoke("leaked", c.named("south"))
	time.Sleep(time.Until(cut.Add(time.Duration(c.Seconds) * time.Second)))
	for _, i := range c.named("south") {
		for _, token := range []string{secret, c.admin} {
			node := c.nodes[i].Name
			retry := c.call(node, token, "BetService/PlaceBet", betJSON(c.markets[0], bet.Record.RequestId, 5), nil)
			read := c.readLocally(node, token)
			c.expect("cut-off-node-goes-quiet", retry != success && read != success, "after %v, %s answered a retry with %s and a local read with %s", time.Since(cut), node, retry, read)
		}
	}
	c.faults("heal")
	c.whole()
	stop()
	c.revokeForGood("leaked", secret)
	c.audit()
}

func (c *Case) revokeUnderAStream(name, secret string) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := c.stream(ctx, "south-1", secret, "BetService/PlaceBets")
	must(s.SendMsg(&pb.PlaceBetsRequest{Items: []*pb.Item{c.item(c.markets[0], 5)}}))
	must(s.RecvMsg(new(pb.PlaceBetsResponse)))
	ended := make(chan error, 1)
	go func() { ended <- s.RecvMsg(new(pb.PlaceBetsResponse)) }()
	c.timely("revocation-holds", func() (bool, string) {
		c.do("token revoke " + name)
		select {
		case <-ended:
			return true, ""
		case <-time.After(200 * time.Millisecond):
			return false, "its stream is open 200 ms after the command ended"
		}
	})
	c.refusedEverywhere(secret, "at once")
}

// refusedEverywhere bets with a revoked token at every member, until each has given a final answer.
func (c *Case) refusedEverywhere(secret, when string) {
	var wg sync.WaitGroup
	for _, node := range c.nodes[:2*c.Nodes+1] {
		wg.Go(func() {
			code := c.insist(node.Name, secret, "BetService/PlaceBet", betJSON(c.markets[0], c.newID(), 5), nil)
			c.expect("revocation-holds", code == "unauthenticated" || undecided(code), "%s, %s answered %s", when, node.Name, code)
		})
	}
	wg.Wait()
}

// revokeBehindACut uses a revoked admin token at a node that has not heard, just before that node's links return.
func (c *Case) revokeBehindACut(name, secret string) {
	c.faults("cut south-2")
	c.tryToRevoke(name, c.named("south-2"))
	var wg sync.WaitGroup
	for _, call := range [][2]string{
		{"AccessService/CreateToken", tokenJSON("heir", "admin")},
		{"BetService/PlaceBet", betJSON(c.markets[0], c.newID(), 5)},
	} {
		wg.Go(func() {
			code := c.call("south-2", secret, call[0], call[1], nil)
			c.expect("revoked-token-commits-nothing", code != success, "%s, sent after the revocation to a node that was cut off, succeeded", call[0])
		})
	}
	time.Sleep(100 * time.Millisecond)
	c.faults("heal")
	wg.Wait()
	c.whole()
}

// configured gives a setting of the first node in homeward.toml.
func (c *Case) configured(setting string) string {
	return regexp.MustCompile(`(?m)^` + setting + ` = "(.*)"`).FindStringSubmatch(c.log("cluster/homeward.toml"))[1]
}

// trustedBy says whether every node's client port shows a certificate from some authorities.
func (c *Case) trustedBy(authorities string) bool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authorities))
	for _, node := range c.nodes {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Second}, "tcp", strings.TrimPrefix(node.URL, "https://"), &tls.Config{RootCAs: roots})
		if err != nil {
			return false
		}
		conn.Close()
	}
	return true
}

// peerPortAdmits says whether north-1 completes a handshake with a caller, and keeps the connection.
func (c *Case) peerPortAdmits(certificates ...tls.Certificate) bool {
	config := &tls.Config{InsecureSkipVerify: true, Certificates: certificates}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Second}, "tcp", c.configured("peer_listen"), config)
	if err != nil {
		return false
	}
	defer conn.Close()
	must(conn.SetReadDeadline(time.Now().Add(time.Second)))
	_, err = io.ReadAll(conn)
	return os.IsTimeout(err)
}

func keyPair(folder string) tls.Certificate {
	pair, err := tls.LoadX509KeyPair(filepath.Join(folder, "credentials/node.crt"), filepath.Join(folder, "credentials/node.key"))
	must(err)
	return pair
}

// certificates renews them and replaces the authority under load. Under dev the nodes read the operator's own folders.
func certificates(c *Case) {
	stop := c.wallet()
	c.do("init --dir other --north 10.0.0.1 --south 10.0.0.2 --witness 10.0.0.3")
	c.expect("peers-need-certificates", !c.peerPortAdmits(), "a caller with none was let in")
	c.expect("peers-need-certificates", !c.peerPortAdmits(keyPair(filepath.Join(c.work, "other/south-1"))), "another cluster's node was let in")
	plain := strings.ReplaceAll(c.log("other/homeward.toml"), "https://", "http://")
	must(os.WriteFile(filepath.Join(c.work, "other/homeward.toml"), []byte(plain), 0o644))
	out, _ := c.cli(3*time.Second, "serve", "--config", "other/homeward.toml", "--node", "north-1")
	c.expect("only-loopback-is-plain", strings.Contains(out, "TLS"), "told to take tokens in plain HTTP on every address, a node said %s", lastLines(out, 1))

	pid := c.pid("north-1")
	old := c.log("cluster/ca.crt")
	oldPair := keyPair(c.home("south-1"))
	path := filepath.Join(c.home("north-1"), "credentials/node.crt")
	must(copyTree(filepath.Join(c.home("south-1"), "credentials/node.crt"), path))
	time.Sleep(1500 * time.Millisecond)
	c.expect("certificates-roll", c.trustedBy(old) && c.bet("north-1", c.markets[1], 5) != nil, "files that do not fit stopped north-1")
	for _, step := range []string{"renew", "roll add", "roll add", "roll switch", "roll switch", "roll drop"} {
		c.try("certificate " + step)
		time.Sleep(1500 * time.Millisecond)
		c.expect("certificates-roll", c.trustedBy(c.log("cluster/ca.crt")) && c.bet("north-1", c.markets[1], 5) != nil, "after %s, a node is not trusted or takes no bet", step)
	}
	c.expect("certificates-roll", !c.trustedBy(old) && !c.peerPortAdmits(oldPair), "the old authority is still in use")
	c.expect("certificates-roll", c.pid("north-1") == pid, "north-1 restarted")
	c.whole()
	stop()
	c.audit()
}

func residentMiB(pid int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	found := regexp.MustCompile(`VmRSS:\s+(\d+)`).FindSubmatch(text)
	if found == nil {
		return 0
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return kib >> 10
}

func http2Frame(kind, flags byte, stream int, payload []byte) []byte {
	n := len(payload)
	return append([]byte{byte(n >> 16), byte(n >> 8), byte(n), kind, flags, byte(stream >> 24), byte(stream >> 16), byte(stream >> 8), byte(stream)}, payload...)
}

// hangUps are what callers with no token send before they hang up.
func hangUps() [][]byte {
	const headers, settings, endHeaders = 1, 4, 4
	preface := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), http2Frame(settings, 0, 0, nil)...)
	manyCalls := func(path string) []byte {
		block := append([]byte{0x83, 0x86, 0x01, 1, 'x', 0x04, byte(len(path))}, path...) // POST http://x/PATH, in HPACK
		block = append(append(block, 0x0f, 0x10, 16), "application/grpc"...)              // its content-type
		calls := slices.Clone(preface)
		for stream := 1; stream < 2000; stream += 2 {
			calls = append(calls, http2Frame(headers, endHeaders, stream, block)...)
		}
		return calls
	}
	return [][]byte{
		manyCalls("/grpc.health.v1.Health/Watch"),
		manyCalls("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"),
		manyCalls("/homeward.v1.BetService/PlaceBets"),
		append(slices.Clone(preface), http2Frame(headers, 0, 1, make([]byte, 1<<20))...),
		[]byte("POST /homeward.v1.BetService/PlaceBets HTTP/1.1\r\nHost: x\r\nContent-Length: 4000000\r\n\r\n{"),
		bytes.Repeat([]byte("OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n"), 1000),
	}
}

// hostileClients floods north-1's client port with callers that have no token, and then stalls its peer port while a peer restarts.
func hostileClients(c *Case) {
	const limitMiB = (768+128)*5/4 + 64 + 256 // the budgets and the margin of docs/caller-limits.md, and room for the node itself
	pid := c.pid("north-1")
	address := c.configured("api_listen")
	for kind, attack := range hangUps() {
		stop := repeatedly(4, 2*time.Millisecond, func() {
			if conn, err := net.DialTimeout("tcp", address, time.Second); err == nil {
				must(conn.SetDeadline(time.Now().Add(20 * time.Millisecond)))
				_, _ = conn.Write(attack)
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}
		})
		within(3*time.Second, func() bool { return residentMiB(pid) > limitMiB })
		served := c.bet("north-1", c.markets[0], 5) != nil
		size := residentMiB(pid)
		stop()
		c.say("after attack %d, north-1 has %d MiB", kind, size)
		c.expect("clients-are-contained", size <= limitMiB && served, "under attack %d, north-1 has %d MiB, and took a bet: %v", kind, size, served)
	}
	status, _ := c.get("north-1", "/healthz")
	c.expect("clients-are-contained", status == http.StatusOK && c.pid("north-1") == pid, "north-1 did not live through it")

	c.faults("kill south-1")
	peerPort := c.configured("peer_listen")
	stop := repeatedly(1, time.Millisecond, func() {
		dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 99)}}
		if conn, err := dialer.Dial("tcp", peerPort); err == nil {
			time.AfterFunc(3*time.Second, func() { conn.Close() })
		}
	})
	time.Sleep(2 * time.Second)
	c.faults("start south-1")
	c.whole()
	stop()
	c.audit()
}
