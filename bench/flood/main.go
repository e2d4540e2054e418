// Flood is the worst stock client: it sends one JSON call for each bet from net/http, ignores
// every hint, and sends a refused bet again at once. It goes only to a cluster on this machine.
//
//	flood -url http://127.0.0.1:7401 -token TOKEN -market north.hot -callers 8000 -for 20s
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	url     = flag.String("url", "", "a node on 127.0.0.1")
	token   = flag.String("token", "", "a token that may bet")
	market  = flag.String("market", "north.hot", "the market")
	callers = flag.Int("callers", 8000, "how many calls to keep open")
	length  = flag.Duration("for", 20*time.Second, "how long to go on")
	http1   = flag.Bool("http1", false, "give each caller a connection of its own")
)

func main() {
	flag.Parse()
	if !strings.HasPrefix(*url, "http://127.0.0.1:") {
		log.Fatal("-url must begin with http://127.0.0.1:")
	}
	transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: *callers}
	transport.Protocols.SetHTTP1(*http1)
	transport.Protocols.SetUnencryptedHTTP2(!*http1)
	ctx, cancel := context.WithTimeout(context.Background(), *length)
	defer cancel()

	var sent, decided atomic.Int64
	var running sync.WaitGroup
	for range *callers {
		running.Go(func() {
			for id := rand.Text(); ctx.Err() == nil; sent.Add(1) {
				if place(ctx, transport, id) {
					decided.Add(1)
					id = rand.Text()
				}
			}
		})
	}
	running.Wait()
	fmt.Printf("%.0f calls a second, and %.0f decided\n", float64(sent.Load())/length.Seconds(), float64(decided.Load())/length.Seconds())
}

func place(ctx context.Context, transport *http.Transport, id string) (decided bool) {
	body := fmt.Sprintf(`{"market":%q,"account":"flood","requestId":%q,"bet":{"selection":1,"side":"SIDE_BACK","price":200,"stake":100}}`, *market, id)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, *url+"/homeward.v1.BetService/PlaceBet", strings.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+*token)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
