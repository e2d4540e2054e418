package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const refusal = "failed_precondition"

// Reading is one ReadMarket.
type Reading struct {
	In   *pb.ReadMarketRequest
	Out  *pb.ReadMarketResponse
	Code string
	Sent Tick
}

func (l *laterClient) read(node int, in *pb.ReadMarketRequest) *Reading {
	r := &Reading{In: in, Out: new(pb.ReadMarketResponse), Sent: l.now()}
	r.Code = codeName(status.Code(l.cluster.call(l.conns[node], 3*time.Second, "MarketService/ReadMarket", in, r.Out)))
	l.keep(func() { l.Readings = append(l.Readings, r) })
	return r
}

// readEverything reads each region's own copy of the ledger.
func (l *laterClient) readEverything() {
	lengths := map[string]uint64{}
	for _, page := range l.Pages {
		for _, r := range page.Records {
			lengths[r.Market] = r.Position
		}
	}
	for market, length := range lengths {
		for region := range 2 {
			var after uint64
			whole := within(mendLimit, func() bool {
				for after < length {
					in := &pb.ReadMarketRequest{Market: market, After: after, Limit: 1000, AllKinds: true, Consistency: pb.Consistency_CONSISTENCY_LOCAL}
					got := len(l.read(l.cluster.anyIn(region), in).Out.Records)
					if after += uint64(got); got == 0 {
						return false
					}
				}
				return true
			})
			if !l.expect("regions-agree", whole, "%s has %s only to %d of %d", sites[region], market, after, length) {
				return
			}
		}
	}
}

// Seen stands for a record that a reader of the feed was given.
type Seen struct {
	Market           string
	Position, Digest uint64
}

func seenOf(r *pb.Record) Seen {
	raw, err := r.MarshalVT()
	must(err)
	return Seen{r.Market, r.Position, xxh3.Hash(raw)}
}

// Sieve is a reader of the feed with a filter, and all that it got.
type Sieve struct {
	*pb.ReadFeedRequest // After is its cursor
	Records             []Seen
	Called, Answered    Tick // of the call that gave its first message
	Unaware             int  // how many of the records came before it set AllKinds
}

// feedCall hands over each message of one call, and returns the code that it ended with.
func (l *laterClient) feedCall(in *pb.ReadFeedRequest, limit time.Duration, take func(*pb.ReadFeedResponse)) (code string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	quiet := time.AfterFunc(3*time.Second, cancel)
	defer quiet.Stop()
	s, err := l.cluster.stream(ctx, l.conns[l.cluster.anyAnswering(3)], "FeedService/ReadFeed")
	if err != nil || errors.Join(s.SendMsg(in), s.CloseSend()) != nil {
		return silence, err
	}
	for {
		page := new(pb.ReadFeedResponse)
		if err := s.RecvMsg(page); err == io.EOF {
			return success, nil
		} else if err != nil {
			return codeName(status.Code(err)), err
		}
		quiet.Reset(3 * time.Second)
		take(page)
	}
}

// sift makes one call for a reader, and reports whether that came to the feed's end. One that is refused a new kind sets AllKinds, as the error tells it to.
func (l *laterClient) sift(s *Sieve, follow bool, limit time.Duration) bool {
	in, called := proto.CloneOf(s.ReadFeedRequest), l.now()
	in.Follow = follow
	code, err := l.feedCall(in, limit, func(page *pb.ReadFeedResponse) {
		if s.After == "" {
			s.Called, s.Answered = called, l.now()
		}
		for _, r := range page.Records {
			s.Records = append(s.Records, seenOf(r))
		}
		if s.After = page.Cursor; !s.AllKinds {
			s.Unaware = len(s.Records)
		}
	})
	if code == refusal && !s.AllKinds {
		s.AllKinds = true
		return false
	}
	l.expect("cursor-is-honoured", code != refusal && code != "invalid_argument" && code != "data_loss", "{%v}: %v", in, err)
	return code == success && !follow
}

// tryOtherFilters offers a reader's cursor under filters that are not its own.
func (l *laterClient) tryOtherFilters(s *Sieve) {
	for _, in := range []*pb.ReadFeedRequest{
		{Prefix: "north.match-", Part: s.Part, Parts: s.Parts},
		{Prefix: s.Prefix, Part: s.Part, Parts: s.Parts + 2},
		{Prefix: s.Prefix, Part: (s.Part + 1) % max(2, s.Parts), Parts: max(2, s.Parts)},
	} {
		in.After, in.AllKinds = s.After, true
		var code string
		messages := 0
		within(mendLimit, func() bool {
			code, _ = l.feedCall(in, mendLimit, func(*pb.ReadFeedResponse) { messages++ })
			return !undecided(code)
		})
		l.expect("cursor-holds-its-filter", code == refusal && messages == 0, "the cursor of {%v} got %s and %d messages under {%v}", s.ReadFeedRequest, code, messages, in)
	}
}

// newSieves gives the readers that begin with the run.
func newSieves() (all []*Sieve) {
	parts := 2 + rand.Uint32N(3)
	for part := range parts {
		all = append(all, &Sieve{ReadFeedRequest: &pb.ReadFeedRequest{Part: part, Parts: parts, AllKinds: true}})
	}
	for _, in := range []*pb.ReadFeedRequest{{}, {Prefix: "south.", AllKinds: true}, {Prefix: "north.match-3."}} {
		all = append(all, &Sieve{ReadFeedRequest: in})
	}
	return all
}
