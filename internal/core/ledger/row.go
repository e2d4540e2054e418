package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file encodes a market, for rows and for states. checkpoint.go has the format.

const (
	blanketBit = 1 << (2 + iota)
	raisedBit
	removedBit
	drawnBit
	voidedBit
	fundedBit
	stopsBit
	doubtfulBit
	reversedBit

	// unstatedBit is for a market with no status, in which build f1015449 ignores blanketBit. So it can still read such a row.
	unstatedBit = blanketBit

	statusMask = blanketBit - 1
	knownBits  = reversedBit<<1 - 1
)

func appendMarket(b []byte, m *market) []byte {
	status := uint64(uint8(m.status) | wire.Flag(m.blanket, blanketBit) | wire.Flag(m.raised != 0, raisedBit) |
		wire.Flag(m.rules.Removed != "", removedBit) | wire.Flag(m.drawn, drawnBit) | wire.Flag(m.voided, voidedBit) | wire.Flag(m.funded != 0, fundedBit))
	if m.stops != "" {
		status |= stopsBit
	}
	if m.doubtful {
		status |= doubtfulBit
	}
	if m.unstated {
		status |= unstatedBit
	}
	if m.reversed {
		status |= reversedBit
	}
	b = wire.Uint(wire.Uint(wire.Uint(schema.AppendRules(b, m.rules), status), m.version), m.escrow)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, m.position), m.entry), m.time), m.first)
	if m.raised != 0 {
		b = wire.Uint(b, m.raised)
	}
	if m.rules.Removed != "" {
		b = schema.AppendSelections(b, m.rules.Removed)
	}
	if m.drawn {
		b = wire.Uint(b, m.paidOut)
	}
	if m.funded != 0 {
		b = wire.Uint(b, m.funded)
	}
	if m.stops != "" {
		b = wire.Bytes(b, m.stops)
	}
	return b
}

func readMarket(r *wire.Reader) (m market) {
	m.rules = schema.ReadRules(r)
	status := r.UintUpTo(knownBits)
	m.status = schema.Status(status & statusMask)
	m.blanket, m.voided, m.doubtful = status&blanketBit != 0, status&voidedBit != 0, status&doubtfulBit != 0
	m.reversed = status&reversedBit != 0
	if m.status == 0 {
		m.blanket, m.unstated = false, status&unstatedBit != 0
	}
	m.version, m.escrow = r.Uint(), readEscrow(r)
	m.position, m.entry, m.time, m.first = r.Uint(), r.Uint(), schema.Micros(r.Uint()), r.Uint()
	if status&raisedBit != 0 {
		m.raised = r.Uint()
	}
	if status&removedBit != 0 {
		m.rules.Removed = schema.ReadSelections(r)
	}
	if m.drawn = status&drawnBit != 0; m.drawn {
		m.paidOut = schema.ReadAmount(r)
	}
	if status&fundedBit != 0 {
		m.funded = readEscrow(r)
	}
	if status&stopsBit != 0 {
		m.stops = readStops(r)
	}
	return m
}

// How many bytes a market usually takes, by itself and with its id.
const usualRowSize, usualSavedSize = 48, 64

func encodeRow(m *market) []byte { return appendMarket(make([]byte, 0, usualRowSize), m) }

func decodeRow(value []byte) (market, error) {
	r := wire.NewReader(value)
	m := readMarket(&r)
	if err := r.Close(); err != nil {
		return market{}, fmt.Errorf("%w: reading a market: %w", ErrBadIndex, err)
	}
	return m, nil
}

// FoldRow returns one value that says the same as two consecutive values of a
// row. It may run on any goroutine.
func FoldRow(id string, older, newer []byte) ([]byte, error) {
	if strings.ContainsRune(id, tallySeparator) {
		return slices.Clone(newer), nil
	}
	was, err1 := decodeRow(older)
	is, err2 := decodeRow(newer)
	is = is.over(was)
	return encodeRow(&is), cmp.Or(err1, err2)
}
