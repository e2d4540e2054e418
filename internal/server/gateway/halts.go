package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// Halt counts a shard as halted once it has the halt's record, and its owner has no record of the halt's end.
// The first never changes, so any replica may give it. The second may, so a replica that lags would be wrong.
func (s marketService) Halt(ctx context.Context, req *connect.Request[pb.HaltRequest]) (_ *connect.Response[pb.HaltResponse], err error) {
	defer s.metrics.observeCall(schema.Halt, time.Now(), &err)
	call := haltCall{marketService: s, id: schema.HaltID(req.Msg.Halt)}
	if err := call.validate(); err != nil {
		return nil, err
	}
	shards := topology.Shards(s.config.Shards)
	if call.knownToHaveEnded(ctx, shards) {
		return nil, haltEnded.err()
	}
	halted, err := call.ask(ctx, schema.Halt, shards)
	if err != nil {
		return nil, err
	}
	resumed, err := call.askOwnersForEnd(ctx, halted)
	switch ended := call.ended || len(resumed) > 0; {
	case err != nil:
		return nil, err
	case ended && len(halted) > 0: // This call may have halted those, so it cannot say that it recorded nothing.
		return nil, haltMetItsEnd.err()
	case ended:
		return nil, haltEnded.err()
	case len(call.undecided) > 0 && !req.Msg.AllowPartial:
		return nil, call.unfinished()
	}
	return connect.NewResponse(&pb.HaltResponse{Undecided: call.undecided, Full: call.fullShards(ctx)}), nil
}

// Resume first keeps the halt out of each shard that it has not reached, and then ends it in the others.
func (s marketService) Resume(ctx context.Context, req *connect.Request[pb.ResumeRequest]) (_ *connect.Response[pb.ResumeResponse], err error) {
	defer s.metrics.observeCall(schema.Resume, time.Now(), &err)
	call := haltCall{marketService: s, id: schema.HaltID(req.Msg.Halt)}
	if err := call.validate(); err != nil {
		return nil, err
	}
	halted, err := call.ask(ctx, schema.AbortHalt, topology.Shards(s.config.Shards))
	if err != nil {
		return nil, err
	}
	resumed, err := call.ask(ctx, schema.Resume, halted)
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
	id         schema.HaltID
	undecided  []string           // The shards that gave no answer,
	why        failure            // and the reason of the first.
	overloaded []topology.ShardID // Those of them that had no room, in a queue or among their halts.
	ended      bool               // A shard has refused the halt, since it has been ended there.
}

var (
	haltEnded     = failure{code: connect.CodeAlreadyExists, detail: "the halt with this id has been ended: to halt again, use a new id"}
	haltMetItsEnd = failure{code: connect.CodeUnavailable, detail: "the halt with this id has been ended, but perhaps in only some shards: finish that with Resume, and to halt again use a new id"}
)

// haltGlance is the longest that a halt waits to learn whether it has been ended, before it is sent.
const haltGlance = 100 * time.Millisecond

func (c *haltCall) validate() error {
	request := schema.HaltRequest(schema.Halt, topology.Shard(topology.North, 0), c.id)
	if err := request.ValidateFromNode(); err != nil {
		return invalid(err)
	}
	return nil
}

// lookups returns a Get, for each shard, of the record that op makes.
func (c *haltCall) lookups(op schema.Op, shards []topology.ShardID, local bool) []schema.Request {
	return each(shards, func(id topology.ShardID) schema.Request {
		return schema.Request{Op: schema.Get, Key: schema.HaltRequest(op, id, c.id).Key, Local: local}
	})
}

// knownToHaveEnded reports whether a replica in this region has the halt's end. To send the halt then
// would stop the shards that neither it nor its end had reached. False proves nothing.
func (c *haltCall) knownToHaveEnded(ctx context.Context, shards []topology.ShardID) bool {
	ctx, cancel := context.WithTimeout(ctx, haltGlance)
	defer cancel()
	answers, err := c.submit(ctx, slices.Concat(c.lookups(schema.Halt, shards, true), c.lookups(schema.Resume, shards, true))...)
	return err == nil && slices.ContainsFunc(answers, func(a call.Answer) bool {
		record := a.Record.Unpack()
		return a.Code == call.OK && (record.Tagged == schema.KindResume || record.Outcome == schema.Aborted)
	})
}

// askOwnersForEnd returns the shards in which the halt has been resumed.
func (c *haltCall) askOwnersForEnd(ctx context.Context, shards []topology.ShardID) ([]topology.ShardID, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	answers, err := c.submit(ctx, c.lookups(schema.Resume, shards, false)...)
	if err != nil {
		return nil, err
	}
	return c.tally(shards, answers)
}

func (c *haltCall) isListed(a *call.Answer) bool {
	return slices.Contains(each(a.Reading.Halts, haltID), string(c.id))
}

func (c *haltCall) noteUndecided(id topology.ShardID, a *call.Answer) {
	c.undecided = append(c.undecided, id.String())
	c.why = cmp.Or(c.why, failureOf(a))
	if a.Code == call.Overloaded {
		c.overloaded = append(c.overloaded, id)
	}
}

// ask sends a request to each of some shards at once. It returns those whose record is an accepted one.
func (c *haltCall) ask(ctx context.Context, op schema.Op, shards []topology.ShardID) ([]topology.ShardID, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	answers, err := c.submitChanges(ctx, each(shards, func(id topology.ShardID) schema.Request { return schema.HaltRequest(op, id, c.id) }))
	if err != nil {
		return nil, err
	}
	return c.tally(shards, answers)
}

func (c *haltCall) tally(shards []topology.ShardID, answers []call.Answer) (accepted []topology.ShardID, err error) {
	for i := range answers {
		switch a := &answers[i]; {
		case a.Code.Undecided():
			c.noteUndecided(shards[i], a)
		case a.Code == call.Conflict:
			c.ended = true
		case a.Code == call.NotFound:
		case a.Code != call.OK:
			return nil, failureOf(a).err()
		case a.Record.Unpack().Outcome == schema.Accepted:
			accepted = append(accepted, shards[i])
		}
	}
	return accepted, nil
}

// fullShards returns the shards that are known to have refused the halt because they have as many as they may.
func (c *haltCall) fullShards(ctx context.Context) (full []string) {
	if len(c.overloaded) == 0 {
		return nil
	}
	answers, err := c.askForHalts(ctx, c.overloaded)
	if err != nil {
		return nil // They stay undecided, and are asked again.
	}
	for i, id := range c.overloaded {
		if a := &answers[i]; a.Code == call.OK && len(a.Reading.Halts) >= ledger.MaxHalts && !c.isListed(a) {
			full = append(full, id.String())
		}
	}
	return full
}

// askForHalts asks the owners of some shards for the halts in force.
func (s marketService) askForHalts(ctx context.Context, shards []topology.ShardID) ([]call.Answer, error) {
	all := topology.Shards(s.config.Shards)
	names := slices.Concat(topology.MarketInEachShard(topology.North, s.config.Shards), topology.MarketInEachShard(topology.South, s.config.Shards))
	return s.submit(ctx, each(shards, func(id topology.ShardID) schema.Request {
		return schema.Request{Op: schema.List, Key: schema.Key{Market: names[slices.Index(all, id)]}}
	})...)
}

func (c *haltCall) unfinished() error {
	f := c.why
	f.detail = fmt.Sprintf("%d of %d shards left it undecided, such as %s: %s", len(c.undecided), 2*c.config.Shards, c.undecided[0], f.detail)
	return f.err()
}

func (s marketService) ListHalts(ctx context.Context, _ *connect.Request[pb.ListHaltsRequest]) (_ *connect.Response[pb.ListHaltsResponse], err error) {
	defer s.metrics.observeCall(schema.List, time.Now(), &err)
	answers, err := s.askForHalts(ctx, topology.Shards(s.config.Shards))
	if err != nil {
		return nil, err
	}
	var response pb.ListHaltsResponse
	halts := map[schema.HaltID]*pb.Halt{}
	for i, id := range topology.Shards(s.config.Shards) {
		if answers[i].Code != call.OK {
			response.Unreachable = append(response.Unreachable, id.String())
			continue
		}
		response.FundsOnHold = response.FundsOnHold || answers[i].Reading.Halted
		for _, inForce := range answers[i].Reading.Halts {
			since := convert.EncodeTime(inForce.Since)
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

func haltID(h schema.HaltInForce) string { return string(h.ID) }
