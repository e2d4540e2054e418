package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// Place a bet on the cluster that homeward dev runs, and learn its fate for sure.
func Example() {
	cluster, err := client.LoadCluster(".homeward/cluster.json")
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(cluster, client.Options{Region: "north"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	if err := c.CreateMarkets(context.Background(), &client.Market{Id: "north.final", Selections: 2}); err != nil {
		log.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(context.Background(), 400*time.Millisecond)
	defer cancel()
	receipt, err := c.PlaceBet(ctx, client.Bet{
		Market: "north.final", Account: "ana",
		Selection: 1, Side: client.Back, Price: 250, Stake: 1000,
	})
	if doubt, ok := errors.AsType[*client.InDoubtError](err); ok {
		// The bet may have committed. This finds out, and if not, sees that it never will.
		receipt, err = c.ResolveBet(context.Background(), doubt.Key)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(receipt.Outcome, "at position", receipt.Position, "and on disk in", receipt.DurableIn)
}

// Send many bets from one goroutine.
func ExampleClient_Send() {
	c, err := client.New(client.Cluster{Token: "TOKEN", Nodes: []client.Node{{URL: "http://127.0.0.1:7401"}}}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var open sync.WaitGroup
	done := func(r client.Result) {
		if r.Err != nil {
			log.Print(r.Err)
		}
		open.Done()
	}
	for i := range 100_000 {
		bet := client.Bet{Market: "north.final", Account: fmt.Sprint("fan-", i), Selection: 1, Side: client.Back, Price: 250, Stake: 100}
		open.Add(1)
		if err := c.Send(client.Call{Request: bet, Done: done}); err != nil {
			done(client.Result{Err: err})
		}
	}
	open.Wait()
}

// Follow every record, from where this program last got to.
func ExampleClient_ReadFeed() {
	c, err := client.New(client.Cluster{Token: "TOKEN", Nodes: []client.Node{{URL: "http://127.0.0.1:7401"}}}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	cursor := "" // A real program loads this from where it keeps the escrows.
	escrow := map[string]int64{}
	for page, err := range c.ReadFeed(context.Background(), client.Feed{After: cursor, Follow: true}) {
		if err != nil {
			log.Fatal(err) // An outage is no error. This is a bad token, or a cursor that was refused.
		}
		for _, record := range page.Records {
			escrow[record.Market] += record.Liability
		}
		cursor = page.Cursor // And saves this in the same transaction as they are.
	}
}
