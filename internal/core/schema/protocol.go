package schema

import "github.com/kestrel-odds/homeward/internal/base/protocol"

// Protocol returns the oldest version that has a request. Until that is in force, some
// node could not read it, or the record that it would make, so no gateway lets it in.
func (r *Request) Protocol() protocol.Version {
	switch {
	case r.Resent: // An older owner would honour it with no loss, and might reject it for good.
		return 15
	case r.Tagged == KindReversal, r.Op == GetRemaining:
		return 14
	case r.Op == SetAccountLimit, r.NewestFirst, r.Since != 0, r.Until != 0:
		return 14
	}
	return protocol.Oldest
}
