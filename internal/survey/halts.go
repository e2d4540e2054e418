package survey

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Halted counts the shards that would take bets, but for a halt. They are in working order, so Tally counts them as taking bets.
func (s *Survey) Halted() int {
	return s.countShards(func(shard Shard) bool { return len(shard.Halts) > 0 && shard.Waiting == "" })
}

// halts has one trouble for each halt in force.
func (e examination) halts() (found []Trouble) {
	covered := map[string]int{}
	for _, shard := range e.Shards {
		for _, halt := range shard.Halts {
			covered[halt]++
		}
	}
	for _, halt := range slices.Sorted(maps.Keys(covered)) {
		found = append(found, Trouble{
			Level:     Alarm,
			Happened:  Answer{"Betting is halted", fmt.Sprintf("Halt %s covers %s, and every bet there is rejected.", halt, words.Count(covered[halt], "shard"))},
			Do:        Answer{"End the halt once traders agree", "Run homeward market reopen --all --halt " + halt},
			Alert:     "HomewardHalted",
			ofTrading: true,
		})
	}
	return found
}
