package operate

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// A recovery may fall in the middle of an upgrade. A node of protocol 12 passes on no file of a store, but it does say where the receipts end.

const inspectingProtocol = 12

// laterGeneration is such a node's only way to tell of one. It has been released, so its words cannot change.
var laterGeneration = regexp.MustCompile(`it holds generation ([0-9a-f]{16}), which came after`)

func (r *run) onlyInspects(id topology.NodeID) bool {
	return id.Site().IsRegion() && r.nodes[id].Speaks == inspectingProtocol
}

// inspectStore returns the claims that each of some nodes finds in a region's store, or else why none can.
func (r *run) inspectStore(region topology.Site, via []topology.NodeID, shards []topology.ShardID) ([]*copies.Source, error) {
	sources, troubles := make([]*copies.Source, len(via)), make([]error, len(via))
	var asking sync.WaitGroup
	for i, id := range via {
		asking.Go(func() {
			claims, err := r.inspect(id, region, shards)
			if sources[i] = (&copies.Source{Name: storeName(region), Claims: claims}); err != nil {
				troubles[i] = fmt.Errorf("%v cannot read %v: %w", id, topology.StoreOf(region), err)
			}
		})
	}
	asking.Wait()
	if sources = slices.DeleteFunc(sources, func(s *copies.Source) bool { return len(s.Claims) == 0 }); len(sources) > 0 {
		return sources, nil
	}
	return nil, cmp.Or(troubles...)
}

func (r *run) inspect(via topology.NodeID, region topology.Site, shards []topology.ShardID) (claims []copies.Claim, _ error) {
	own, err := summaryOf(r.nodes[via].Generation)
	if err != nil {
		return nil, err
	}
	reply, err := r.Call(via, generation.Request{Step: generation.Inspect, Store: region, Generation: own.Generation})
	lineage := []generation.Summary{own}
	if named := laterGeneration.FindStringSubmatch(fmt.Sprint(err)); named != nil {
		var later generation.Summary
		later, err = summaryOf(named[1])
		lineage = append(lineage, later)
	}
	if err != nil {
		return nil, err
	}
	for slot, id := range shards {
		if slot < len(reply.Stored) {
			claims = append(claims, copies.Claim{Shard: id, Lineage: lineage, End: reply.Stored[slot]})
		} else if len(lineage) > 1 {
			claims = append(claims, copies.Claim{Shard: id, Lineage: lineage})
		}
	}
	return claims, nil
}

func summaryOf(id string) (generation.Summary, error) {
	number, err := strconv.ParseUint(id, 16, 64)
	return generation.Summary{Generation: topology.Generation(number)}, err
}
