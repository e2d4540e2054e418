package topology

import (
	"fmt"
	"strconv"
)

// Generation names one history of a cluster's ledger. Only a founding, a salvage or a restore makes one, and
// within one nothing that was committed is ever given up. Zero is none, as on an empty disk.
type Generation uint64

func (g Generation) String() string { return fmt.Sprintf("%016x", uint64(g)) }

// MarshalText writes the generation as String does.
func (g Generation) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (g *Generation) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("%q is not a generation, which is 16 hexadecimal digits", text)
	}
	*g = Generation(n)
	return nil
}
