package survey

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Two copies a region. Each node of South has begun a recovery of one of North's shards. Only those two have entries 21 to 30 of south/0.
func TestRecoverHasNobodyEmptyTwoNodesThatOnlySupplyEachOther(t *testing.T) {
	names := []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}
	ends := map[string][]uint64{"north/0": {50, 50, 5, 5, 0}, "north/1": {50, 50, 5, 5, 0}, "south/0": {20, 20, 30, 30, 0}}
	winners := map[string]string{"north/0": "south-1", "north/1": "south-2"}
	var nodes []Node
	for i, name := range names {
		n := answering(name, &pb.Replica{})
		n.status.Routes, n.status.Replicas = nil, nil
		for _, shard := range []string{"north/0", "north/1", "south/0"} {
			last := ends[shard][i]
			r := &pb.Replica{Shard: shard, Voters: names, Waiting: "waiting for an owner", LostData: last == 0}
			if last > 0 {
				r.Grant, r.LastEpoch, r.Last, r.Committed = &pb.Grant{Epoch: 1}, 1, last, min(last, 20)
			}
			if winners[shard] == name {
				r.BeforeRecovery, r.BeforeRecoveryEpoch = last, 1
				r.Last, r.LastEpoch = last+2, uint64((topology.Eras/256+1).Start()+1)
			}
			n.status.Routes, n.status.Replicas = append(n.status.Routes, &pb.Route{Shard: shard}), append(n.status.Replicas, r)
		}
		nodes = append(nodes, n)
	}
	plan, err := summarize(allHeard(nodes...)).PlanRecovery([]string{"witness-1"})
	if err != nil {
		t.Fatal(err)
	}
	if said := fmt.Sprint(plan.Risks); strings.Contains(said, "move the data of south-1 aside") && strings.Contains(said, "move the data of south-2 aside") {
		t.Errorf("recover has both copies of south/0 emptied: %s", said)
	}
}

// North-1 is as far as south-1 in south/0, but its entries are damaged.
func TestRecoverHasNobodyEmptyTheOnlySoundCopy(t *testing.T) {
	names := []string{"north-1", "south-1", "witness-1"}
	ends := map[string][]uint64{"north/0": {50, 5, 0}, "south/0": {20, 20, 0}}
	var nodes []Node
	for i, name := range names {
		n := answering(name, &pb.Replica{})
		n.status.Routes, n.status.Replicas = nil, nil
		for _, shard := range []string{"north/0", "south/0"} {
			last := ends[shard][i]
			r := &pb.Replica{Shard: shard, Voters: names, Waiting: "waiting for an owner", LostData: last == 0}
			if last > 0 {
				r.Grant, r.LastEpoch, r.Last, r.Committed = &pb.Grant{Epoch: 1}, 1, last, last
			}
			if shard == "north/0" && name == "south-1" {
				r.BeforeRecovery, r.BeforeRecoveryEpoch = last, 1
				r.Last, r.LastEpoch = last+2, uint64((topology.Eras/256+1).Start()+1)
			}
			n.status.Routes, n.status.Replicas = append(n.status.Routes, &pb.Route{Shard: shard}), append(n.status.Replicas, r)
		}
		if name == "north-1" {
			n.status.Disk = &pb.Disk{DamagedEntries: 3}
		}
		nodes = append(nodes, n)
	}
	plan, err := summarize(allHeard(nodes...)).PlanRecovery([]string{"witness-1"})
	if err != nil {
		t.Fatal(err)
	}
	if said := fmt.Sprint(plan.Risks); strings.Contains(said, "move the data of south-1 aside") {
		t.Errorf("recover says %s", said)
	}
}
