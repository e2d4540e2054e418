package gateway

import (
	"slices"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/server/console"
)

// role is what the holder of a token may do.
type role string

const (
	roleBets    role = "bets"
	roleTrading role = "trading"
	roleRead    role = "read"
	roleAdmin   role = registry.Admin
)

var tokenRoles = []role{roleBets, roleTrading, roleRead, roleAdmin}

// Admin may call everything, and so is in none of these. What shows the whole
// ledger or the whole cluster at once is for the role read.
var (
	bettors    = []role{roleBets}
	traders    = []role{roleTrading}
	everyone   = []role{roleBets, roleTrading, roleRead}
	adminAlone = []role{}
)

// access says who may call each method. A path that is missing is for admin alone.
var access = map[string][]role{
	homewardv1connect.BetServicePlaceBetProcedure:   bettors,
	homewardv1connect.BetServicePlaceBetsProcedure:  bettors,
	homewardv1connect.BetServiceResolveBetProcedure: bettors, // It can write an aborted record.
	homewardv1connect.BetServiceGetBetProcedure:     everyone,

	homewardv1connect.MarketServiceCreateMarketsProcedure:   traders,
	homewardv1connect.MarketServiceSetMarketStatusProcedure: traders,
	homewardv1connect.MarketServiceReadMarketProcedure:      everyone, // A bet names the version that it saw.
	homewardv1connect.MarketServiceReadMarketsProcedure:     everyone,

	homewardv1connect.ClusterServiceGetStatusProcedure: everyone, // The SDK routes by it.
	homewardv1connect.ClusterServiceRecoverProcedure:   adminAlone,

	homewardv1connect.NodeServiceAddNodeProcedure:      adminAlone,
	homewardv1connect.NodeServiceDrainNodeProcedure:    adminAlone,
	homewardv1connect.NodeServiceRemoveNodeProcedure:   adminAlone,
	homewardv1connect.NodeServiceEmptyRegionProcedure:  adminAlone,
	homewardv1connect.NodeServiceReturnRegionProcedure: adminAlone,
	homewardv1connect.NodeServiceRestartProcedure:      adminAlone,

	homewardv1connect.AccessServiceCreateTokenProcedure: adminAlone,
	homewardv1connect.AccessServiceListTokensProcedure:  adminAlone,
	homewardv1connect.AccessServiceRevokeTokenProcedure: adminAlone,
	homewardv1connect.AccessServiceListActionsProcedure: adminAlone,

	homewardv1connect.FeedServiceReadFeedProcedure:  {roleRead},
	homewardv1connect.BackupServiceReadLogProcedure: adminAlone,
	console.ViewPath: {roleRead},
}

// evenIfBehind holds the methods that go by the tokens on the node's own disk, while
// it cannot tell whether those are the newest. They are how a stopped cluster is
// seen and started, and they show and place no bet.
var evenIfBehind = map[string]bool{
	homewardv1connect.ClusterServiceGetStatusProcedure: true,
	homewardv1connect.ClusterServiceRecoverProcedure:   true,
	console.ViewPath: true,
}

func (r role) mayCall(path string) bool { return r == roleAdmin || slices.Contains(access[path], r) }
