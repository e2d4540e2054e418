package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

// The SDK keeps a call for each bet, and at full speed that costs as much as the whole cluster spends on the bet. So a wave's
// bets first go straight to their owners, a message at a time. Whatever gets no record that way is left to the SDK.
const (
	directWindow = 8000 // A wave's bets in flight.
	directTime   = time.Minute
)

// numberedRow is a bet of a season.
type numberedRow struct {
	row
	n int
}

// outlet takes a wave's bets to one node.
type outlet struct {
	node     *probe.Node
	filling  []numberedRow
	messages chan []numberedRow
	left     []int
}

// placeDirect returns the numbers of the bets that it got no record for.
func (s *Season) placeDirect(ctx context.Context, nodes *probe.Nodes, d *dealer, from, to int) (left []int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, directTime)
	defer cancel()
	status, err := nodes.All[0].Status(ctx, directTime)
	if err != nil {
		return nil, err
	}
	outlets, outletOf := map[string]*outlet{}, map[topology.ShardID]*outlet{}
	for slot, id := range topology.Shards(int(status.ShardsPerHome)) {
		owner := status.Routes[slot].Owner
		if outlets[owner] == nil {
			named := slices.IndexFunc(nodes.All, func(n *probe.Node) bool { return n.Name == owner })
			outlets[owner] = &outlet{node: nodes.All[max(named, 0)], messages: make(chan []numberedRow, 1)}
		}
		outletOf[id] = outlets[owner]
	}
	var sending sync.WaitGroup
	for _, o := range outlets {
		sending.Go(func() { o.run(nodes.PlaceBets(ctx, o.node), s.noteAnswer) })
	}
	size := directWindow / len(outlets)
	for n := from; n < to; n++ {
		r := d.deal(n)
		id, _ := topology.ShardOf(r.Market, int(status.ShardsPerHome))
		o := outletOf[id]
		if o.filling = append(o.filling, numberedRow{r, n}); len(o.filling) == size {
			o.messages <- o.filling
			o.filling = make([]numberedRow, 0, size)
		}
	}
	for _, o := range outlets {
		o.messages <- o.filling
		close(o.messages)
	}
	sending.Wait()
	for _, o := range outlets {
		left = append(left, o.left...)
	}
	return left, nil
}

type betStream = connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse]

func (o *outlet) run(stream *betStream, answered func(numberedRow, *pb.Record)) {
	defer stream.CloseResponse()
	defer stream.CloseRequest()
	var broken error
	for rows := range o.messages {
		records := make([]*pb.Record, len(rows))
		if broken == nil && len(rows) > 0 {
			broken = exchange(stream, rows, records)
		}
		for i, r := range rows {
			if records[i] == nil {
				o.left = append(o.left, r.n)
			} else {
				answered(r, records[i])
			}
		}
	}
}

// exchange sends one message, and fills in the records of those that are not refused.
func exchange(stream *betStream, rows []numberedRow, records []*pb.Record) error {
	items, bets := make([]pb.Item, len(rows)), make([]pb.Bet, len(rows))
	message := &pb.PlaceBetsRequest{Items: make([]*pb.Item, len(rows))}
	for i := range rows {
		r := &rows[i]
		bets[i] = pb.Bet{Selection: r.bet.Selection, Side: pb.Side(r.bet.Side), Price: r.bet.Price, Stake: r.bet.Stake}
		items[i] = pb.Item{Market: r.Market, Account: r.Account, RequestId: r.RequestID, Bet: &bets[i], Tag: uint64(i)}
		message.Items[i] = &items[i]
	}
	if err := stream.Send(message); err != nil {
		return err
	}
	for open := len(rows); open > 0; {
		reply, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, a := range reply.Answers {
			records[a.Tag] = a.Record
		}
		open -= len(reply.Answers)
	}
	return nil
}
