package console

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

var names = []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}

// world is a made-up cluster with one shard in each home. A target is a node or a site.
type world struct {
	emptied, draining string
	owners            map[string]string // By shard. Empty while it has none.
	deaf              [][2]string       // Listeners, and whom they do not hear.
	silence           time.Duration     // For how long.
	standIn           bool
	lostData          []string
	full              string        // The node whose disk is.
	slowDisk          string        // The node whose disk is.
	detour            bool          // North's log goes to South by way of the witness.
	takeover          time.Duration // Of North's shards.
	disputed          string        // The node whose clock is.
	spent             int64         // Of the witness's budget, in percent.
}

func newWorld() *world {
	return &world{owners: map[string]string{"north/0": "north-1", "south/0": "south-1"}, silence: time.Minute}
}

func (w *world) deafen(listener, speaker string) {
	w.deaf = append(w.deaf, [2]string{listener, speaker})
}
func (w *world) cut(a, b string)    { w.deafen(a, b); w.deafen(b, a) }
func (w *world) kill(target string) { w.cut(target, "") }

func (w *world) hears(listener, speaker string) bool {
	return !slices.ContainsFunc(w.deaf, func(d [2]string) bool { return strings.HasPrefix(listener, d[0]) && strings.HasPrefix(speaker, d[1]) })
}

func (w *world) status(self string) *pb.GetStatusResponse {
	s := &pb.GetStatusResponse{Node: self, Emptied: w.emptied, Disk: &pb.Disk{Found: "intact", Verified: true, Full: self == w.full, Slow: self == w.slowDisk}}
	if self == "witness-1" {
		s.Disk.LogBytes, s.Disk.BudgetBytes = w.spent, 100
	}
	for _, name := range names {
		s.Nodes = append(s.Nodes, &pb.Node{Name: name, Site: idOf(name).Site().String(), Draining: name == w.draining})
		if name != self {
			s.Peers = append(s.Peers, &pb.Peer{Node: name, Heard: w.hears(self, name), Silent: durationpb.New(w.silence)})
			if w.detour && self == "north-1" && name == "south-1" {
				s.Peers[len(s.Peers)-1].Via = "witness-1"
			}
		}
	}
	for _, shard := range []string{"north/0", "south/0"} {
		r := &pb.Replica{Shard: shard, Role: pb.Role_ROLE_FOLLOWING}
		switch {
		case slices.Contains(w.lostData, self):
			r.Role, r.LostData = pb.Role_ROLE_UNVOUCHED, true
		case w.owners[shard] == self:
			r.Role, r.StandIn, r.Redundant = pb.Role_ROLE_OWNING, w.standIn, len(w.deaf)+len(w.lostData) == 0
			r.ClockDisputed = self == w.disputed
			if strings.HasPrefix(self, "north") {
				r.Takeover = durationpb.New(w.takeover)
			}
		case w.owners[shard] == "":
			r.Role, r.Waiting = pb.Role_ROLE_OWNERLESS, "waiting for an owner"
		}
		s.Replicas, s.Routes = append(s.Replicas, r), append(s.Routes, &pb.Route{Shard: shard, Owner: w.owners[shard], Placed: w.draining == ""})
	}
	return s
}

// seenFrom returns the statuses that a node would gather.
func (w *world) seenFrom(self string) []*pb.GetStatusResponse {
	statuses := []*pb.GetStatusResponse{w.status(self)}
	for _, name := range names {
		if name != self && (w.hears(self, name) || w.hears(self, "witness-1") && w.hears("witness-1", name)) {
			statuses = append(statuses, w.status(name))
		}
	}
	return statuses
}
