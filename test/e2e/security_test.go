package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func createToken(t *testing.T, c *harness.Cluster, name, role string) string {
	t.Helper()
	words := strings.Fields(succeeds(t, on(c.Dir, "token create "+name+" --role "+role+" --timeout 5s")))
	return words[len(words)-1]
}

func connectAs(t *testing.T, cluster client.Cluster, token string) *client.Client {
	t.Helper()
	cluster.Token = token
	sdk, err := client.New(cluster, client.Options{Patience: 2 * harness.Patience})
	must(t, err)
	t.Cleanup(sdk.Close)
	return sdk
}

func placeOne(ctx context.Context, sdk *client.Client) error {
	_, err := sdk.PlaceBet(ctx, client.Bet{Market: derby, Account: "bo", Selection: 1, Side: client.Back, Price: 200, Stake: 1})
	return err
}

// askOf tries a token on one node alone, and returns the code of the answer.
func askOf(t *testing.T, c *harness.Cluster, node, token string) connect.Code {
	access := c.Cluster
	access.Token = token
	web := access.HTTPClient()
	defer web.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), attemptTime)
	defer cancel()
	_, err := homewardv1connect.NewMarketServiceClient(web, c.URL(node)).ReadMarket(ctx, connect.NewRequest(&pb.ReadMarketRequest{}))
	return connect.CodeOf(err)
}

// admitted is how a node answers askOf's empty request, if it accepts the token.
const admitted = connect.CodeInvalidArgument

func TestTokensComeAndGoWhileBetsDo(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{TLS: true})
	wallet, spare := createToken(t, c, "wallet", "bets"), createToken(t, c, "spare", "bets")
	bettor := connectAs(t, c.Cluster, wallet)
	stop := keepPlacing(t, connectAs(t, c.Cluster, spare))
	must(t, placeOne(t.Context(), bettor))
	fails(t, on(c.Dir, "market create "+derby+" --token "+wallet), "has the role bets")

	// This node sleeps through one revocation and one new token, and wakes on its old disk.
	c.Fault("kill", "south-2")
	fails(t, on(c.Dir, "token revoke wallet"), "have not confirmed", "south-2")
	late := createToken(t, c, "late", "read")
	await(t, "the bettor to be refused", func() error {
		err := placeOne(t.Context(), bettor)
		return expect(errors.Is(err, client.ErrDenied), "it got %v", err)
	})
	c.Fault("start", "south-2")
	await(t, "south-2 to know the tokens", func() error {
		revoked, created := askOf(t, c, "south-2", wallet), askOf(t, c, "south-2", late)
		if revoked == admitted || created == connect.CodeUnauthenticated {
			t.Fatalf("south-2 answered the revoked token with %v, and the new one with %v", revoked, created)
		}
		return expect(revoked == connect.CodeUnauthenticated && created == admitted, "it answers %v and %v", revoked, created)
	})
	stop()
	succeeds(t, on(c.Dir, "actions"), "first-admin", "token created  wallet with the role bets", "token revoked  wallet", "late with the role read")
	wantNoSecrets(t, c, wallet, spare, late, c.Token)
}

// wantNoSecrets looks through every log and every node's data for the tokens, and for any line of a private key.
func wantNoSecrets(t *testing.T, c *harness.Cluster, secrets ...string) {
	keys, _ := filepath.Glob(filepath.Join(c.Dir, "*", "credentials", "*.key"))
	must(t, expect(len(keys) >= len(c.Nodes), "found only the keys %v", keys))
	for _, path := range append(keys, filepath.Join(c.Dir, "ca.key")) {
		text, err := os.ReadFile(path)
		must(t, err)
		secrets = append(secrets, strings.Split(string(text), "\n")[2]) // The first two are much the same in all.
	}
	places := []string{filepath.Join(c.Dir, "logs"), filepath.Join(c.Dir, "homeward.toml")}
	for _, n := range c.Nodes {
		places = append(places, n.DataDir)
	}
	for _, place := range places {
		searched := 0
		must(t, filepath.WalkDir(place, func(path string, _ fs.DirEntry, _ error) error {
			text, _ := os.ReadFile(path) // Folders hold no text, and files come and go.
			searched += len(text)
			for _, secret := range secrets {
				if bytes.Contains(text, []byte(secret)) {
					t.Errorf("%s holds a secret", path)
				}
			}
			return nil
		}))
		must(t, expect(searched > 0, "there was nothing to search in %s", place))
	}
}

// keepPlacing places one bet after another until stop, and fails the test if any gets no record.
func keepPlacing(t *testing.T, sdk *client.Client) (stop func()) {
	running, cancel := context.WithCancel(t.Context())
	var bettor sync.WaitGroup
	bettor.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); running.Err() == nil; <-ticks {
			if err := placeOne(t.Context(), sdk); err != nil && t.Context().Err() == nil {
				t.Errorf("a good bet got %v", err)
				return
			}
		}
	})
	stop = func() {
		cancel()
		bettor.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestCertificatesAndTheirAuthorityAreReplacedWhileBetsGoOn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, rig.Options{TLS: true})
	stop := keepPlacing(t, c.Client())
	original := c.Cluster
	takeUp := func(line string) {
		t.Helper()
		const news = "took up new credentials"
		before := map[string]int{}
		for _, n := range c.Nodes {
			before[n.Name] = strings.Count(harness.Log(c.Dir, n.Name), news)
		}
		succeeds(t, on(c.Dir, line))
		for _, n := range c.Nodes {
			await(t, n.Name+" to take up "+line, func() error {
				return expect(strings.Count(harness.Log(c.Dir, n.Name), news) > before[n.Name], "it has not said so")
			})
		}
	}

	must(t, os.WriteFile(filepath.Join(c.Dir, "north-1", "credentials", "node.key"), []byte(c.Token), 0o600))
	await(t, "north-1 to keep its key", func() error { return mentions(harness.Log(c.Dir, "north-1"), "keeping the credentials in use") })
	takeUp("certificate renew --days 7")
	if left := time.Until(served(t, original, c.URL("north-1")).NotAfter); left > 7*24*time.Hour {
		t.Errorf("north-1 serves a certificate with %v left", left)
	}

	takeUp("certificate roll add")
	var err error
	c.Cluster, err = client.LoadCluster(c.File())
	must(t, err)
	stop() // This client trusts only the old authority.
	stop = keepPlacing(t, c.Client())
	takeUp("certificate roll switch")
	takeUp("certificate roll drop")
	if served(t, original, c.URL("north-1")) != nil {
		t.Error("north-1 still serves the old authority's certificate")
	}

	// Only new links, under the new authority, can bring this node back.
	c.Fault("kill", "south-1")
	c.Fault("start", "south-1")
	await(t, "every copy", func() error {
		out, _ := harness.Homeward(t, on(c.Dir, "status")...) // It fails while a shard has no owner.
		return mentions(out, "5 of 5 nodes answer", "4 have every copy")
	})
	stop()
	wantNoSecrets(t, c, c.Token)
}

// served returns the certificate at a client port, or nil if the cluster file does not trust it.
func served(t *testing.T, cluster client.Cluster, url string) *x509.Certificate {
	t.Helper()
	conn, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), cluster.TLS())
	if _, distrusted := errors.AsType[x509.UnknownAuthorityError](err); distrusted {
		return nil
	}
	must(t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0]
}
