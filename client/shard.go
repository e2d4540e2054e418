package client

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// shard is a group of markets that share an owner, and so an entrance.
type shard struct {
	home   region
	number int
}

// index numbers a cluster's shards from zero, North's first.
func (s shard) index(shardsPerHome int) int { return int(s.home)*shardsPerHome + s.number }

// shardOf repeats the cluster's own hash, which is part of its stored format and
// cannot change. A wrong result would cost only a hop: any node takes any request.
func shardOf(market string, shardsPerHome int) shard {
	home, name, _ := strings.Cut(market, ".")
	region, _ := parseRegion(home)
	return shard{region, int(xxh3.HashString(name) % uint64(shardsPerHome))}
}

// shardsOf names the shard of each change, or of none until a node has said how many there are.
func (c *Client) shardsOf(changes statusChanges) (names []string) {
	perHome := c.router.table.Load().perHome
	if perHome == 0 {
		return nil
	}
	for _, change := range changes {
		s := shardOf(change.Market, perHome)
		names = append(names, s.home.String()+"/"+strconv.Itoa(s.number))
	}
	return names
}

// parseShard reads a name such as north/7.
func parseShard(name string) (shard, bool) {
	home, digits, _ := strings.Cut(name, "/")
	region, ok := parseRegion(home)
	number, err := strconv.Atoi(digits)
	return shard{region, number}, ok && err == nil
}
