// Package neighbours has wallets bet through a proxy, beside callers who misbehave there.
package neighbours

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

const (
	wallets, betsEach = 10, 300
	nuisanceEvery     = 200 * time.Millisecond
	nuisanceLasts     = 2 * time.Second
	placeBet          = homewardv1connect.BetServicePlaceBetProcedure
)

// ExpectNoDelay is ExpectNoHarm, and also holds the bets to the promised time. So it needs idle cores, and runs only if HOMEWARD_PEAK is set.
func ExpectNoDelay(t *testing.T, startProxy func(*harness.Cluster) (url string)) {
	if os.Getenv("HOMEWARD_PEAK") == "" {
		t.Skip("it judges speed: set HOMEWARD_PEAK")
	}
	const limit = 400 * time.Millisecond
	c := harness.Start(t, rig.Options{Nodes: 3, TLS: true, RTT: 35 * time.Millisecond, WitnessRTT: 50 * time.Millisecond})
	url := startProxy(c)
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}))
	c.AwaitEveryCopy()
	if p999 := ExpectNoHarm(t, c, url); p999 >= limit {
		t.Errorf("p99.9 is %v, and must be under %v", p999, limit)
	}
}

// ExpectNoHarm fails unless a node answers every bet, and every refused call. The market north.final must be open.
// It returns how long the bets took, and does not judge that.
func ExpectNoHarm(t *testing.T, c *harness.Cluster, url string) (p999 time.Duration) {
	out, err := harness.Homeward(t, "token", "create", "reports", "--role", "read", "--dir", c.Dir)
	harness.Must(t, err)
	words := strings.Fields(out)
	wrongRole := words[len(words)-1]
	transport := &http.Transport{TLSClientConfig: c.TLS(), MaxIdleConnsPerHost: 2 * wallets}
	defer transport.CloseIdleConnections()
	web := &http.Client{Transport: transport, Timeout: harness.Patience}

	ctx, stop := context.WithCancel(t.Context())
	var others, bettors sync.WaitGroup
	repeat := func(every time.Duration, do func()) {
		others.Go(func() {
			for ticks := time.Tick(every); ctx.Err() == nil; <-ticks {
				do()
			}
		})
	}
	for _, n := range nuisances(wrongRole) {
		repeat(nuisanceEvery, func() { others.Go(func() { n.play(ctx, c.TLS(), url) }) })
	}
	repeat(10*time.Millisecond, func() {
		if _, err := bet(web, url, wrongRole); err != nil {
			t.Errorf("a call with the wrong role: %v", err)
		}
	})

	waits := make([][]time.Duration, wallets)
	for i := range waits {
		bettors.Go(func() {
			for began := time.Now(); len(waits[i]) < betsEach && !t.Failed(); {
				if status, err := bet(web, url, c.Token); err != nil || time.Since(began) > harness.Patience {
					t.Errorf("a wallet's bet got %d, %v", status, err)
				} else if status == http.StatusOK { // Otherwise the node was too busy.
					waits[i], began = append(waits[i], time.Since(began)), time.Now()
				}
			}
		})
	}
	bettors.Wait()
	stop()
	others.Wait()
	if all := slices.Sorted(slices.Values(slices.Concat(waits...))); !t.Failed() {
		p999 = all[len(all)*999/1000]
		t.Logf("of %d bets, half took %v, 99.9%% took %v, and all took %v", len(all), all[len(all)/2], p999, all[len(all)-1])
	}
	return p999
}

// bet returns an error unless the answer is a node's, and whole.
func bet(web *http.Client, url, token string) (status int, err error) {
	r, err := http.NewRequest("POST", url+placeBet, strings.NewReader(betAsJSON()))
	if err != nil {
		return 0, err
	}
	r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
	answer, err := web.Do(r)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	if _, err = io.Copy(io.Discard, answer.Body); err == nil && answer.Header.Get("Content-Type") != "application/json" {
		err = fmt.Errorf("the proxy answered %s", answer.Status)
	}
	return answer.StatusCode, err
}

func betAsJSON() string {
	return fmt.Sprintf(`{"market":"north.final","account":"ana","requestId":%q,"bet":{"selection":1,"side":"SIDE_BACK","price":200,"stake":1}}`, client.NewRequestID())
}

// nuisance is all that a caller sends on one connection. It reads nothing.
type nuisance struct{ protocol, bytes string }

func nuisances(wrongRole string) []nuisance {
	long, badAgent := betAsJSON()+strings.Repeat(" ", 1<<20), "User-Agent: app\x7f1.0\r\n"
	return []nuisance{
		post("", betAsJSON()),
		post("", long),
		post("Authorization: Bearer guess\r\n", long),
		post("Authorization: Bearer "+wrongRole+"\r\n", long),
		post(badAgent, betAsJSON()),
		post(badAgent+strings.Repeat("X: "+strings.Repeat("~", 7000)+"\r\n", 3), betAsJSON()),
		unreadGet("//" + strings.Repeat("&", 8000) + "/Deposit"),
		unreadGet("/metrics"),
		post("Proxy-Connection: close\r\n", betAsJSON()),
		post("Authorization: Bearer guess\r\n", betAsJSON()).unfinished(),
	}
}

func post(headers, body string) nuisance {
	const form = "POST %s HTTP/1.1\r\nHost: homeward\r\nContent-Type: application/json\r\n%sContent-Length: %d\r\n\r\n%s"
	return nuisance{"http/1.1", fmt.Sprintf(form, placeBet, headers, len(body), body)}
}

// unfinished withholds the last byte.
func (n nuisance) unfinished() nuisance { return nuisance{n.protocol, n.bytes[:len(n.bytes)-1]} }

// unreadGet leaves its answer no window. It writes only to memory, which cannot fail.
func unreadGet(path string) nuisance {
	var block, frames bytes.Buffer
	fields, framer := hpack.NewEncoder(&block), http2.NewFramer(&frames, nil)
	for pair := range slices.Chunk([]string{":method", "GET", ":scheme", "https", ":authority", "homeward", ":path", path}, 2) {
		_ = fields.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
	return nuisance{"h2", http2.ClientPreface + frames.String()}
}

func (n nuisance) play(ctx context.Context, trust *tls.Config, url string) {
	ctx, cancel := context.WithTimeout(ctx, nuisanceLasts)
	defer cancel()
	trust.NextProtos = []string{n.protocol}
	socket, err := (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", strings.TrimPrefix(url, "https://"))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	_, _ = io.WriteString(socket, n.bytes) // The proxy may hang up.
	<-ctx.Done()
}
