package config

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// Archive is each region's store. A region may have none.
type Archive map[topology.Site]archive.Address

// ParseArchive reads the value of --archive, such as north=URL,south=URL.
func ParseArchive(text string) (Archive, error) {
	urls := map[string]string{}
	for pair := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		region, url, _ := strings.Cut(pair, "=")
		if _, twice := urls[input.Word(region)]; twice {
			return nil, errors.New("archive names a region twice: write north=URL,south=URL")
		}
		urls[input.Word(region)] = url
	}
	return parseStores(urls)
}

func parseStores(urls map[string]string) (Archive, error) {
	if len(urls) == 0 {
		return nil, nil
	}
	stores := Archive{}
	for name, url := range urls {
		region, err := topology.ParseSite(name)
		if err != nil || !region.IsRegion() {
			return nil, errors.New("archive takes a store for north and one for south, as in north=file:///mnt/archive,south=s3://bucket/folder; write a comma in a URL as %2C")
		}
		if stores[region], err = archive.ParseAddress(input.Trim(url)); err != nil {
			return nil, fmt.Errorf("archive.%v: %w", region, err)
		}
	}
	// One path may well be two shares. If it is not, the store's identity shows that.
	if _, isFolder := stores[topology.North].Folder(); !isFolder && stores[topology.North] == stores[topology.South] {
		return nil, errors.New("archive gives both regions one store, whose loss would take both copies: give each its own")
	}
	return stores, nil
}

// SetKeepLocal takes a value of keep_local. An empty one changes nothing.
func (c *Config) SetKeepLocal(text string) error {
	c.KeepLocal = cmp.Or(strings.ReplaceAll(input.Word(text), " ", ""), c.KeepLocal)
	if _, ok := parseKeepLocal(c.KeepLocal); !ok {
		return fmt.Errorf(`keep_local is %q: use days, such as "30d", a shorter time, such as "12h", or "forever"`, text)
	}
	return nil
}

// Keeps returns how long a volume stays on a node's disk. That is for ever unless both regions have a store: a rebuilt
// node gets only stubs of what its donor has evicted, and a region with no store could never make a copy of those.
func (c *Config) Keeps() time.Duration {
	if d, ok := parseKeepLocal(c.KeepLocal); ok && len(c.Archive) == 2 {
		return d
	}
	return archive.Forever
}

var wholeDays = regexp.MustCompile(`^(\d{1,5})d(ays?)?$`)

func parseKeepLocal(text string) (_ time.Duration, ok bool) {
	switch text {
	case "":
		return archive.DefaultKeepLocal, true
	case "forever":
		return archive.Forever, true
	}
	return parseDays(text)
}

// parseDays reads whole days, or any duration that is not negative.
func parseDays(text string) (_ time.Duration, ok bool) {
	if match := wholeDays.FindStringSubmatch(text); match != nil {
		hours, err := time.ParseDuration(match[1] + "h")
		return 24 * hours, err == nil
	}
	d, err := time.ParseDuration(text)
	return d, err == nil && d >= 0
}
