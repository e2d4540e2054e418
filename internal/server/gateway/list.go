package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

const (
	defaultListLimit = 1000
	// These end a page early, so that its markets' removed selections and suspensions cannot take it over the 4 MiB that gRPC clients accept.
	maxListedRemovals = 50_000
	maxListedStops    = convert.MaxBatch
)

func (s marketService) ListMarkets(ctx context.Context, req *connect.Request[pb.ListMarketsRequest]) (_ *connect.Response[pb.ListMarketsResponse], err error) {
	defer s.metrics.observeCall(schema.List, time.Now(), &err)
	l, err := decodeListing(req.Msg)
	if err != nil {
		return nil, invalid(err)
	}
	// All of North's ids come before South's, so only one home's shards are asked at a time.
	for _, home := range []topology.Site{topology.North, topology.South} {
		if l.page.NextAfter == "" && l.mayHaveMarketsIn(home) {
			if err := s.listHome(ctx, l, home); err != nil {
				return nil, err
			}
		}
	}
	l.page.ListedAt = timestamppb.Now()
	return connect.NewResponse(&l.page), nil
}

// listing is one call of ListMarkets.
type listing struct {
	prefix       string
	from         string // The least id that the page may hold.
	limit        int
	allowPartial bool
	skip         []string
	removals     int // On the page.
	stops        int // Likewise.
	page         pb.ListMarketsResponse
}

func decodeListing(m *pb.ListMarketsRequest) (*listing, error) {
	if m.Limit > convert.MaxBatch {
		return nil, fmt.Errorf("limit is %d: ask for at most %d markets, and page on with after", m.Limit, convert.MaxBatch)
	}
	if max(len(m.Prefix), len(m.After)) > schema.MaxIDLength {
		return nil, fmt.Errorf("prefix or after is over %d bytes long, and no market's id is", schema.MaxIDLength)
	}
	if len(m.Skip) > 0 && !m.AllowPartial {
		return nil, errors.New("skip needs allow_partial")
	}
	return &listing{
		prefix:       m.Prefix,
		from:         max(m.Prefix, m.After+"\x00"),
		limit:        int(cmp.Or(m.Limit, defaultListLimit)),
		allowPartial: m.AllowPartial,
		skip:         m.Skip,
	}, nil
}

func (l *listing) mayHaveMarketsIn(home topology.Site) bool {
	start := home.String() + "."
	passed := l.from > start && !strings.HasPrefix(l.from, start)
	return !passed && (strings.HasPrefix(start, l.prefix) || strings.HasPrefix(l.prefix, start))
}

// listHome asks each of a home's shards for its share of the page, and merges their answers.
func (s marketService) listHome(ctx context.Context, l *listing, home topology.Site) error {
	names := topology.MarketInEachShard(home, s.config.Shards)
	// Markets are spread at random, so some shards have more than an even share of a page.
	share := l.limit / len(names)
	share = min(share+share/8+8, schema.SafeList)
	var asked []string
	var lists []schema.Request
	for i, name := range names {
		id := topology.Shard(home, i).String()
		if slices.Contains(l.skip, id) {
			l.page.Unreachable = append(l.page.Unreachable, id)
			continue
		}
		asked = append(asked, id)
		lists = append(lists, schema.Request{Op: schema.List, Key: schema.Key{Market: name}, From: l.from, Limit: uint32(share)})
	}
	if len(lists) == 0 {
		return nil
	}
	answers, err := s.submit(ctx, lists...)
	if err != nil {
		return err
	}
	var pages [][]schema.Listed
	for i := range answers {
		switch f := failureOf(&answers[i]); {
		case !f.failed():
			pages = append(pages, answers[i].Reading.Markets)
		case l.allowPartial:
			l.page.Unreachable = append(l.page.Unreachable, asked[i])
		default:
			return f.err()
		}
	}
	l.add(mergeLists(pages, share))
	return nil
}

// mergeLists returns, in order, the markets of some shards' pages as far as none can be missing.
// That is up to the end of the first page that is full, since its shard may have more.
func mergeLists(pages [][]schema.Listed, full int) (markets []*schema.Listed, end string) {
	for _, page := range pages {
		if len(page) == full && (end == "" || page[full-1].ID < end) {
			end = page[full-1].ID
		}
	}
	for _, page := range pages {
		for i := range page {
			if end == "" || page[i].ID <= end {
				markets = append(markets, &page[i])
			}
		}
	}
	slices.SortFunc(markets, func(a, b *schema.Listed) int { return strings.Compare(a.ID, b.ID) })
	return markets, end
}

// add puts markets on the page. Unless end is empty, others may follow that id.
func (l *listing) add(markets []*schema.Listed, end string) {
	for _, m := range markets {
		if !strings.HasPrefix(m.ID, l.prefix) {
			return
		}
		if len(l.page.Markets) == l.limit || l.removals >= maxListedRemovals || l.stops >= maxListedStops {
			l.page.NextAfter = l.page.Markets[len(l.page.Markets)-1].Id
			return
		}
		market := convert.EncodeMarket(m)
		l.removals += m.Rules.Removed.Len()
		l.stops += len(market.Suspensions)
		l.page.Markets = append(l.page.Markets, market)
	}
	l.page.NextAfter = end
}
