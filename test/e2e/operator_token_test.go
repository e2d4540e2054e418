package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// operatorsRig has a cluster, and the holders of its first two tokens.
func operatorsRig(t *testing.T) *accessRig {
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: harness.Patience}
	r := &accessRig{Cluster: harness.Start(t, rig.Options{Nodes: 1}), t: t, calls: everyAccessCall(t), web: web}
	r.tokens = map[string]string{"admin": r.Token, "operator": r.OperatorToken}
	r.AwaitEveryCopy()
	return r
}

// revokeOperator waits until the command says something.
func (r *accessRig) revokeOperator(says string) {
	harness.Await(r.t, "the revocation", func() error {
		out, _ := harness.Homeward(r.t, "token", "revoke", "init-"+config.HashToken(r.tokens["operator"])[:8], "--dir", r.Dir)
		return harness.Mentions(out, says)
	})
}

// mustRefuseOperator waits for a node to answer a call by the operator's first token.
func (r *accessRig) mustRefuseOperator(node, call string) {
	r.t.Helper()
	var admitted bool
	harness.Await(r.t, node+" to answer", func() (err error) {
		admitted, err = r.admits(node, "operator", r.calls[call])
		return err
	})
	if admitted {
		r.t.Errorf("%s takes %s from the revoked token", node, call)
	}
}

func (r *accessRig) awaitAdmitted(node, holder, call string) {
	r.t.Helper()
	harness.Await(r.t, node+" to admit "+holder, func() error {
		ok, err := r.admits(node, holder, r.calls[call])
		return harness.Expect(ok && err == nil, "got %v, %v", ok, err)
	})
}

// configurer returns a function that puts the hashes of some tokens in token_hashes, in place of the operator's first.
func (r *accessRig) configurer() func(tokens ...string) {
	file, first := filepath.Join(r.Dir, bootstrap.ConfigFile), config.HashToken(r.OperatorToken)
	text, err := os.ReadFile(file)
	harness.Must(r.t, err)
	return func(tokens ...string) {
		var hashes []string
		for _, token := range tokens {
			hashes = append(hashes, config.HashToken(token))
		}
		harness.Must(r.t, os.WriteFile(file+".new", bytes.Replace(text, []byte(first), []byte(strings.Join(hashes, `", "`)), 1), 0o644))
		harness.Must(r.t, os.Rename(file+".new", file))
	}
}

func TestANodeThatJoinsAfterASalvageBringsBackNoOperator(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	text, err := os.ReadFile(r.File())
	if harness.Must(t, err); bytes.Contains(text, []byte(r.OperatorToken)) {
		t.Error("a copy of cluster.json would carry the operator's token")
	}
	configure := r.configurer()
	r.tokens["second"], r.tokens["third"] = strings.Repeat("S", 26), strings.Repeat("T", 26)

	r.Fault("kill", "south")
	r.revokeOperator("the revocation is recorded")
	r.Fault("wipe", "north")
	r.Fault("wipe", "witness")
	configure(r.tokens["second"])
	harness.Must(t, bootstrap.SaveOperatorToken(r.File(), r.tokens["second"]))
	r.Fault("start", "south")
	r.Fault("start", "witness")
	r.awaitAdmitted("south-1", "second", "GetStatus")
	r.awaitAdmitted("witness-1", "second", "GetStatus")
	r.must("salvage", "--without", "north", "--yes")
	r.Reload()
	r.tokens["admin"] = r.Token

	configure(r.tokens["operator"]) // North's machine was off, and has the file that it had.
	r.Fault("start", "north")
	r.awaitAdmitted("north-1", "admin", "ListTokens")
	r.mustRefuseOperator("north-1", "CreateToken")

	// The doubt outlasts a restart, and a hash that is added later can still replace a lost admin.
	r.AwaitEveryCopy()
	r.Fault("kill", "north")
	configure(r.tokens["operator"], r.tokens["third"])
	r.Fault("start", "north")
	r.awaitAdmitted("north-1", "third", "CreateToken")
	r.mustRefuseOperator("north-1", "CreateToken")

	// Once the owners trust that hash, it outlasts a new disk. The one that none of them lists stays in doubt.
	r.AwaitEveryCopy()
	r.Fault("kill", "south")
	configure(r.tokens["third"])
	r.Fault("start", "south")
	r.awaitAdmitted("south-1", "third", "CreateToken")
	r.AwaitEveryCopy()
	r.Fault("wipe", "north")
	configure(r.tokens["operator"], r.tokens["third"])
	r.Fault("start", "north")
	r.awaitAdmitted("north-1", "admin", "ListTokens")
	if admitted, err := r.admits("north-1", "third", r.calls["CreateToken"]); !admitted {
		t.Errorf("a new disk doubts a token that was added after the salvage (%v)", err)
	}
	r.mustRefuseOperator("north-1", "CreateToken")
}

func TestAnOperatorsTokenIsRevokedWhileOnlySomeNodesListIt(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.tokens["second"] = strings.Repeat("S", 26)
	r.configurer()(r.tokens["second"])
	r.Fault("kill", "north")
	r.Fault("start", "north")
	r.awaitAdmitted("north-1", "second", "ListTokens")
	r.AwaitEveryCopy()

	r.revokeOperator("every node refuses init-")
	r.mustRefuseOperator("south-1", "CreateToken")
}

// South's old disk is all that is left, and every configuration still has the hash.
func TestASalvageFromAnOldDiskBringsBackNoOperator(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.Fault("kill", "south")
	r.Fault("snapshot", "south")
	r.Fault("start", "south")
	r.AwaitEveryCopy()
	r.revokeOperator("every node refuses init-")
	r.mustRefuseOperator("south-1", "ListTokens")
	r.Fault("wipe", "north")
	r.Fault("wipe", "witness")
	r.Fault("rollback", "south")
	r.Fault("start", "south")
	r.Fault("start", "witness")
	r.awaitAdmitted("south-1", "operator", "GetStatus")
	r.awaitAdmitted("witness-1", "operator", "GetStatus")
	r.must("salvage", "--without", "north,witness", "--yes")
	r.mustRefuseOperator("south-1", "CreateToken")
	r.mustRefuseOperator("witness-1", "CreateToken")
}

func TestARevocationNamesTheSilentNodeThatMayListTheToken(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.tokens["second"] = strings.Repeat("S", 26)
	r.configurer()(r.tokens["second"])
	for _, region := range []string{"north", "south"} {
		r.Fault("kill", region)
		r.Fault("start", region)
		r.awaitAdmitted(region+"-1", "second", "ListTokens")
		r.AwaitEveryCopy()
	}
	r.Fault("kill", "witness")
	r.revokeOperator("may have it in token_hashes: no answer from witness-1")
}

func TestAnEmptyNodeObeysNoRevokedOperator(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.tokens["second"] = strings.Repeat("S", 26)
	r.configurer()(r.tokens["second"])
	revoke := []string{"token", "revoke", "init-" + config.HashToken(r.tokens["operator"])[:8], "--dir", r.Dir}
	for _, next := range []struct{ site, listing string }{
		{"north", "north-1, south-1 and witness-1"}, {"south", "south-1 and witness-1"}, {"witness", "witness-1"},
	} {
		r.revokeOperator("it is in token_hashes on " + next.listing + "\n")
		if out, err := harness.Homeward(t, revoke...); err == nil {
			t.Fatalf("it succeeded while %s had the hash: %s", next.listing, out)
		}
		r.mustRefuseOperator(next.site+"-1", "CreateToken")
		r.Fault("kill", next.site)
		r.Fault("start", next.site)
		r.awaitAdmitted(next.site+"-1", "second", "ListTokens")
		r.AwaitEveryCopy()
	}
	harness.Await(t, "the revocation to succeed", func() error {
		_, err := harness.Homeward(t, revoke...)
		return err
	})
	r.Fault("kill", "north")
	r.Fault("kill", "south")
	r.Fault("wipe", "witness")
	r.Fault("start", "witness")
	r.mustRefuseOperator("witness-1", "stop")
}

func TestANodeThatMissedARevocationObeysNoRevokedOperator(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.Fault("kill", "south")
	r.revokeOperator("the revocation is recorded")
	r.Fault("kill", "north")
	r.Fault("kill", "witness")
	r.Fault("start", "south")
	r.mustRefuseOperator("south-1", "stop")

	r.tokens["both"] = r.tokens["operator"]
	if admitted, err := r.admits("south-1", "both", r.calls["stop"]); admitted || err != nil {
		t.Errorf("a token may countersign for itself: %v, %v", admitted, err)
	}

	// The witness has lost the revocation with its disk, and its heartbeats make a majority.
	r.Fault("wipe", "witness")
	r.Fault("start", "witness")
	r.awaitAdmitted("witness-1", "operator", "GetStatus")
	r.mustRefuseOperator("south-1", "stop")
	if admitted, err := r.admits("south-1", "admin", r.calls["fetch"]); admitted || err != nil {
		t.Errorf("an empty node vouches for an admin token: %v, %v", admitted, err)
	}

	// Whoever runs the machines needs no admin token.
	second := strings.Repeat("S", 26)
	r.configurer()(r.OperatorToken, second)
	r.tokens["second"] = second
	for _, node := range []string{"south-1", "witness-1"} {
		r.Fault("kill", node)
		r.Fault("start", node)
		r.awaitAdmitted(node, "second", "GetStatus")
	}
	r.must("salvage", "--without", "north", "--yes", "--token", second)
}
