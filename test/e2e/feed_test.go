package e2e

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// fed is what a reader of the feed has got.
type fed struct {
	mu        sync.Mutex
	positions map[string]uint64
	cursor    string
	err       error // The first gap or repeat.
}

func newFed() *fed { return &fed{positions: map[string]uint64{}} }

// take counts a page's records as shown, so an audit holds them against the ledger.
func (f *fed) take(c *cluster, page *pb.ReadFeedResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range page.Records {
		f.positions[r.Market]++
		f.err = cmp.Or(f.err, expect(r.Position == f.positions[r.Market], "record %d of its market was %v", f.positions[r.Market], r))
	}
	f.cursor = page.Cursor
	c.remember(page.Records...)
}

func (f *fed) reaches(market string, position uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return expect(f.positions[market] >= position, "the feed has %d records of %s, and not %d", f.positions[market], market, position)
}

// readFeed carries f on to the end, with one call of a stock client to one node.
func (c *cluster) readFeed(node string, f *fed) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	request := connect.NewRequest(&pb.ReadFeedRequest{After: f.cursor, AllKinds: true})
	request.Header().Set("Authorization", "Bearer "+c.rig.Cluster().Token)
	stream, err := homewardv1connect.NewFeedServiceClient(c.http, c.node(node).URL, connect.WithProtoJSON()).ReadFeed(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		f.take(c, stream.Msg())
	}
	must(c.t, f.err)
	return stream.Err()
}

// follow reads the feed in the background. Stopping it closes the client.
func (c *cluster) follow(sdk *client.Client) (followed *fed, stop func()) {
	followed = newFed()
	var following sync.WaitGroup
	following.Go(func() {
		for page, err := range sdk.ReadFeed(c.t.Context(), client.Feed{Follow: true}) {
			if err == nil {
				followed.take(c, page)
			} else if err != client.ErrClosed {
				c.t.Error(err)
			}
		}
	})
	return followed, func() {
		sdk.Close()
		following.Wait()
	}
}

func (c *cluster) awaitCursorRefused(node string, f *fed, phrase string) {
	c.t.Helper()
	await(c.t, node+" to refuse the cursor", func() error {
		err := c.readFeed(node, f)
		if connect.CodeOf(err) != connect.CodeUnavailable {
			must(c.t, cmp.Or(expect(connect.CodeOf(err) == connect.CodeFailedPrecondition, "got %v", err), mentions(fmt.Sprint(err), phrase)))
			return nil
		}
		return err
	})
}

func TestTheFeedHasNoGapOrRepeatThroughTheLossOfItsRegion(t *testing.T) {
	c := start(t, rig.Options{})
	stop := c.keepBetting()

	// One cursor goes from node to node, and each call ends beyond a bet acknowledged just before it.
	stock := newFed()
	for _, node := range c.nodes("north", "south", "witness") {
		last := c.accept("south-1", derby).Record
		await(t, node+" to serve the feed", func() error { return c.readFeed(node, stock) })
		must(t, stock.reaches(derby, last.Position))
	}

	sdk, err := client.New(c.rig.Cluster(), client.Options{Region: "north"})
	must(t, err)
	followed, stopFollowing := c.follow(sdk)
	defer stopFollowing()
	last := c.accept("north-1", derby).Record
	await(t, "the feed to be followed", func() error { return followed.reaches(derby, last.Position) })
	c.fault("kill", "north")
	c.acceptEverywhere("south-1")
	stop()
	for _, market := range markets {
		end := c.ownerRead("south-1", market).Position
		await(t, "the feed to go on in South", func() error { return followed.reaches(market, end) })
	}
	stopFollowing()
	must(t, followed.err)
	c.audit("south")
}

// The witness keeps no ledger, so all that it serves has come from other nodes.
func TestTheFeedGoesOnWhileTheNodesBehindItFail(t *testing.T) {
	slow(t)
	type fault struct{ action, target, cure string }
	faults := []fault{
		{"cut", "north>witness", "heal"},
		{"pause", "north-1", "resume"},
		{"kill", "north", "start"},
	}
	readThrough := func(t *testing.T, faults []fault, settle func(*cluster)) {
		c := start(t, rig.Options{})
		stop := c.keepBetting()
		read := newFed()
		readToTheEnd := func() {
			last := c.accept("south-1", derby).Record
			await(t, "the witness to serve the feed", func() error { return c.readFeed("witness-1", read) })
			must(t, read.reaches(derby, last.Position))
		}
		readToTheEnd()
		for _, f := range faults {
			c.fault(f.action, f.target)
			c.readFeed("witness-1", read) // It may fail part of the way, while it still asks those that are gone.
			c.fault(f.cure, f.target)
			readToTheEnd()
			settle(c)
			readToTheEnd()
		}
		stop()
		c.audit("north", "south")
	}
	for _, f := range faults {
		t.Run(f.action, func(t *testing.T) { readThrough(t, []fault{f}, (*cluster).awaitHome) })
	}
	// One cursor lives through them all. This does not wait for the shards to come home, because
	// a node that fails again and again stays without them for longer.
	t.Run("in a row", func(t *testing.T) {
		readThrough(t, faults, func(c *cluster) {
			c.awaitReady("north", "south", "witness")
			c.acceptEverywhere("south-1")
		})
	})
}

func TestACursorIntoRecordsThatWereGivenUpIsRefused(t *testing.T) {
	c := start(t, rig.Options{})
	kept, lost := newFed(), newFed()
	await(t, "the feed", func() error { return c.readFeed("north-1", kept) })
	c.audit("south")
	c.fault("cut", "north:south")
	c.accept("north-1", derby)
	c.fault("kill", "south")
	c.acceptEverywhere("north-1")
	await(t, "the feed", func() error { return c.readFeed("north-1", lost) })

	c.fault("wipe", "north", "witness")
	c.heal()
	c.fault("start", "south", "witness")
	c.awaitFound("south", "intact")
	c.awaitFound("witness", "empty")
	c.salvage("north,witness")

	c.awaitCursorRefused("south-1", lost, "is not in this ledger")
	c.awaitCursorRefused("witness-1", lost, "is not in this ledger") // It has to ask South.
	last := c.accept("south-1", derby).Record
	await(t, "an older cursor to go on", func() error { return c.readFeed("south-2", kept) })
	must(t, kept.reaches(derby, last.Position))
}

func TestACursorGoesOnIfASalvageGaveUpNoneOfItsRecords(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own, and salvages it")
	}
	c := start(t, rig.Options{})
	c.acceptEverywhere("north-1")
	c.audit("north", "south")
	read, folder := newFed(), t.TempDir()
	c.fault("kill", "north")
	await(t, "the feed, past South's elections", func() error { return c.readFeed("south-1", read) })
	c.operate("backup "+folder, "It holds every record")
	c.operate("token create lost --role read") // Its record is given up too, but no feed shows that.
	await(t, "the feed", func() error { return c.readFeed("south-1", read) })

	c.fault("wipe", "south", "witness")
	c.fault("start", "north", "witness")
	c.awaitFound("north", "intact")
	c.awaitFound("witness", "empty")
	c.salvage("south,witness")

	last := c.accept("north-1", derby).Record
	await(t, "the cursor to go on", func() error {
		err := c.readFeed("witness-1", read)
		must(t, expect(connect.CodeOf(err) != connect.CodeFailedPrecondition, "got %v", err))
		return err
	})
	must(t, read.reaches(derby, last.Position))
	c.operate("backup "+folder, "It holds every record")
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
	c.audit("north")
}

// The regions are cut apart, and the witness has lost its link to one node. Bets go round both
// cuts, and every shard keeps an owner. But no node has a direct link to every owner.
func TestBackupAndExportGoRoundCutsAsBetsDo(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts a cluster of its own")
	}
	c, folder := start(t, rig.Options{}), t.TempDir()
	c.acceptEverywhere("north-1")
	c.awaitPath("north-1", "south-1", direct)
	c.fault("cut", "north:south", "witness:north-2")
	c.awaitPath("north-1", "south-1", roundACut)
	c.awaitPath("witness-1", "north-2", roundACut)
	c.acceptEverywhere("north-1")

	last := c.place("north-1", c.newBet(markets[1])).Record
	c.operate("export", last.RequestId)
	c.operate("backup "+folder, "It holds every record")
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
}

// A copy of the folder is founded too, so the second ledger has the same name, and counts its epochs as the first did.
func TestNoReaderGoesOnInASecondLedger(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts two clusters of its own")
	}
	t.Parallel()
	first, second := initCluster(t, 2), newCluster(t, rig.Options{Nodes: 2})
	must(t, os.CopyFS(second.options.Dir, os.DirFS(first.options.Dir)))
	folder, file := t.TempDir(), filepath.Join(t.TempDir(), "records")
	run := func(c *cluster, bets int) (backup, export []string) {
		must(t, os.WriteFile(filepath.Join(c.options.Dir, "unfounded"), nil, 0o600)) // So dev founds it.
		c.launch()
		c.createMarkets()
		for range bets {
			c.acceptEverywhere("north-1")
		}
		return []string{"backup", folder, "--dir", c.options.Dir}, []string{"export", "--out", file, "--dir", c.options.Dir}
	}
	func() {
		backup, export := run(first, 1)
		defer first.finish()
		succeeds(t, backup, "Added")
		succeeds(t, export, "Exported")
	}()
	backup, export := run(second, 10)
	defer second.finish()
	fails(t, backup, "is not in this ledger")
	fails(t, export, "is not in this ledger")
	succeeds(t, []string{"backup", "--verify", folder}, "The backup is good")
}

func TestAFollowerIsPushedNoRecordThatOnlyItsOwnRegionHolds(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	c.awaitHome()
	last := c.accept("north-1", derby).Record
	sdk, err := client.New(c.rig.Cluster(), client.Options{Region: "north"})
	must(t, err)
	followed, stop := c.follow(sdk)
	defer stop()
	await(t, "the feed to be followed", func() error { return followed.reaches(derby, last.Position) })

	c.fault("pause", "south", "witness")
	bet := c.newBet(derby)
	if _, err := c.tryPlace("north-1", bet); err == nil || followed.reaches(derby, last.Position+1) == nil {
		t.Fatalf("with one site up, the bet got %v, and the feed: %v", err, followed.reaches(derby, last.Position+1))
	}
	c.fault("resume", "south", "witness")
	placed := c.place("north-1", bet).Record
	await(t, "the feed to go on", func() error { return followed.reaches(derby, placed.Position) })
}
