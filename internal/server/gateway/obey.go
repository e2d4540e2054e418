package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// reach is the most that a step of Obey can do.
type reach int

const (
	showsBets reach = iota // So a step that reachOf does not list is guarded the most.
	commands               // It stops the node, or changes its generation.
	repairs                // It frees the node, or gives it entries that its own log proves.
	looks                  // It shows no more than the status does.
)

var reachOf = map[generation.Step]reach{
	generation.Peek: looks, generation.Date: looks,
	generation.Seek: repairs, generation.Flank: repairs, generation.Fill: repairs, generation.Release: repairs,
	generation.Stop: commands, generation.Save: commands, generation.Extend: commands, generation.Apply: commands,
}

var (
	notCountersigned = failure{code: connect.CodePermissionDenied, detail: "this node is out of touch, and cannot tell whether that token was revoked, " +
		"so it needs the operator's token too: put one from this node's token_hashes in cluster.operator-token, beside cluster.json"}
	operatorAlone = failure{code: connect.CodePermissionDenied, detail: "this node is out of touch, and cannot tell whether the operator's token was revoked, " +
		"so it needs an admin token too: give one in HOMEWARD_TOKEN. If all are lost, add a second hash to token_hashes, restart the node, and make that the token in cluster.json"}
	notInASalvage = failure{code: connect.CodePermissionDenied, detail: "the role operator may read the ledger only to salvage it: use an admin token"}
	mayBeRevoked  = failure{code: connect.CodePermissionDenied, detail: "this node cannot tell whether that operator's token was revoked. " +
		"After a salvage, use the cluster.json that it wrote. Otherwise its homeward.registry is damaged, and its log says what to do"}
)

func (s clusterService) Obey(ctx context.Context, req *connect.Request[pb.ObeyRequest]) (*connect.Response[pb.ObeyResponse], error) {
	var step generation.Request
	if err := json.Unmarshal(req.Msg.Step, &step); err != nil {
		return nil, invalid(fmt.Errorf("this is no step of homeward found, salvage or mend: use the nodes' own release (%.100s)", err.Error()))
	}
	if refusal := s.judgeStep(ctx, &step); refusal.failed() {
		s.metrics.denied.Inc()
		return nil, refusal.err()
	}
	s.recordStep(ctx, &step)
	reply, err := s.backend.Obey(ctx, step)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	switch step.Step {
	case generation.Peek:
		for _, region := range []topology.Site{topology.North, topology.South} {
			if _, known := s.config.Archive[region]; !known {
				reply.Storeless = append(reply.Storeless, region)
			}
		}
	case generation.Stop:
		s.stoppedBy.Store(exchangeOf(ctx).token.ID())
	case generation.Release:
		s.stoppedBy.Store(0)
	}
	encoded, err := json.Marshal(reply)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.ObeyResponse{Reply: encoded}), nil
}

// judgeStep goes beyond the table of roles, which let the token in on this node's own word.
//
// A salvage is needed just when no majority is left to confirm a token, and a node that is only cut off cannot tell the difference.
// So there a token, which may have been revoked meanwhile, must come with another from the node's configuration.
// That grants nothing by being there, so it counts even if it was itself revoked.
//
// One token will do only on the word of the registry's owner. The lease on the tokens is not enough: heartbeats renew it,
// even those of a peer whose disk has lost the revocation. A bet is judged again by its shard's owner, and these steps are not.
func (s *Server) judgeStep(ctx context.Context, step *generation.Request) failure {
	x, does := exchangeOf(ctx), reachOf[step.Step]
	r, _ := s.backend.Registry()
	doneAlready := step.Step == generation.Apply && step.Generation == r.Generation
	second := config.HashToken(x.request.Header.Get(survey.CountersignHeader))
	countersigned := second != x.token.Hash && slices.Contains(s.config.TokenHashes, second)
	// An empty node knows no other token. Nor need a cluster that is older than generations.
	onlyToken := x.token.Configured() && role(x.token.Role) == roleAdmin
	// An empty node takes a configured token for an admin, and can read the stores.
	operates := role(x.token.Role) == roleOperator || s.backend.Status().Plan == nil
	stoppedIt, confirm := s.stoppedBy.Load() == x.token.ID(), s.backend.ConfirmRegistry
	if stoppedIt {
		confirm = s.backend.RenewTokens // A stopped node can ask no owner, and the token was judged as it stopped it.
	}
	switch {
	case does == looks, doneAlready:
	case role(x.token.Role) == roleInDoubt:
		return mayBeRevoked
	case operates && does == showsBets && !stoppedIt:
		return notInASalvage
	case does == repairs, onlyToken, countersigned:
	case holdsAcross(ctx, confirm, x.holds):
	case operates:
		return operatorAlone
	default:
		return notCountersigned
	}
	return failure{}
}

// recordStep comes before the step, so that no crash can leave one without a trace.
func (s *Server) recordStep(ctx context.Context, step *generation.Request) {
	x, does := exchangeOf(ctx), reachOf[step.Step]
	if does == looks {
		return
	}
	var reader uint64
	if does == showsBets {
		reader = x.token.ID()
	}
	if last := s.lastReader.Swap(reader); reader != 0 && reader == last { // A salvage reads thousands of times in a row.
		return
	}
	s.log.Warn("admin action", "by", x.token.Name, "kind", "a step of found, salvage or mend", "detail", convert.Truncate(string(step.Step), convert.MaxEchoBytes))
	switch plan := step.Plan; {
	case does == showsBets && role(x.token.Role) == roleOperator:
		s.note(ctx, "read the ledger for a salvage")
	case step.Step == generation.Save && plan != nil && plan.Kind == generation.KindSalvaged:
		s.noteIn(ctx, plan.Generation, fmt.Sprintf("salvage began generation %v, which ended every token and made first-admin, without %v", plan.Generation, plan.Without))
	}
}
