package client

import (
	"math/rand/v2"
	"time"
)

// NewRequestID returns 22 letters and digits: the time in milliseconds, then 83
// random bits. Ids therefore sort by time, and need no coordination.
func NewRequestID() string { return requestID(time.Now(), rand.Uint64(), rand.Uint64()) }

func requestID(now time.Time, random1, random2 uint64) string {
	var id [22]byte
	putDigits(id[:8], uint64(now.UnixMilli()))
	putDigits(id[8:15], random1)
	putDigits(id[15:], random2)
	return string(id[:])
}

// putDigits writes the low digits of n in base 62, whose alphabet is in ASCII
// order. It leaves out '-', so that no id looks like a flag on a command line.
func putDigits(digits []byte, n uint64) {
	const alphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	for i := len(digits) - 1; i >= 0; i-- {
		digits[i] = alphabet[n%62]
		n /= 62
	}
}
