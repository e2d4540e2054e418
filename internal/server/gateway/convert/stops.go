package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func encodeSuspensions(stops schema.Stops) (all []*pb.Suspension) {
	for _, s := range stops.List() {
		all = append(all, &pb.Suspension{Version: s.Version, Blanket: s.Blanket, RequestId: s.RequestID, AskedBy: s.AskedBy, Since: encodeTimeIfAny(s.Since)})
	}
	return all
}

func encodeRestrictions(stops schema.Stops) (all []*pb.Restriction) {
	for _, s := range stops.List() {
		all = append(all, &pb.Restriction{
			Version: s.Version, Status: pb.AccountStatus(s.Status), RequestId: s.RequestID, AskedBy: s.AskedBy,
			Since: encodeTimeIfAny(s.Since), Until: encodeTimeIfAny(s.Until),
		})
	}
	return all
}

func encodeTimeIfAny(t schema.Micros) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return EncodeTime(t)
}
