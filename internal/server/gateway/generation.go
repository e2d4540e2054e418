package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Obey takes the token on this node's own word. A salvage is needed just when no majority is left to confirm one.
// It must pass every remaining node, and a revocation is confirmed only once every node has saved it.
func (s clusterService) Obey(ctx context.Context, req *connect.Request[pb.ObeyRequest]) (*connect.Response[pb.ObeyResponse], error) {
	var step generation.Request
	if err := json.Unmarshal(req.Msg.Step, &step); err != nil {
		return nil, invalid(fmt.Errorf("this is no step of homeward found, salvage or mend: use the nodes' own release (%.100s)", err.Error()))
	}
	reply, err := s.backend.Obey(ctx, step)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if !slices.Contains([]generation.Step{generation.Peek, generation.Date, generation.Inspect, generation.Read}, step.Step) {
		s.log.Warn("admin action", "by", callerOf(ctx), "kind", "a step of found, salvage or mend", "detail", step.Step)
	}
	encoded, err := json.Marshal(reply)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.ObeyResponse{Reply: encoded}), nil
}

var generationKinds = map[generation.Kind]pb.GenerationKind{
	generation.KindUpgraded: pb.GenerationKind_GENERATION_KIND_UPGRADED,
	generation.KindFounded:  pb.GenerationKind_GENERATION_KIND_FOUNDED,
	generation.KindSalvaged: pb.GenerationKind_GENERATION_KIND_SALVAGED,
	generation.KindRestored: pb.GenerationKind_GENERATION_KIND_RESTORED,
}

func encodeGeneration(plan *generation.Plan) *pb.Generation {
	if plan == nil {
		return nil
	}
	m := encodeSummary(plan.Summary)
	m.Halt, m.Earlier = string(plan.Halt), each(plan.Earlier, encodeSummary)
	for _, s := range plan.Shards {
		if s.Through == 0 {
			m.WithoutRecords = append(m.WithoutRecords, s.Shard.String())
		}
	}
	return m
}

func encodeSummary(g generation.Summary) *pb.Generation {
	m := &pb.Generation{
		Id: g.Generation.String(), Kind: generationKinds[g.Kind], MadeAt: timeIfAny(g.At), Without: each(g.Without, nodeName),
		NewestKept: timeIfAny(g.Newest), ShardsWithoutRecords: uint32(g.Bare),
	}
	if g.Bare == 0 {
		m.VerifiedThrough = timeIfAny(g.Through)
	}
	return m
}

func timeIfAny(at ledger.Micros) *timestamppb.Timestamp {
	if at == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(int64(at)))
}
