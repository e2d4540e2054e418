package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

// accessRows repeats docs/security.md for every method, and for every step of Obey. The first list of holders is for a node that is
// in touch, where an admin may also make any call. The second is for one that is not. "both" is an admin who shows the operator's token too.
// "founder" is a configured token at an empty node, which knows no other.
var accessRows = []struct{ calls, inTouch, outOfTouch string }{
	{"GetStatus", "bets trading settling cashier compliance funds read operator doubted", "bets trading settling cashier compliance funds read operator doubted admin both"},
	{"GetBet ReadMarket ReadMarkets", "bets trading settling cashier compliance funds read", ""},
	{"PlaceBet PlaceBets ResolveBet CancelBet ResolveCancel", "bets", ""},
	{"CreateMarkets CheckMarkets SetMarketStatus SetMarketStatuses AmendMarket AmendMarkets ResolveAmendment Halt Resume", "trading", ""},
	{"ReleaseBet ResolveRelease PayOut ResolvePayout", "settling funds", ""},
	{"ReversePayout ResolveReversal", "settling", ""},
	{"Deposit Withdraw", "cashier funds", ""},
	{"SetAccountStatus", "compliance funds", ""},
	{"SetAccountLimit", "compliance", ""},
	{"ResolveEntry", "cashier compliance funds", ""},
	{"MoveFunds", "settling cashier compliance funds", ""},
	{"GetEntry ReadAccount ReadAccounts", "bets settling cashier compliance funds read", ""},
	{"ListMarkets", "trading settling read", ""},
	{"ListHalts", "trading settling cashier funds read", ""},
	{"ReadFeed", "settling read", ""},
	{"ReadLog NoteBackup ResendDeposit ResendDraw ResendWithdrawal ResumeFunds", "", ""},
	{"AddNode DrainNode RemoveNode EmptyRegion ReturnRegion MoveShard Restart CheckRestart CreateToken ListTokens RevokeToken ListActions", "operator", ""},
	{"Recover", "operator", "operator admin both"},
	{"Obey peek date", "operator doubted", "operator doubted admin both"},
	{"seek flank fill release", "operator", "operator admin both"},
	{"stop save extend apply", "operator", "founder both"},
	{"read list fetch", "", "both"},
}

// accessRig is a cluster, and a holder of each kind of token.
type accessRig struct {
	*harness.Cluster
	t      *testing.T
	tokens map[string]string
	calls  map[string]accessCall
	web    *http.Client
}

// accessCall changes nothing, and fails in a way that only a caller who was let in can see.
type accessCall struct{ path, media, body string }

func obeyCall(step string) accessCall {
	body, _ := json.Marshal(map[string][]byte{"step": []byte(step)})
	return accessCall{"/homeward.v1.ClusterService/Obey", "application/json", string(body)}
}

func everyAccessCall(t *testing.T) map[string]accessCall {
	calls := map[string]accessCall{}
	protoregistry.GlobalFiles.RangeFilesByPackage("homeward.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				m := service.Methods().Get(j)
				call := accessCall{fmt.Sprintf("/%s/%s", service.FullName(), m.Name()), "application/json", "{"}
				if m.IsStreamingServer() || m.IsStreamingClient() {
					call.media, call.body = "application/connect+json", "\x00\x00\x00\x00\x01{"
				}
				calls[string(m.Name())] = call
			}
		}
		return true
	})
	source, err := os.ReadFile(harness.Path("internal/core/generation/steps.go"))
	harness.Must(t, err)
	for _, step := range regexp.MustCompile(`Step = ("(\w+)")`).FindAllStringSubmatch(string(source), -1) {
		calls[step[2]] = obeyCall(`{"Generation":"0000000000000007","Step":` + step[1] + `}`)
	}
	return calls
}

var tokenRefusal = regexp.MustCompile(`"(unauthenticated|permission_denied)"|cannot vouch for any token|does not know that token`)

// admits reports whether a node lets a holder make a call.
func (r *accessRig) admits(node, holder string, call accessCall) (bool, error) {
	request, err := http.NewRequestWithContext(r.t.Context(), "POST", r.URL(node)+call.path, strings.NewReader(call.body))
	if err != nil {
		return false, err
	}
	request.Header = http.Header{"Content-Type": {call.media}, "Authorization": {"Bearer " + r.tokens[holder]}}
	if holder == "both" {
		request.Header.Set(survey.CountersignHeader, r.OperatorToken)
	}
	response, err := r.web.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return !tokenRefusal.Match(body), err
}

// expect tries every call as every holder. A holder counts as those that countsAs gives, if any.
func (r *accessRig) expect(state, node string, inTouch bool, countsAs map[string]string) {
	harness.Await(r.t, node+" to answer", func() error {
		ok, err := r.admits(node, "admin", r.calls["ListTokens"])
		return harness.Expect(err == nil && ok == inTouch, "got %v, %v", ok, err)
	})
	var asking sync.WaitGroup
	for holder := range r.tokens {
		as, ok := countsAs[holder]
		if !ok {
			as = holder
		}
		for _, row := range accessRows {
			allowed := map[bool]string{true: row.inTouch + " admin both", false: row.outOfTouch}[inTouch]
			want := slices.ContainsFunc(strings.Fields(as), func(as string) bool { return slices.Contains(strings.Fields(allowed), as) })
			for name := range strings.FieldsSeq(row.calls) {
				asking.Go(func() {
					if got, err := r.admits(node, holder, r.calls[name]); err != nil || got != want {
						r.t.Errorf("a node that is %s, %s, %s: admitted is %v (%v)", state, holder, name, got, err)
					}
				})
			}
		}
		asking.Wait()
	}
}

func (r *accessRig) must(args ...string) string {
	r.t.Helper()
	out, err := harness.Homeward(r.t, append(args, "--dir", r.Dir)...)
	if err != nil {
		r.t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func (r *accessRig) awaitAction(pattern string) {
	r.t.Helper()
	harness.Await(r.t, "the record to have "+pattern, func() error {
		out, _ := harness.Homeward(r.t, "actions", "--dir", r.Dir)
		return harness.Expect(regexp.MustCompile(pattern).MatchString(out), "it is:\n%s", out)
	})
}

func TestEveryCallByEveryHolderAtANodeInEveryState(t *testing.T) {
	calls := everyAccessCall(t)
	var listed []string
	for _, row := range accessRows {
		listed = append(listed, strings.Fields(row.calls)...)
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(calls))) {
		t.Fatalf("accessRows has\n%v\nand the methods and steps are\n%v", listed, slices.Sorted(maps.Keys(calls)))
	}
	if testing.Short() {
		t.Skip("the rest takes a cluster through a salvage")
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	r := &accessRig{Cluster: harness.Start(t, rig.Options{Nodes: 1}), t: t, calls: calls, web: &http.Client{Transport: transport, Timeout: harness.Patience}}
	r.tokens = map[string]string{"nobody": "", "admin": r.Token, "both": r.Token, "operator": r.OperatorToken, "revoked-operator": strings.Repeat("R", 26)}
	revokedHash := config.HashToken(r.tokens["revoked-operator"])
	r.Reconfigure(func(c *config.Config) { c.TokenHashes = append(c.TokenHashes, revokedHash) })
	said, _ := harness.Homeward(t, "token", "revoke", "init-"+revokedHash[:8], "--dir", r.Dir)
	harness.Must(t, harness.Mentions(said, "every node refuses init-"))
	for name, role := range map[string]string{
		"bets": "bets", "trading": "trading", "settling": "settling", "cashier": "cashier", "compliance": "compliance",
		"funds": "funds", "read": "read", "revoked": "admin", "missed": "admin",
	} {
		words := strings.Fields(r.must("token", "create", name, "--role", role))
		r.tokens[name] = words[len(words)-1]
	}
	r.must("token", "revoke", "revoked")
	r.expect("well", "south-1", true, map[string]string{"missed": "admin"})

	// The operator's token reads only from a node that it has stopped, and that is on record.
	for _, step := range []string{"stop", "read", "release"} {
		ok, err := r.admits("witness-1", "operator", obeyCall(`{"Run":7,"Shard":4096,"First":1,"Last":1,"Step":"`+step+`"}`))
		harness.Must(t, harness.Expect(ok && err == nil, "the operator's %s got %v, %v", step, ok, err))
	}
	r.awaitAction(`init-\w+ +noted +read the ledger`)

	r.AwaitEveryCopy()
	r.Fault("cut", "south")
	for holder, want := range map[string]bool{"admin": false, "operator": false, "both": true} { // Neither token will do alone.
		got, err := r.admits("south-1", holder, calls["stop"])
		harness.Must(t, harness.Expect(got == want && err == nil, "just after a cut, %s may stop the node: %v (%v)", holder, got, err))
	}
	r.Fault("kill", "south")
	r.Fault("heal", "")
	harness.Await(t, "a revocation that South misses", func() error {
		out, _ := harness.Homeward(t, "token", "revoke", "missed", "--dir", r.Dir)
		return harness.Mentions(out, "the revocation is recorded")
	})
	r.Fault("wipe", "north")
	r.Fault("wipe", "witness")
	restart := func(node string) {
		transport.CloseIdleConnections()
		r.Fault("start", node)
	}
	restart("south")
	r.expect("cut off", "south-1", false, map[string]string{"missed": "admin"})

	unknown := map[string]string{}
	for holder := range r.tokens {
		unknown[holder] = "nobody"
	}
	unknown["operator"], unknown["revoked-operator"] = "operator founder", "operator founder" // See TestAnEmptyNodeObeysNoRevokedOperator.
	restart("witness")
	r.expect("empty", "witness-1", false, unknown)

	file := filepath.Join(r.Dir, "south-1", "data", "homeward.registry")
	sound, err := os.ReadFile(file)
	harness.Must(t, err)
	restartWith := func(content []byte) {
		r.Fault("kill", "south")
		harness.Must(t, os.WriteFile(file, content, 0o600))
		restart("south")
	}
	restartWith(bytes.Replace(sound, []byte("bets"), []byte("cets"), 1))
	unknown["operator"], unknown["revoked-operator"] = "doubted", "doubted"
	r.expect("damaged", "south-1", false, unknown)

	restartWith(sound)
	r.must("salvage", "--without", "north,witness", "--yes")
	r.Reload()
	r.tokens["former-admin"], r.tokens["admin"], r.tokens["both"] = r.tokens["admin"], r.Token, r.Token
	unknown["admin"], unknown["both"], unknown["revoked-operator"] = "admin", "both", "nobody"
	r.expect("salvaged", "south-1", true, unknown)
	r.awaitAction(`first-admin +noted +salvage began generation`)
}
