package gateway

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

const leakBytes = 32 << 20

// startGuarded serves /leak, which stands for a library that holds memory that nobody is charged for.
func startGuarded(t *testing.T) (h *harness, leak func(token string) *rawConn) {
	h = start(t, accept)
	leaking := make(chan struct{})
	h.server.mux.HandleFunc("/leak", func(_ http.ResponseWriter, r *http.Request) {
		memory := make([]byte, leakBytes)
		leaking <- struct{}{}
		<-r.Context().Done()
		runtime.KeepAlive(memory)
	})
	liveHeap() // Empties the pools of earlier tests.
	h.server.limits.unexplainedMemory = h.server.guard.measure() + leakBytes/2
	return h, func(token string) *rawConn {
		c := h.dial()
		c.send("GET /leak HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer " + token + "\r\n\r\n")
		<-leaking
		runtime.GC()
		return c
	}
}

func (c *rawConn) wantBetPlaced() {
	c.t.Helper()
	c.send(rawBet(placeJSON, ""))
	if r := c.next(); r.StatusCode != http.StatusOK {
		c.t.Errorf("a bet got %s %s", r.Status, r.body)
	}
}

func TestTheGuardDropsWhoeverHoldsUnchargedMemory(t *testing.T) {
	for _, culprit := range []role{"", roleRead, roleBets} {
		h, leak := startGuarded(t)
		bystander := h.dial()
		bystander.wantBetPlaced()
		secret := ""
		if culprit != "" {
			secret = h.createToken("hostile", culprit)
			http.DefaultClient.CloseIdleConnections()
			eventually(t, "only the bystander is left", func() bool { return h.server.usage.openConnections.Load() == 1 })
		}
		hostile := leak(secret)

		h.server.guard.check(t.Context())
		if open := h.server.usage.openConnections.Load(); open != 1 {
			t.Fatalf("with the role %q, %d connections are left", culprit, open)
		}
		if _, err := hostile.in.ReadByte(); err != io.EOF {
			t.Errorf("with the role %q, the culprit got %v", culprit, err)
		}
		bystander.wantBetPlaced()
	}
}

func TestTheGuardDropsNobodyBecauseTheNodeHasGrown(t *testing.T) {
	h, _ := startGuarded(t)
	client := h.dial()
	client.wantBetPlaced()
	ledger := wire.Bytes(nil, make([]byte, 2*leakBytes)) // Allocated by any package but this one.
	runtime.GC()
	h.server.guard.check(t.Context())
	if h.server.guard.nodeHeap < int64(len(ledger))/2 { // The profile is only a sample.
		t.Errorf("the census gave the node %d bytes", h.server.guard.nodeHeap)
	}
	client.wantBetPlaced()
	runtime.KeepAlive(ledger)
}

func TestWhatHTTP2BuffersIsTheClients(t *testing.T) {
	const connections = 32
	h := start(t, accept)
	h.server.mux.HandleFunc("/unread", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	request := frame(headersFrame, endHeadersFlag, 1, headerBlocks()(":method", "POST", ":scheme", "http", ":path", "/unread")) +
		strings.Repeat(frame(0, 0, 1, string(make([]byte, maxFrameBytes))), receiveWindowBytes/maxFrameBytes)
	liveHeap()
	before := takeCensus().clients
	for range connections {
		c := h.dial()
		c.send(http2Start + request)
		c.ping()
	}
	if grown := takeCensus().clients - before; grown < connections*receiveWindowBytes/4 { // The profile is only a sample.
		t.Errorf("clients are said to hold only %d MiB more", grown>>20)
	}
}

func TestGoroutinesThatHaveEndedAreNobodys(t *testing.T) {
	const goroutines = 30_000 // Their descriptors take over 12 MiB.
	liveHeap()
	before := takeCensus().clients
	var ended sync.WaitGroup
	end := make(chan struct{})
	for range goroutines {
		ended.Go(func() { <-end })
	}
	close(end)
	ended.Wait()
	liveHeap()
	if grown := takeCensus().clients - before; grown > 6<<20 {
		t.Errorf("clients are said to hold %d MiB more", grown>>20)
	}
}

func TestInputWaitsForAGuardThatHasMissedTheStacksGrowing(t *testing.T) {
	g := &newServer(&fakeBackend{}).guard
	g.server.limits.unexplainedMemory = 1
	g.stacksSeen.Store(1)
	g.lookedAt.Store(-int64(time.Second))
	if g.lookIfLate(); g.paused.Load() == nil {
		t.Error("input goes on")
	}
	g.server.limits.unexplainedMemory = 1 << 40
	if g.check(t.Context()); g.paused.Load() != nil {
		t.Error("input still waits after the guard has looked")
	}
}

func TestATokenThatWasDroppedInVainIsNotKeptOut(t *testing.T) {
	h, leak := startGuarded(t)
	secret := h.createToken("innocent", roleRead)
	innocent := h.dial()
	innocent.send("GET /healthz HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer " + secret + "\r\n\r\n")
	innocent.next()
	leak(token)
	h.server.guard.check(t.Context())
	for _, a := range h.server.usage.accounts.Range {
		if a := a.(*account); a.name == "innocent" && a.barred() {
			t.Error("its requests are still refused")
		}
	}
}

// ownedBy returns a connection on which a token has shown itself.
func (h *harness) ownedBy(secret string) *rawConn {
	c := h.dial()
	c.send("GET /healthz HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer " + secret + "\r\n\r\n")
	c.next()
	return c
}

// heavyWallet returns one of ten connections, for which the harness's token is charged more than a culprit is.
func (h *harness) heavyWallet() (c *rawConn) {
	http.DefaultClient.CloseIdleConnections()
	for range 10 {
		c = h.ownedBy(token)
	}
	return c
}

func TestTheGuardChargesATokenForTheStrangersOnItsConnections(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.sendTimeout = time.Hour })
	secret := h.createToken("hostile", roleBets)
	h.heavyWallet()
	block, hostile := headerBlocks(), h.dial()
	hostile.send(deafStart + frame(headersFrame, endStreamFlag|endHeadersFlag, 1, block(":method", "HEAD", ":scheme", "http", ":path", "/healthz", "authorization", "Bearer "+secret)))
	hostile.awaitFrame(headersFrame)
	hostile.send(requestsWithTrailers(block, 3, 10))
	eventually(t, "it is the first suspect", func() bool {
		return h.server.guard.suspects()[0].name() == "hostile" && h.server.usage.anonymous.inUse() > 10*handlerCost
	})
}

func TestTheGuardTriesAnEarlierCulpritFirst(t *testing.T) {
	h, leak := startGuarded(t)
	secret := h.createToken("hostile", roleBets)
	leak(secret)
	h.server.guard.check(t.Context())
	hostile, _ := h.server.findToken("Bearer " + secret)
	a := h.server.usage.accountOf(hostile)
	a.barredUntil.Store(new(time.Now().Add(time.Hour)))
	if h.ownedBy(secret); a.connections.inUse() != 0 {
		t.Error("it was given a connection while it was barred")
	}
	a.barredUntil.Store(nil)

	wallet := h.heavyWallet()
	leak(secret)
	h.server.guard.check(t.Context())
	wallet.wantBetPlaced()
}

func TestStrangersLeaveNothingBehindForWhichTheGuardWouldDropAToken(t *testing.T) {
	const strangers = 600 // If each left its buffers, that would be twice the margin.
	check := headerBlocks()(":method", "POST", ":scheme", "http", ":path", "/grpc.health.v1.Health/Check", "content-type", "application/grpc")
	begun := frame(headersFrame, endHeadersFlag, 1, check) + frame(99, 0, 0, string(make([]byte, maxFrameBytes)))
	h, _ := startGuarded(t)
	wallet := h.ownedBy(token)
	for _, lastWords := range []string{"", frame(headersFrame, 0, 3, check), frame(goAwayFrame, 0, 0, "12345678"), frame(pingFrame, 0, 1, "an error")} {
		for range strangers {
			c := h.dial()
			c.send(deafStart + begun)
			c.ping()
			c.send(lastWords)
			c.Close()
		}
		eventually(t, "they have gone", func() bool { return h.server.usage.anonymous.inUse() == 0 })
		liveHeap()
		h.server.guard.check(t.Context())
		wallet.wantBetPlaced()
	}
}

func TestTheGuardWritesOffOnlySoMuch(t *testing.T) {
	g := &newServer(&fakeBackend{}).guard
	const margin = 1 << 20
	g.server.limits.unexplainedMemory = margin
	left := make([]byte, leakBytes)
	runtime.GC()
	for range 2 {
		g.check(t.Context())
		if allowed := g.allowance(g.look()); allowed > (1+maxWriteOffs)*margin || g.unclaimed == 0 {
			t.Errorf("clients are allowed %d MiB, of which %d KiB is written off", allowed>>20, g.unclaimed>>10)
		}
	}
	runtime.KeepAlive(left)
}
