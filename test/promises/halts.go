package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Crossing is a halt or a resume, where it falls among one market's records.
type Crossing struct {
	After  uint32 // the position of the record before it
	Resume bool
}

// fetchCrossings reads the whole feed, since nothing else shows where halts fall. It returns them by market.
func fetchCrossings(c *Cluster, names []string, limit time.Duration) (crossings map[uint32][]Crossing, err error) {
	for deadline := time.Now().Add(limit); ; time.Sleep(100 * time.Millisecond) {
		if crossings, err = readCrossings(c, names, limit); err == nil || time.Now().After(deadline) {
			return crossings, err
		}
	}
}

func readCrossings(c *Cluster, names []string, limit time.Duration) (map[uint32][]Crossing, error) {
	conn := c.dial(c.anyAnswering(3))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	s, err := c.stream(ctx, conn, "FeedService/ReadFeed")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.SendMsg(new(pb.ReadFeedRequest)), s.CloseSend()); err != nil {
		return nil, err
	}
	type market struct {
		shard     string
		position  uint32
		crossings []Crossing
	}
	markets, resumes := map[string]*market{}, map[string][]bool{} // for each of a shard's halts and resumes, which it is
	catchUp := func(m *market) {
		for _, resume := range resumes[m.shard][len(m.crossings):] {
			m.crossings = append(m.crossings, Crossing{m.position, resume})
		}
	}
	for {
		var page pb.ReadFeedResponse
		if err := s.RecvMsg(&page); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("reading the feed for its halts: %w", err)
		}
		for i := range len(page.Records) + 1 {
			for ; len(page.Halts) > 0 && int(page.Halts[0].AfterRecords) == i; page.Halts = page.Halts[1:] {
				h := page.Halts[0]
				resumes[h.Shard] = append(resumes[h.Shard], h.Resume)
			}
			if i == len(page.Records) {
				break
			}
			r := page.Records[i]
			if markets[r.Market] == nil {
				markets[r.Market] = &market{shard: page.Shards[i]}
			}
			catchUp(markets[r.Market])
			markets[r.Market].position = uint32(r.Position)
		}
	}
	crossings := map[uint32][]Crossing{}
	for number, name := range names {
		if m := markets[name]; m != nil {
			catchUp(m)
			crossings[uint32(number)] = m.crossings
		}
	}
	return crossings, nil
}

// halting follows the halts that cover one market, during its replay.
type halting struct {
	ahead   []Crossing
	inForce int
	resumed bool // a halt has ended since the market's last change
	stops   suspensions
}

// suspensions are a market's own, as docs/api.md and docs/trading.md describe them for one token.
type suspensions struct {
	inForce  []uint64 // the version of each, oldest first. A merged one has none
	haltedAt uint64   // the version that the last halt, or its end, gave the market
}

func (s *suspensions) begin(version uint64) {
	if s.inForce = append(s.inForce, version); len(s.inForce) > 8 {
		s.inForce = slices.Replace(s.inForce, 0, 2, 0)
	}
}

// reopens says whether a reopen that names a version is accepted, at the market's own.
func (s *suspensions) reopens(named, version uint64) bool {
	lastFromBeforeAHalt := len(s.inForce) == 1 && named < s.haltedAt
	return named == version || slices.Contains(s.inForce, named) && !lastFromBeforeAHalt
}

// end takes in a reopen that was accepted, and returns the status that it leaves.
func (s *suspensions) end(named uint64) (status uint8) {
	if i := slices.Index(s.inForce, named); i >= 0 {
		s.inForce = slices.Delete(s.inForce, i, i+1)
	} else {
		s.inForce = s.inForce[:max(len(s.inForce)-1, 0)]
	}
	if len(s.inForce) > 0 {
		return halted
	}
	return open
}

// shown returns a market as bets and reads must meet it.
func (h *halting) shown(market Head) Head {
	if market.Status == open && h.inForce > 0 {
		market.Status = halted
	}
	return market
}

// pass takes a market past the crossings before its next record, and returns how it looks before each.
func (h *halting) pass(market *Head) (looks []Head) {
	for ; len(h.ahead) > 0 && h.ahead[0].After <= market.Position; h.ahead = h.ahead[1:] {
		looks = append(looks, h.shown(*market))
		if h.inForce++; h.ahead[0].Resume {
			h.inForce, h.resumed = h.inForce-2, true
		}
		if market.Status == open || market.Status == halted {
			market.Version++
			h.stops.haltedAt = uint64(market.Version)
		}
	}
	return looks
}

var haltOffered = regexp.MustCompile(`market reopen --all --halt \S+`)

// endHalts does what the list of halts says to.
func (c *Case) endHalts() {
	list, _ := c.try("market reopen --all") // It fails if there is a halt, having reopened nothing.
	for _, command := range haltOffered.FindAllString(list, -1) {
		c.do(command)
	}
}
