package gateway

import (
	"cmp"
	"context"
	"strings"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// nodeService implements homeward.v1.NodeService.
type nodeService struct{ *Server }

func (s nodeService) AddNode(ctx context.Context, req *connect.Request[pb.AddNodeRequest]) (*connect.Response[pb.AddNodeResponse], error) {
	node := registry.Node{URL: req.Msg.Url, PeerAddress: req.Msg.PeerAddress}
	if err := config.CheckAddresses(node.URL, node.PeerAddress); err != nil {
		return nil, invalid(err)
	}
	return done[pb.AddNodeResponse](s.amendNode(ctx, registry.NodeAdded, req.Msg.Name, node))
}

func (s nodeService) DrainNode(ctx context.Context, req *connect.Request[pb.DrainNodeRequest]) (*connect.Response[pb.DrainNodeResponse], error) {
	return done[pb.DrainNodeResponse](s.amendNode(ctx, registry.NodeDrained, req.Msg.Name, registry.Node{}))
}

func (s nodeService) RemoveNode(ctx context.Context, req *connect.Request[pb.RemoveNodeRequest]) (*connect.Response[pb.RemoveNodeResponse], error) {
	err := s.amendNode(ctx, registry.NodeRemoved, req.Msg.Name, registry.Node{})
	if err != nil && strings.Contains(err.Error(), registry.NoSuchNode) && ifAt(ctx) != nil {
		// The command takes this for the end of an add that was interrupted, which a paused node could still make.
		id, _ := topology.ParseNode(req.Msg.Name)
		note := registry.Change{Kind: registry.Noted, Node: registry.Node{ID: id}, Detail: "was to be removed, and had never been added", IfAt: ifAt(ctx)}
		err = cmp.Or(s.amend(ctx, note), err)
	}
	return done[pb.RemoveNodeResponse](err)
}

func (s nodeService) EmptyRegion(ctx context.Context, req *connect.Request[pb.EmptyRegionRequest]) (*connect.Response[pb.EmptyRegionResponse], error) {
	return done[pb.EmptyRegionResponse](s.amendRegion(ctx, registry.RegionEmptied, req.Msg.Region))
}

func (s nodeService) ReturnRegion(ctx context.Context, req *connect.Request[pb.ReturnRegionRequest]) (*connect.Response[pb.ReturnRegionResponse], error) {
	return done[pb.ReturnRegionResponse](s.amendRegion(ctx, registry.RegionReturned, req.Msg.Region))
}

func (s nodeService) MoveShard(ctx context.Context, req *connect.Request[pb.MoveShardRequest]) (_ *connect.Response[pb.MoveShardResponse], err error) {
	move := registry.Change{Kind: registry.ShardMoved, IfAt: ifAt(ctx)}
	if move.Shard, err = topology.ParseShard(req.Msg.Shard); err == nil && req.Msg.Node != "" {
		move.Node.ID, err = topology.ParseNode(req.Msg.Node)
	}
	if err != nil {
		return nil, invalid(err)
	}
	return done[pb.MoveShardResponse](s.amend(ctx, move))
}

func (s nodeService) amendNode(ctx context.Context, kind registry.Kind, name string, node registry.Node) (err error) {
	if node.ID, err = topology.ParseNode(name); err != nil {
		return invalid(err)
	}
	return s.amend(ctx, registry.Change{Kind: kind, Node: node, IfAt: ifAt(ctx)})
}

func (s nodeService) amendRegion(ctx context.Context, kind registry.Kind, name string) error {
	region, err := topology.ParseSite(name)
	if err != nil {
		return invalid(err)
	}
	return s.amend(ctx, registry.Change{Kind: kind, Region: region, IfAt: ifAt(ctx)})
}

func ifAt(ctx context.Context) *uint64 {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	if !ok {
		return nil
	}
	return registry.ParseIfAt(call.RequestHeader().Get(registry.IfAtHeader))
}

// done returns the error, or else an empty response.
func done[Response any](err error) (*connect.Response[Response], error) {
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(new(Response)), nil
}
