package gateway

import (
	"strconv"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// senderOf returns the number by which the rule for load knows a token. See call.Call.
// It is zero for one that has just been revoked.
func (s *Server) senderOf(t *registry.Token) uint16 { return s.keyring.Load().senders[t.Hash] }

// numberSenders gives each hash a number of its own, never zero: its first 16 bits, or else the next that is free.
// So nodes agree on nearly every number, even while their registries differ.
func numberSenders(hashes []string) map[string]uint16 {
	numbers, taken := make(map[string]uint16), map[uint16]bool{0: true}
	for _, hash := range hashes {
		start, _ := strconv.ParseUint(hash[:4], 16, 16) // The keyring holds only hashes that are well formed.
		n := uint16(start)
		for taken[n] {
			n++
		}
		numbers[hash], taken[n] = n, true
	}
	return numbers
}
