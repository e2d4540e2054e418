package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const never = "never"

// ParseStandIn reads a value of stand_in_after. It returns zero for "never",
// and refuses "0s", by which an operator would mean the very opposite.
func ParseStandIn(text string) (time.Duration, error) {
	if text == never {
		return 0, nil
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return 0, fmt.Errorf(`stand_in_after is %q: use a duration above zero, such as "120ms", or "never"`, text)
	}
	return d, nil
}

// FormatStandIn is the inverse of ParseStandIn.
func FormatStandIn(d time.Duration) string {
	if d == 0 {
		return never
	}
	return d.String()
}

const wholeDisk = "disk"

func parseBudget(text string) (int64, error) {
	if input.Word(text) == wholeDisk {
		return DefaultWitnessBudget, nil
	}
	return parseSize(text)
}

func formatBudget(n int64) string {
	if n == DefaultWitnessBudget {
		return wholeDisk
	}
	return formatSize(n)
}

// ParseVolumeBytes reads a value of volume_bytes, with or without a unit. It returns zero for none.
func ParseVolumeBytes(text string) (int64, error) {
	size := strings.ReplaceAll(input.Trim(text), " ", "")
	if size == "" {
		return 0, nil
	}
	n, err := parseSize(strings.TrimSuffix(size, "B") + "B")
	if err != nil || n < volume.MinBytes || n > volume.MaxBytes {
		return 0, fmt.Errorf("volume_bytes is %q: use a size from %s to %s, such as %q", text, formatSize(volume.MinBytes), formatSize(volume.MaxBytes), formatSize(volume.DefaultBytes))
	}
	return n, nil
}

// sizeUnits ends with the unit whose name ends all the others.
var sizeUnits = []struct {
	name  string
	bytes int64
}{{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"B", 1}}

func parseSize(text string) (int64, error) {
	for _, unit := range sizeUnits {
		digits, ok := strings.CutSuffix(text, unit.name)
		n, err := strconv.ParseInt(digits, 10, 64)
		if ok && err == nil && n >= 0 && n <= math.MaxInt64/unit.bytes {
			return n * unit.bytes, nil
		}
	}
	return 0, fmt.Errorf(`%q is not a size: use a whole number of KiB, MiB, GiB or TiB, such as "64GiB"`, text)
}

func formatSize(n int64) string {
	i := 0
	for n%sizeUnits[i].bytes != 0 {
		i++
	}
	return strconv.FormatInt(n/sizeUnits[i].bytes, 10) + sizeUnits[i].name
}

// The values of plain_accounts.
const (
	PlainUntilFirstDeposit = string(registry.PlainUntilFirstDeposit)
	PlainAlways            = string(registry.PlainAlways)
)

// SetPlainAccounts takes a value of plain_accounts. An empty one changes nothing.
func (c *Config) SetPlainAccounts(text string) error {
	switch text {
	case "":
	case PlainUntilFirstDeposit, PlainAlways:
		c.Safeguards.PlainAccounts = registry.PlainAccounts(text)
	default:
		return fmt.Errorf("plain_accounts is %q: use %q or %q", text, PlainUntilFirstDeposit, PlainAlways)
	}
	return nil
}

// SetCoolingOff takes a value of cooling_off. An empty one changes nothing.
func (c *Config) SetCoolingOff(text string) error {
	const longest = 366 * 24 * time.Hour
	word := strings.ReplaceAll(input.Word(text), " ", "")
	if word == "" {
		return nil
	}
	d, ok := parseDays(word)
	if !ok || d < time.Second || d > longest {
		return fmt.Errorf(`cooling_off is %q: use a time from a second to a year, such as "24h" or "7d"`, text)
	}
	c.Safeguards.CoolingOff = d
	return nil
}
