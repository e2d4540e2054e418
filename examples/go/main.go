// A wallet that reserves funds, places a bet through the Go SDK, and resolves it
// when in doubt. It reads one bet a line: side, selection, price and stake. A fifth word is
// the id of its slip, which is otherwise drawn. To repeat such a line is to click twice.
//
//	echo back 1 250 1000 | go run ./examples/go .homeward/cluster.json north.final ana
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/kestrel-odds/homeward/client"
)

const (
	funds    = 100_000
	maxStake = 1_000_000_000 // So that no liability can overflow.
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) != 3 {
		return errors.New("give a cluster.json, a market and an account")
	}
	cluster, err := client.LoadCluster(args[0])
	if err != nil {
		return err
	}
	homeward, err := client.New(cluster, client.Options{Region: "north"})
	if err != nil {
		return err
	}
	defer homeward.Close()

	w := &wallet{homeward: homeward, available: funds, holds: map[client.Key]int64{}}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		bet, err := parse(lines.Text())
		if err != nil {
			return err
		}
		bet.Market, bet.Account = args[1], args[2]
		if err := w.bet(ctx, bet); err != nil {
			return err
		}
	}
	return lines.Err()
}

func parse(line string) (bet client.Bet, err error) {
	var side string
	_, err = fmt.Sscan(line, &side, &bet.Selection, &bet.Price, &bet.Stake)
	bet.Side = map[string]client.Side{"back": client.Back, "lay": client.Lay}[side]
	if err != nil || bet.Side == 0 || bet.Price < 101 || bet.Stake < 1 || bet.Stake > maxStake {
		return bet, fmt.Errorf("%q is not a bet: write one like \"back 1 250 1000\"", line)
	}
	bet.RequestID = client.NewRequestID()
	if words := strings.Fields(line); len(words) > 4 {
		bet.RequestID = words[4]
	}
	return bet, nil
}
