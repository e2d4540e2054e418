package gateway

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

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

func timeIfAny(at schema.Micros) *timestamppb.Timestamp {
	if at == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(int64(at)))
}
