package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/version"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// clusterService implements homeward.v1.ClusterService.
type clusterService struct{ *Server }

func (s clusterService) GetStatus(_ context.Context, req *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(s.status(req.Msg.RoutesOnly)), nil
}

func (s *Server) status(routesOnly bool) *pb.GetStatusResponse {
	status := s.backend.Status()
	m := EncodeStatus(status, routesOnly)
	m.Node = s.self.String()
	m.Cluster = s.config.Cluster
	m.ShardsPerHome = uint32(s.config.Shards)
	m.Copies = uint32(s.config.Copies)
	m.Release = version.String()
	if !routesOnly {
		m.Protocol = s.encodeProtocol(protocol.Oldest, protocol.Newest)
		m.NeverStandsIn = s.config.StandInAfter == 0
		m.RemovedAt = each(status.Removed, s.removedAt)
		s.keeping.addTo(m)
		s.forks.AddTo(m)
		if s.dates != nil {
			ends, judgesAt := s.dates()
			m.CertificateEnds, m.JudgesCertificatesAt = timestamppb.New(ends), timestamppb.New(judgesAt)
		}
	}
	return m
}

// EncodeStatus returns the part of a node's answer that does not come from its configuration or its release.
func EncodeStatus(status node.Status, routesOnly bool) *pb.GetStatusResponse {
	m := &pb.GetStatusResponse{
		Ready:            status.Ready,
		Routes:           each(status.Routes, encodeRoute),
		RegistryPosition: status.Registry.Position,
		Boot:             uint64(status.Boot),
	}
	if status.Emptied != 0 {
		m.Emptied = status.Emptied.String()
	}
	for _, n := range status.Members {
		m.Nodes = append(m.Nodes, &pb.Node{Name: n.ID.String(), Site: n.ID.Site().String(), Url: n.URL, Draining: n.Draining})
	}
	if !routesOnly {
		m.Replicas = each(status.Replicas, func(r shard.Status) *pb.Replica { return encodeReplica(r, status.Evicted[r.Shard]) })
		m.MayBeOld = each(status.MayBeOld, topology.ShardID.String)
		m.RemovedNodes = each(status.Removed, topology.NodeID.String)
		m.Peers = each(status.Peers, encodePeer)
		m.Disk = encodeDisk(status.Disk)
		m.Speed = encodeSpeed(status.Condition)
		m.NotReady = status.NotReady
		m.RegistryLost = status.RegistryLost
		m.Origin = originOf(status.Plan, status.Origin)
		m.Generation, m.NextGeneration, m.Stopped = encodeGeneration(status.Plan), encodeGeneration(status.Next), status.Stopped
		m.GivenUpBy = each(status.GivenUpBy, topology.NodeID.String)
		for _, foreign := range status.Foreign {
			if i := slices.IndexFunc(status.Peers, func(p node.Peer) bool { return p.Node == foreign.Node }); i >= 0 {
				m.Peers[i].OtherGeneration = foreign.Generation.String()
			}
		}
	}
	return m
}

func (s clusterService) Recover(ctx context.Context, req *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	if len(req.Msg.Without) == 0 {
		return nil, invalid(errors.New("without is empty: name the nodes that are lost"))
	}
	without, err := s.decodeWithout(req.Msg.Without)
	if err != nil {
		return nil, invalid(err)
	}
	// A node that hears most of some shard's voters has its lease, and no other can win an election. So the permission is of no
	// use here yet, and must not be kept for later. Refusing it would stop the command, which gives it again while shards wait.
	if x := exchangeOf(ctx); !x.stillHolds(ctx, x.holds) {
		s.log.Warn("ignored a recover, since this node is out of touch and cannot vouch for the token", "by", callerOf(ctx))
		return connect.NewResponse(&pb.RecoverResponse{Ignored: true}), nil
	}
	if err := s.backend.Recover(lease.Permission{Without: without}); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	s.note(ctx, fmt.Sprintf("recover without %v", without))
	return connect.NewResponse(&pb.RecoverResponse{}), nil
}

// decodeWithout takes any name. The log may have a voter that this node's list of members lacks.
func (s clusterService) decodeWithout(names []string) ([]topology.NodeID, error) {
	var without []topology.NodeID
	for _, name := range names {
		id, err := topology.ParseNode(name)
		if err != nil {
			return nil, err
		}
		if id == s.self && !slices.ContainsFunc(s.backend.Status().Replicas, func(r shard.Status) bool { return r.Amnesiac }) {
			return nil, fmt.Errorf("%s is the node that is answering you: name only nodes that are lost", id)
		}
		if !slices.Contains(without, id) {
			without = append(without, id)
		}
	}
	return without, nil
}

func encodeRoute(r node.Route) *pb.Route {
	m := &pb.Route{
		Shard: r.Shard.String(), Epoch: uint64(r.Epoch), Owner: nodeName(r.Owner), Entrances: each(r.Entrances, nodeName),
		Readers:   each(r.Readers, nodeName),
		Preferred: nodeName(r.Preferred), Placed: r.Placed,
	}
	for site := topology.North; site <= topology.Witness; site++ {
		if !r.Placed && r.PlacedIn.Has(site) {
			m.PlacedIn = append(m.PlacedIn, site.String())
		}
	}
	return m
}

var roles = [...]pb.Role{
	shard.Unvouched:  pb.Role_ROLE_UNVOUCHED,
	shard.Seat:       pb.Role_ROLE_SEAT,
	shard.Rebuilding: pb.Role_ROLE_REBUILDING,
	shard.Behind:     pb.Role_ROLE_BEHIND,
	shard.Ownerless:  pb.Role_ROLE_OWNERLESS,
	shard.Following:  pb.Role_ROLE_FOLLOWING,
	shard.Owning:     pb.Role_ROLE_OWNING,
}

var cures = map[shard.Cure]pb.Cure{shard.CureRecover: pb.Cure_CURE_RECOVER, shard.CureSalvage: pb.Cure_CURE_SALVAGE, shard.CureAllEmpty: pb.Cure_CURE_SALVAGE}

func encodeReplica(r shard.Status, evicted uint64) *pb.Replica {
	m := &pb.Replica{
		Shard:     r.Shard.String(),
		Role:      roles[r.Role],
		Epoch:     uint64(r.Epoch),
		Owner:     nodeName(r.Owner),
		Grant:     encodeGrant(r.Grant),
		Lease:     durationpb.New(r.Lease),
		Last:      r.Last,
		LastEpoch: uint64(r.LastEpoch),

		Committed:      r.Committed,
		Released:       r.Released,
		Applied:        r.Applied,
		Waiting:        r.Waiting,
		StandIn:        r.StandIn,
		Redundant:      r.Redundant,
		Followers:      each(r.Followers, encodeFollower),
		LostData:       r.Amnesiac,
		Unassigned:     r.Unassigned,
		Copied:         r.Copied,
		Evicted:        evicted,
		Voters:         each(r.Members.Voters, nodeName),
		OutgoingVoters: each(r.Members.Outgoing, nodeName),
		Base:           r.Base,
		Lag:            r.Lag,
		ClockDisputed:  r.ClockDisputed,
		Reconciling:    r.Reconciling,

		ReconcilingInVain: r.ReconcilingInVain,
		FundsOnHold:       r.HoldsAccounts(),
		Halts:             each(r.Halts, haltID),
		Exhausted:         r.Wait.Reason == shard.DiskFull,
		Cure:              cures[r.Wait.Cure],
		DiskHung:          r.DiskHung,
	}
	if r.Floor.Index > 0 {
		m.Floor = &pb.LogEnd{Last: r.Floor.Index, Epoch: uint64(r.Floor.Epoch)}
	}
	if r.Takeover > 0 {
		m.Takeover, m.CatchUp = durationpb.New(r.Takeover), durationpb.New(r.CatchUp)
	}
	return m
}

func encodeGrant(g shardlog.Grant) *pb.Grant {
	if g.Epoch == 0 {
		return nil
	}
	return &pb.Grant{Epoch: uint64(g.Epoch), Owner: nodeName(g.Owner), Voters: each(g.Voters, nodeName)}
}

func encodeFollower(f shard.Follower) *pb.Follower {
	return &pb.Follower{Node: nodeName(f.Node), Synced: f.Synced, Healthy: f.Healthy}
}

func encodePeer(p node.Peer) *pb.Peer {
	return &pb.Peer{
		Node:      nodeName(p.Node),
		Heard:     p.Alive,
		Silent:    durationpb.New(p.Silent),
		Via:       nodeName(p.Via),
		LinkCut:   p.LinkCut,
		Late:      p.Late,
		RoundTrip: durationpb.New(p.RoundTrip),
		Speed:     encodeSpeed(p.Condition),
	}
}

var slownesses = [...]pb.Slowness{
	peers.SlowDisk:  pb.Slowness_SLOWNESS_DISK,
	peers.Starved:   pb.Slowness_SLOWNESS_CPU,
	peers.SlowLinks: pb.Slowness_SLOWNESS_LINKS,
}

func encodeSpeed(c peers.Condition) *pb.Speed {
	return &pb.Speed{Slow: slownesses[c.Slow], SyncTime: durationpb.New(c.SyncTime), TurnLateness: durationpb.New(c.TurnLateness)}
}

func encodeDisk(d node.DiskStatus) *pb.Disk {
	return &pb.Disk{
		Incarnation: uint64(d.Incarnation), Mark: uint64(d.Mark), Found: d.Found, LogBytes: d.LogBytes, BudgetBytes: d.BudgetBytes,
		Verified: d.Verified, LastingHoles: d.LastingHoles, VerifiedBytes: d.VerifiedBytes, VerifyBytes: d.VerifyBytes,
		FreeBytes: d.FreeBytes, SizeBytes: d.SizeBytes, ReserveBytes: d.ReserveBytes, Full: d.Full,
		DamagedEntries: int64(d.DamagedEntries), DamagedRuns: int64(d.DamagedRuns),
	}
}

// nodeName returns "" for the zero id, which String would print as "nobody".
func nodeName(id topology.NodeID) string {
	if id == 0 {
		return ""
	}
	return id.String()
}

func each[T, M any](values []T, encode func(T) M) []M {
	messages := make([]M, len(values))
	for i, v := range values {
		messages[i] = encode(v)
	}
	return messages
}

// originOf returns what the newest restore said of its backup: in its plan, or before protocol 12 in a note in
// the log. It returns nil if there has been none, or that is unreadable.
func originOf(plan *generation.Plan, note []byte) *pb.Origin {
	origin := new(pb.Origin)
	if plan == nil {
		return nil
	}
	for _, made := range slices.Backward(plan.Lineage()) {
		if made.Kind == generation.KindRestored && protojson.Unmarshal([]byte(made.Note), origin) == nil {
			return origin
		}
	}
	if len(note) == 0 || origin.UnmarshalVT(note) != nil {
		return nil
	}
	return origin
}
