package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// record-spoiled-cluster.py says what is wrong with these disks. The old build crashes on both regions'.
func TestDisksWithSpoiledIndexesOpenWhole(t *testing.T) {
	slow(t)
	t.Parallel()
	old := unpack(t, "2920495c-spoiled")
	c := old.cluster(t)
	c.options.Nodes, c.options.Shards = 1, 1
	c.launch()
	t.Cleanup(c.finish)
	c.awaitReady("north", "south", "witness")
	token, err := os.ReadFile(filepath.Join(old.dir, "token"))
	must(t, err)
	c.http = new(http.Client) // It keeps its connections.
	decidedTwice := 0
	for _, bets := range old.ledgers {
		seen := map[string]bool{}
		for _, r := range bets {
			if seen[r.RequestId] {
				decidedTwice++
				continue
			}
			seen[r.RequestId] = true
			retry, err := protojson.Marshal(&pb.PlaceBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestId, Bet: r.Bet})
			must(t, err)
			for _, node := range c.nodes("north", "south") {
				c.mustEqual(insist(c, func() (*pb.Record, error) {
					var answer pb.PlaceBetResponse
					text, err := c.post(t.Context(), node, placeBet, string(token), retry)
					if err == nil {
						err = protojson.Unmarshal(text, &answer)
					}
					return answer.Record, err
				}), r)
			}
		}
	}
	must(t, expect(decidedTwice > 0, "the old build decided no key twice"))
}
