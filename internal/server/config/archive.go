package config

import (
	"errors"
	"fmt"
	"strings"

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
