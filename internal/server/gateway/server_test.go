package gateway

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// procedures returns the path of every method in the schema.
func procedures() (paths []string) {
	for _, service := range services() {
		for i := range service.Methods().Len() {
			paths = append(paths, "/"+string(service.FullName())+"/"+string(service.Methods().Get(i).Name()))
		}
	}
	return paths
}

func TestEveryMethodNeedsTheToken(t *testing.T) {
	h := start(t, hold)
	for _, path := range append(procedures(), "/debug/pprof/heap", "/debug/pprof/profile", "/debug/pprof/trace") {
		for _, authorization := range []string{"", "Bearer", token, "Basic " + token, "Bearer " + token + "x", "Bearer " + strings.Repeat("0", 64)} {
			wantError(t, h.do(http.DefaultClient, "POST", path, "{}", "Authorization", authorization), "unauthenticated", "token")
		}
		if err := h.grpc.Invoke(t.Context(), path, new(pb.GetBetRequest), new(pb.GetBetResponse)); status.Code(err) != codes.Unauthenticated {
			t.Errorf("%s over gRPC: %v", path, err)
		}
	}
}

func TestReflectionDescribesEveryService(t *testing.T) {
	h := start(t, hold)
	for _, version := range []string{"v1", "v1alpha"} { // Their messages are the same on the wire.
		s, err := h.grpc.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			"/grpc.reflection."+version+".ServerReflection/ServerReflectionInfo")
		must(t, err)
		ask := func(req *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
			resp := new(reflection.ServerReflectionResponse)
			must(t, s.SendMsg(req))
			must(t, s.RecvMsg(resp))
			return resp
		}
		listed := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}).GetListServicesResponse().GetService()
		if len(listed) != len(services()) {
			t.Errorf("%s lists %v", version, listed)
		}
		for _, service := range listed {
			resp := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name}})
			if resp.GetFileDescriptorResponse() == nil {
				t.Errorf("%s describes %s as %v", version, service.Name, resp)
			}
		}
	}
}

func TestPages(t *testing.T) {
	h := start(t, accept)
	want := func(path string, code int, mention string, headers ...string) {
		t.Helper()
		if r := h.do(http.DefaultClient, "GET", path, "", headers...); r.StatusCode != code || !strings.Contains(r.body, mention) {
			t.Errorf("%s: got %s %s, want %d and %q", path, r.Status, r.body, code, mention)
		}
	}
	want("/healthz", 200, "ok")
	want("/readyz", 503, "not ready")
	h.setStatus(node.Status{NotReady: "its disk is full"})
	want("/readyz", 503, "not ready: its disk is full")
	h.setStatus(node.Status{Ready: true})
	want("/readyz", 200, "ready")
	want("/nothing", 404, "")
	want("/debug/pprof/", 200, "goroutine", "Authorization", "Bearer "+token)

	h.post("BetService/PlaceBet", placeJSON)
	h.post("BetService/ResolveBet", "{}")
	s := h.openStream(t.Context())
	must(t, s.Send(items(0, 3)))
	receive(t, s, 3)
	want("/metrics", 200, `homeward_api_requests_total{code="ok",op="place"} 4`)
	want("/metrics", 200, `homeward_api_requests_total{code="invalid_argument",op="resolve"} 1`)
	want("/metrics", 200, "homeward_api_streams 1")
}

func TestRejectionsAreCountedByReason(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		late := schema.Record{Key: r.Key, Position: 7, Epoch: 3, Outcome: schema.Rejected, Reason: schema.TooLate, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1}}
		return &call.Answer{Record: ledgertest.Pack(late), DurableIn: topology.BothRegions}
	})
	h.post("BetService/PlaceBet", placeJSON)
	h.post("BetService/ResolveBet", `{"market": "north.m", "account": "ana", "requestId": "r"}`)
	s := h.openStream(t.Context())
	must(t, s.Send(items(0, 3)))
	receive(t, s, 3)

	page := h.do(http.DefaultClient, "GET", "/metrics", "").body
	counted := regexp.MustCompile(`(?m)^homeward_api_rejections_total.* [1-9].*$`).FindAllString(page, -1)
	if want := `homeward_api_rejections_total{op="place",reason="too_late"} 4`; len(counted) != 1 || counted[0] != want {
		t.Errorf("got %q, want %s", counted, want)
	}
}

func TestGetStatus(t *testing.T) {
	h := start(t, hold)
	id := topology.Shard(topology.North, 1)
	h.setStatus(node.Status{
		Ready:  true,
		Routes: []node.Route{{Shard: id, Epoch: 2, Entrances: []topology.NodeID{north1, south1}}},
		Replicas: []shard.Status{{
			Shard: id, Role: shard.Owning, Epoch: 2, Owner: north1, Lease: time.Second, Last: 9, Committed: 8, Released: 7, Applied: 6,
			Grant:   shardlog.Grant{Epoch: 2, Owner: north1, Voters: []topology.NodeID{north1, witness1}},
			Waiting: "south-1", StandIn: true, Redundant: true, Takeover: 12 * time.Second, CatchUp: 11 * time.Second, Followers: []shard.Follower{{Node: witness1, Synced: 8, Healthy: true}},
		}},
		Peers:     []node.Peer{{Node: south1, Facts: peers.Facts{Alive: true, Via: witness1, Late: true, RoundTrip: time.Second}, Silent: 3 * time.Second, LinkCut: true}},
		Disk:      node.DiskStatus{Incarnation: 1, Mark: 2, Found: "intact", LogBytes: 3, BudgetBytes: 4, Verified: true, VerifiedBytes: 5, VerifyBytes: 6},
		Condition: peers.Condition{SyncTime: 2 * time.Second, Slow: peers.SlowDisk},
	})
	const routing = `"node":"north-1","ready":true,"cluster":"c1","shardsPerHome":2,"copies":1,"release":"(devel)",
		"nodes":[{"name":"north-1","site":"north","url":"http://n"},{"name":"south-1","site":"south","url":"http://s"},{"name":"witness-1","site":"witness","url":"http://w"}],
		"routes":[{"shard":"north/1","epoch":"2","entrances":["north-1","south-1"]}]`
	wantJSON(t, h.post("ClusterService/GetStatus", `{"routesOnly":true}`), `{`+routing+`}`)
	wantJSON(t, h.post("ClusterService/GetStatus", ``), `{`+routing+`,
		"replicas":[{"shard":"north/1","role":"ROLE_OWNING","epoch":"2","owner":"north-1","lease":"1s","last":"9","committed":"8","released":"7","applied":"6",
			"grant":{"epoch":"2","owner":"north-1","voters":["north-1","witness-1"]},
			"waiting":"south-1","standIn":true,"redundant":true,"takeover":"12s","catchUp":"11s","followers":[{"node":"witness-1","synced":"8","healthy":true}]}],
		"peers":[{"node":"south-1","heard":true,"silent":"3s","via":"witness-1","linkCut":true,"late":true,"roundTrip":"1s","speed":{"syncTime":"0s","turnLateness":"0s"}}],
		"speed":{"slow":"SLOWNESS_DISK","syncTime":"2s","turnLateness":"0s"},
		"disk":{"incarnation":"1","mark":"2","found":"intact","logBytes":"3","budgetBytes":"4","verified":true,"verifiedBytes":"5","verifyBytes":"6"},`+
		fmt.Sprintf(`"generation":{"id":"0000000000000001"},"neverStandsIn":true,"protocol":{"inForce":%d,"oldest":%[1]d,"newest":%d}}`, protocol.Oldest, protocol.Newest))
}

// An old program that asks to accept a loss must not be told that it has.
func TestRecoverAcceptsNoLoss(t *testing.T) {
	h := start(t, hold)
	wantError(t, h.post("ClusterService/Recover", `{"acceptLoss":true}`), "invalid_argument", "")
}

func TestTheStatusTellsOfGenerations(t *testing.T) {
	founded := generation.Summary{Generation: 0xf0, Kind: generation.KindFounded}
	salvaged := generation.Summary{Generation: 0x5a, Kind: generation.KindSalvaged, At: 3e6, Through: 1e6, Newest: 2e6, Without: []topology.NodeID{south1}}
	m := EncodeStatus(node.Status{
		Plan:  &generation.Plan{Summary: salvaged, Earlier: []generation.Summary{founded}, Halt: "h"},
		Peers: []node.Peer{{Node: witness1}, {Node: south1}}, Foreign: []node.Foreign{{Node: south1, Generation: 0xf0}},
	}, false)
	want := &pb.Generation{
		Id: "000000000000005a", Kind: pb.GenerationKind_GENERATION_KIND_SALVAGED, Without: []string{"south-1"}, Halt: "h",
		MadeAt: &timestamppb.Timestamp{Seconds: 3}, VerifiedThrough: &timestamppb.Timestamp{Seconds: 1}, NewestKept: &timestamppb.Timestamp{Seconds: 2},
		Earlier: []*pb.Generation{{Id: "00000000000000f0", Kind: pb.GenerationKind_GENERATION_KIND_FOUNDED}},
	}
	if !proto.Equal(m.Generation, want) || m.Peers[0].OtherGeneration != "" || m.Peers[1].OtherGeneration != want.Earlier[0].Id {
		t.Errorf("got %v", m)
	}

	bare := &generation.Plan{Summary: salvaged, Shards: []generation.ShardPlan{{Shard: topology.Shards(1)[0]}}}
	bare.Bare = 1
	if g := encodeGeneration(bare); g.VerifiedThrough != nil || !slices.Equal(g.WithoutRecords, []string{"north/0"}) {
		t.Errorf("with a shard that kept no record, got %v", g)
	}
}

func TestRecover(t *testing.T) {
	h := start(t, hold)
	for without, mention := range map[string]string{``: "empty", `"south"`: "not a node name", `"north-1"`: "answering you"} {
		wantError(t, h.post("ClusterService/Recover", `{"without":[`+without+`]}`), "invalid_argument", mention)
	}
	wantJSON(t, h.post("ClusterService/Recover", `{"without":["south-1","south-1"]}`), `{}`)
	wantError(t, h.post("ClusterService/Recover", `{"without":["witness-1"]}`), "failed_precondition", "already recovering")
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(h.recovered, []topology.NodeID{south1}) {
		t.Errorf("the backend was told %v", h.recovered)
	}
}
