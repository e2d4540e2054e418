package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Recovery is a plan to elect owners without some lost nodes.
type Recovery struct {
	Without   []string // The names of the lost nodes.
	Remaining []Node   // Every other node. Each must be told.
	// OneSite means that only one site still has its data. A record that the
	// other two alone had synced was acknowledged, and is gone.
	OneSite bool
	// Ruined names the shards of which every full replica that would remain has lost data.
	Ruined []string
}

// PlanRecovery checks that exactly the named sites and nodes are lost. A node is
// lost if it is dead, or if it has lost its data: it then votes as an empty log.
func (s *Survey) PlanRecovery(targets []string) (Recovery, error) {
	for _, target := range targets {
		if !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Name == target || n.Site == target }) {
			return Recovery{}, fmt.Errorf("this cluster has no site or node %q: homeward status lists those it has", target)
		}
	}
	var plan Recovery
	var objections []error
	voting, remaining := make(map[string]bool), make(map[string]bool) // Sites.
	for _, n := range s.Nodes {
		if slices.Contains(targets, n.Name) || slices.Contains(targets, n.Site) {
			plan.Without = append(plan.Without, n.Name)
			objections = append(objections, s.checkLost(&n))
			if n.Answered() {
				voting[n.Site] = true
			}
			continue
		}
		plan.Remaining = append(plan.Remaining, n)
		voting[n.Site], remaining[n.Site] = true, true
		if !n.Answered() {
			objections = append(objections, fmt.Errorf("%s does not answer (%s): bring it back, or add --without %[1]s if it is lost too", n.Name, n.Problem))
		}
	}
	switch {
	case len(voting) < 2:
		objections = append(objections, errors.New("fewer than two sites would remain, and an acknowledged bet may be in the other two alone: bring one of them back"))
	case !remaining[topology.North.String()] && !remaining[topology.South.String()]:
		objections = append(objections, errors.New("neither region would remain, and the witness keeps no ledger: bring back a region's disk"))
	}
	plan.OneSite = len(remaining) == 1
	for _, shard := range s.Waiting() {
		if !slices.ContainsFunc(s.replicas(shard.Name), func(r replica) bool { return r.keptLedger() && !slices.Contains(plan.Without, r.node.Name) }) {
			plan.Ruined = append(plan.Ruined, shard.Name)
		}
	}
	return plan, errors.Join(objections...)
}

func (r replica) keptLedger() bool { return r.node.Site != topology.Witness.String() && !r.LostData }

// checkLost refuses a node that has its data and shows any sign of life. It may be
// silent only toward the operator, and still be helping another owner to take bets.
func (s *Survey) checkLost(lost *Node) error {
	if slices.ContainsFunc(lost.status.GetReplicas(), (*pb.Replica).GetLostData) {
		return nil
	}
	if lost.Answered() {
		return fmt.Errorf("%s still answers, and has its data: let it rejoin, or stop it first", lost.Name)
	}
	for _, n := range s.Nodes {
		if n.Hears(lost.Name) {
			return fmt.Errorf("%s is still heard by %s: let it rejoin, or stop it first", lost.Name, n.Name)
		}
	}
	return nil
}

// Recover gives every remaining node its permission.
func (s Surveyor) Recover(ctx context.Context, plan Recovery) error {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	problems := make([]string, len(plan.Remaining))
	var wg sync.WaitGroup
	for i, n := range plan.Remaining {
		wg.Go(func() {
			if _, err := s.service(&n).Recover(ctx, request(&pb.RecoverRequest{Without: plan.Without})); err != nil {
				problems[i] = fmt.Sprintf("\n  %s: %s", n.Name, s.explain(err))
			}
		})
	}
	wg.Wait()
	if all := strings.Join(problems, ""); all != "" {
		return fmt.Errorf("not every remaining node agreed: put these right, and run recover again%s", all)
	}
	return nil
}
