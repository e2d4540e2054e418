package survey

import (
	"strconv"
	"strings"
)

// Epoch is a number in JSON, so that scripts can count changes of owner. But jq and JavaScript round
// numbers from 2^53 on, which the recoveries and restores of earlier releases could reach. Such an epoch is a string, as in the API.
type Epoch uint64

// MarshalJSON implements json.Marshaler.
func (e Epoch) MarshalJSON() ([]byte, error) {
	digits := strconv.FormatUint(uint64(e), 10)
	if e >= 1<<53 {
		digits = strconv.Quote(digits)
	}
	return []byte(digits), nil
}

// UnmarshalJSON reads either form.
func (e *Epoch) UnmarshalJSON(text []byte) error {
	n, err := strconv.ParseUint(strings.Trim(string(text), `"`), 10, 64)
	*e = Epoch(n)
	return err
}
