package topology

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// ShardID names a shard, such as north/7: a group of markets with one log, one
// owner and one lease.
type ShardID uint16

// Shard returns the id of a home's shard. Shards are numbered from 0.
func Shard(home Site, number int) ShardID { return ShardID(home)<<numberBits | ShardID(number) }

// Shards lists every shard of a cluster, North's first.
func Shards(perHome int) []ShardID {
	shards := make([]ShardID, 0, 2*perHome)
	for _, home := range []Site{North, South} {
		for n := range perHome {
			shards = append(shards, Shard(home, n))
		}
	}
	return shards
}

// ParseShard reads what ShardID.String writes.
func ParseShard(name string) (ShardID, error) {
	home, digits, _ := strings.Cut(name, "/")
	site, _ := ParseSite(home)
	number, err := strconv.ParseUint(digits, 10, numberBits)
	if err != nil || !site.IsRegion() {
		return 0, fmt.Errorf("%.80q is not the name of a shard, such as north/3", name)
	}
	return Shard(site, int(number)), nil
}

// ShardOf returns the shard that keeps a market, or false if the market's id
// does not start with a region. The hash is part of the stored format.
func ShardOf(market string, perHome int) (ShardID, bool) {
	home := North
	name, ok := strings.CutPrefix(market, "north.")
	if !ok {
		home = South
		name, ok = strings.CutPrefix(market, "south.")
	}
	if strings.HasPrefix(name, "$") { // Only the cluster's own markets can be pinned.
		_, pin, _ := strings.Cut(name, "@")
		if number, err := strconv.ParseUint(pin, 10, numberBits); err == nil {
			return Shard(home, int(number)%perHome), ok
		}
	}
	return Shard(home, int(xxh3.HashString(name)%uint64(perHome))), ok
}

// Pin returns the id of a market that this shard keeps, such as north.$halts@7. The name must start with $.
func (s ShardID) Pin(name string) string {
	return s.Home().String() + "." + name + "@" + strconv.Itoa(s.Number())
}

// MarketInEachShard returns a market's id for each of a home's shards, in their order. Calls are
// routed by their market, so a call about a whole shard names one of these.
func MarketInEachShard(home Site, perHome int) []string {
	markets := make([]string, perHome)
	for n, missing := 0, perHome; missing > 0; n++ {
		market := home.String() + "." + strconv.Itoa(n)
		if id, _ := ShardOf(market, perHome); markets[id.Number()] == "" {
			markets[id.Number()] = market
			missing--
		}
	}
	return markets
}

// Home returns the region that owns the shard whenever it can.
func (s ShardID) Home() Site { return Site(s >> numberBits) }

// Number returns the shard's number within its home.
func (s ShardID) Number() int { return int(s & MaxNumber) }

func (s ShardID) String() string { return s.Home().String() + "/" + strconv.Itoa(s.Number()) }
