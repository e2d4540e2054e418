package rig

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/lab/relay"
)

// The rates of a thin link, in Mbit/s.
const defaultThinRate, minThinRate, maxThinRate = 25, 0.1, 100_000

// thinLinks caps the links that cutting the target would cut. The links of one
// direction share the rate, as the nodes of a site share its line.
func (s *supervisor) thinLinks(all roster, target string) error {
	target, bitsPerSecond, err := SplitRate(target)
	if err != nil {
		return err
	}
	directions, err := all.directions(target)
	for _, links := range directions {
		shared := relay.NewBandwidth(bitsPerSecond)
		for _, l := range links {
			s.network.links[l].Limit(shared)
		}
	}
	return err
}

// SplitRate reads the target of thin: north:south@50 is north:south, at 50 Mbit/s.
func SplitRate(target string) (links string, bitsPerSecond float64, err error) {
	links, text, given := strings.Cut(target, "@")
	if !given {
		return links, defaultThinRate * 1e6, nil
	}
	rate, err := strconv.ParseFloat(text, 64)
	if err != nil || !(rate >= minThinRate && rate <= maxThinRate) {
		return links, 0, fmt.Errorf("the rate is %q: give Mbit/s from %v to %v, as in north:south@50", text, minThinRate, maxThinRate)
	}
	return links, rate * 1e6, nil
}
