package e2e

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

func (c *cluster) remember(records ...*pb.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shown = append(c.shown, records...)
}

// audit checks that each of the nodes holds every record that was ever shown, in
// its own ledger, unchanged and once. What it reads counts as shown too, so the
// nodes must also agree with each other.
func (c *cluster) audit(targets ...string) {
	c.t.Helper()
	for _, market := range markets {
		newest := c.ownerRead(c.nodes(targets...)[0], market).Position
		for _, node := range c.nodes(targets...) {
			var ledger []*pb.Record
			var escrow int64
			await(c.t, node+" to hold all of "+market, func() (err error) {
				ledger, escrow, err = c.ledgerOf(node, market)
				return cmp.Or(err, expect(uint64(len(ledger)) >= newest, "it has %d records of %d", len(ledger), newest))
			})
			if err := cmp.Or(checkLedger(ledger, escrow), c.checkShown(market, ledger)); err != nil {
				c.t.Fatalf("%s at %s: %v", market, node, err)
			}
		}
	}
}

// ledgerOf reads a market from the node's own replica.
func (c *cluster) ledgerOf(node, market string) (ledger []*pb.Record, escrow int64, err error) {
	for {
		page, err := attempt[pb.ReadMarketResponse](c, node, readMarket, &pb.ReadMarketRequest{
			Market: market, After: uint64(len(ledger)), Limit: 1000, Consistency: pb.Consistency_CONSISTENCY_LOCAL,
		})
		if err != nil {
			return nil, 0, err
		}
		if page.ServedBy != node {
			return nil, 0, fmt.Errorf("it passed the read to %s", page.ServedBy)
		}
		if ledger = append(ledger, page.Records...); uint64(len(ledger)) >= page.Position || len(page.Records) == 0 {
			return ledger, page.Escrow, nil
		}
	}
}

func checkLedger(ledger []*pb.Record, escrow int64) error {
	keys := make(map[[2]string]bool)
	var epoch uint64
	var sum int64
	for i, r := range ledger {
		key := [2]string{r.Account, r.RequestId}
		switch {
		case r.Position != uint64(i+1):
			return fmt.Errorf("record %d is %v", i+1, r)
		case keys[key]:
			return fmt.Errorf("a key has a second record, %v", r)
		case r.Epoch < epoch:
			return fmt.Errorf("the epoch falls from %d at %v", epoch, r)
		}
		keys[key], epoch, sum = true, r.Epoch, sum+r.Liability
	}
	return expect(sum == escrow, "escrow is %d, and the liabilities sum to %d", escrow, sum)
}

func (c *cluster) checkShown(market string, ledger []*pb.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	lost := slices.IndexFunc(c.shown, func(r *pb.Record) bool {
		return r.Market == market && (r.Position > uint64(len(ledger)) || !proto.Equal(r, ledger[r.Position-1]))
	})
	if lost >= 0 {
		return fmt.Errorf("a record that was shown is lost or changed: %v", c.shown[lost])
	}
	return nil
}

func (c *cluster) mustEqual(got, want *pb.Record) {
	c.t.Helper()
	if !proto.Equal(got, want) {
		c.t.Fatalf("got %v, want the original record, %v", got, want)
	}
}
