package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func (s marketService) Halt(ctx context.Context, req *connect.Request[pb.HaltRequest]) (_ *connect.Response[pb.HaltResponse], err error) {
	defer s.metrics.observeCall(ledger.Halt, time.Now(), &err)
	call := haltCall{marketService: s, id: ledger.HaltID(req.Msg.Halt)}
	if _, err := call.ask(ctx, ledger.Halt, topology.Shards(s.config.Shards)); err != nil {
		return nil, err
	}
	if len(call.undecided) > 0 && !req.Msg.AllowPartial {
		return nil, call.unfinished()
	}
	return connect.NewResponse(&pb.HaltResponse{Undecided: call.undecided}), nil
}

// Resume first keeps the halt out of each shard that it has not reached, and then ends it in the others.
func (s marketService) Resume(ctx context.Context, req *connect.Request[pb.ResumeRequest]) (_ *connect.Response[pb.ResumeResponse], err error) {
	defer s.metrics.observeCall(ledger.Resume, time.Now(), &err)
	call := haltCall{marketService: s, id: ledger.HaltID(req.Msg.Halt)}
	halted, err := call.ask(ctx, ledger.AbortHalt, topology.Shards(s.config.Shards))
	if err != nil {
		return nil, err
	}
	resumed, err := call.ask(ctx, ledger.Resume, halted)
	switch {
	case err != nil:
		return nil, err
	case req.Msg.AllowPartial:
	case len(call.undecided) > 0:
		return nil, call.unfinished()
	case len(resumed) == 0:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no shard has had the halt %s: check its id with ListHalts", call.id))
	}
	return connect.NewResponse(&pb.ResumeResponse{Undecided: call.undecided, Resumed: each(resumed, topology.ShardID.String)}), nil
}

// haltCall is one call of Halt or Resume.
type haltCall struct {
	marketService
	id        ledger.HaltID
	undecided []string // The shards that gave no answer,
	why       failure  // and the reason of the first.
}

// ask sends a request to each of some shards at once. It returns those whose record is an accepted one.
func (c *haltCall) ask(ctx context.Context, op ledger.Op, shards []topology.ShardID) (accepted []topology.ShardID, err error) {
	if len(shards) == 0 {
		return nil, nil
	}
	requests := each(shards, func(id topology.ShardID) ledger.Request { return ledger.HaltRequest(op, id, c.id) })
	if err := requests[0].ValidateFromNode(); err != nil {
		return nil, invalid(err)
	}
	answers, err := c.submitChanges(ctx, requests)
	if err != nil {
		return nil, err
	}
	for i := range answers {
		switch a := &answers[i]; {
		case a.Code.Undecided():
			c.undecided = append(c.undecided, shards[i].String())
			c.why = cmp.Or(c.why, failureOf(a))
		case a.Code != shard.OK:
			return nil, failureOf(a).err()
		case a.Record.Outcome == ledger.Accepted:
			accepted = append(accepted, shards[i])
		}
	}
	return accepted, nil
}

func (c *haltCall) unfinished() error {
	f := c.why
	f.detail = fmt.Sprintf("%d of %d shards gave no answer, such as %s: %s", len(c.undecided), 2*c.config.Shards, c.undecided[0], f.detail)
	return f.err()
}

func (s marketService) ListHalts(ctx context.Context, _ *connect.Request[pb.ListHaltsRequest]) (_ *connect.Response[pb.ListHaltsResponse], err error) {
	defer s.metrics.observeCall(ledger.List, time.Now(), &err)
	names := slices.Concat(topology.MarketInEachShard(topology.North, s.config.Shards), topology.MarketInEachShard(topology.South, s.config.Shards))
	answers, err := s.submit(ctx, each(names, func(name string) ledger.Request {
		return ledger.Request{Op: ledger.List, Key: ledger.Key{Market: name}}
	})...)
	if err != nil {
		return nil, err
	}
	var response pb.ListHaltsResponse
	halts := map[ledger.HaltID]*pb.Halt{}
	for i, id := range topology.Shards(s.config.Shards) {
		if answers[i].Code != shard.OK {
			response.Unreachable = append(response.Unreachable, id.String())
			continue
		}
		for _, inForce := range answers[i].Reading.Halts {
			since := encodeTime(inForce.Since)
			halt := halts[inForce.ID]
			if halt == nil {
				halt = &pb.Halt{Id: string(inForce.ID), AskedBy: inForce.AskedBy, Since: since}
				halts[inForce.ID] = halt
			} else if since.AsTime().Before(halt.Since.AsTime()) {
				halt.Since = since
			}
			halt.Shards = append(halt.Shards, id.String())
		}
	}
	response.Halts = slices.SortedFunc(maps.Values(halts), func(a, b *pb.Halt) int {
		return cmp.Or(a.Since.AsTime().Compare(b.Since.AsTime()), cmp.Compare(a.Id, b.Id))
	})
	return connect.NewResponse(&response), nil
}

func encodeTime(t ledger.Micros) *timestamppb.Timestamp {
	return timestamppb.New(time.UnixMicro(int64(t)))
}

func haltID(h ledger.HaltInForce) string { return string(h.ID) }
