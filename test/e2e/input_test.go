package e2e

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestBadRequestsAreNamedAndChangeNothing(t *testing.T) {
	c := start(t, rig.Options{})
	token := c.rig.Cluster().Token
	good := fmt.Sprintf(`{"market":%q,"account":"ana","requestId":"r1","bet":{"selection":1,"side":"SIDE_LAY","price":1000,"stake":"50"}}`, derby)
	with := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	used := c.newBet(derby)
	original := c.place("north-1", used).Record

	for _, bad := range []struct{ method, token, body, code, mention string }{
		{placeBet, "wrong", good, "unauthenticated", "token"},
		{placeBet, token, good[:len(good)/2], "invalid_argument", "JSON"},
		{placeBet, token, good + strings.Repeat(" ", 65<<10), "invalid_argument", "larger than 64 KiB"},
		{placeBet, token, with(derby, "east.derby"), "invalid_argument", "market"},
		{placeBet, token, with("ana", "a b"), "invalid_argument", "account"},
		{placeBet, token, with("r1", strings.Repeat("r", 65)), "invalid_argument", "request"},
		{placeBet, token, with("1000", "100"), "invalid_argument", "price"},
		{placeBet, token, with(`"50"`, `"-50"`), "invalid_argument", "stake"},
		{placeBet, token, with(`"50"`, `"9223372036854775808"`), "invalid_argument", "stake"},
		{placeBet, token, with(`"50"`, `"9223372036854775807"`), "invalid_argument", "liability"},
		{placeBet, token, with("r1", used.RequestId), "already_exists", "other terms"},
		{setStatus, token, fmt.Sprintf(`{"market":%q,"requestId":"r1"}`, derby), "invalid_argument", "status"},
		{readMarket, token, fmt.Sprintf(`{"market":%q,"limit":1001}`, derby), "invalid_argument", "limit"},
		{createMarkets, token, fmt.Sprintf(`{"markets":[{"id":%q,"selections":3}]}`, derby), "already_exists", derby},
		{createMarkets, token, `{"markets":[{"id":"north.fine","selections":3},{"id":"north.NOT","selections":3}]}`, "invalid_argument", "market"},
	} {
		for _, node := range []string{"north-1", "south-2", "witness-1"} {
			var err error
			await(t, "a final answer", func() error {
				_, err = c.post(t.Context(), node, bad.method, bad.token, []byte(bad.body))
				return expect(!undecided(err), "%v", err)
			})
			if err := refused(err, bad.code, bad.mention); err != nil {
				t.Errorf("%s at %s, with %.200s: %v", bad.method, node, bad.body, err)
			}
		}
	}

	if now := c.ownerRead("south-1", derby); now.Position != original.Position || now.Escrow != original.Liability {
		t.Fatalf("bad requests changed the market to %v", now)
	}
	await(t, "a market of a refused batch to be missing", func() error {
		_, err := attempt[pb.ReadMarketResponse](c, "north-1", readMarket, &pb.ReadMarketRequest{Market: "north.fine"})
		return refused(err, "not_found")
	})
	// The request that they were made from is good, so each was refused for its own flaw.
	await(t, "the good request to be taken", func() error {
		_, err := c.post(t.Context(), "north-1", placeBet, token, []byte(good))
		return err
	})
	c.audit("north", "south")
}

func TestEscrowCannotOverflow(t *testing.T) {
	c := start(t, rig.Options{})
	first := c.newBet(derby)
	first.Bet.Stake = 1 << 62
	second := proto.CloneOf(first)
	second.RequestId = "again"
	c.place("north-1", first)
	if got := c.place("south-1", second).Record; got.Reason != pb.Reason_REASON_ESCROW_FULL {
		t.Fatalf("got %v", got)
	}
	if now := c.ownerRead("south-1", derby); now.Escrow != first.Bet.Stake {
		t.Fatalf("got %v", now)
	}
}

func TestBadStartsAreNamedAndChangeNothing(t *testing.T) {
	c := start(t, rig.Options{})
	c.acceptEverywhere("north-1")
	must(t, c.rig.Close())
	cfg, err := config.Load(c.configFile())
	must(t, err)
	north1, _ := cfg.Node(topology.Node(topology.North, 1))
	text, err := os.ReadFile(c.configFile())
	must(t, err)

	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	strangers, photos := t.TempDir(), t.TempDir()
	must(t, store.Format(strangers, "another", north1.ID, store.Options{}))
	must(t, os.WriteFile(filepath.Join(photos, "cat.jpg"), []byte("meow"), 0o600))
	disks := func() (all []map[string][]byte) {
		for _, dir := range []string{north1.DataDir, c.node("north-2").DataDir, strangers, photos} {
			all = append(all, filesUnder(t, dir))
		}
		return all
	}

	const dataDir = `"north-1/data"`
	quote := func(s string) string { return `"` + s + `"` }
	for _, bad := range []struct{ old, new, problem, nextStep string }{
		{dataDir, `"north-2/data"`, "belongs to north-2, not north-1", "set data_dir"},
		{dataDir, quote(strangers), `belongs to cluster "another"`, "set data_dir"},
		{dataDir, quote(photos), "is not a Homeward data directory", "set data_dir"},
		{`"north-1/credentials"`, `"north-2/credentials"`, "north-2", "credentials"},
		{"api_listen = " + quote(north1.APIListen), "api_listen = " + quote(taken.Addr().String()), "address already in use", "stop"},
		{"peer_listen = " + quote(north1.PeerListen), "peer_listen = " + quote(taken.Addr().String()), "address already in use", "stop"},
		{"copies = 2", "copies = 5", "copies is 5", "use 1 or 2"},
		{"copies = 2", "copeis = 2", "copeis", "correct its spelling"},
		{"copies = 2", "copies = = 2", "bad.toml: toml: line", "expected value"},
		// These would look for records in the wrong shards, or count the wrong voters.
		{"shards = 2", "shards = 3", "shards 2, copies 2", "restore the configuration"},
		{"copies = 2", "copies = 1", "shards 2, copies 2", "restore the configuration"},
	} {
		must(t, mentions(string(text), bad.old))
		file := filepath.Join(c.options.Dir, "bad.toml")
		must(t, os.WriteFile(file, []byte(strings.Replace(string(text), bad.old, bad.new, 1)), 0o600))
		before := disks()
		out, err := harness.Homeward(t, "serve", "--config", file, "--node", "north-1")
		if err := cmp.Or(expect(err != nil, "it started"), mentions(out, bad.problem, bad.nextStep), expect(reflect.DeepEqual(disks(), before), "a disk was changed")); err != nil {
			t.Errorf("with %s: %v", bad.new, err)
		}
	}

	c.launch()
	c.awaitFound("north", "intact")
	c.audit("north", "south")
}
