package shardlog

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

func AppendPoint(b []byte, p Point) []byte { return wire.Uint(wire.Uint(b, p.Index), p.Epoch) }

func ReadPoint(r *wire.Reader) Point { return Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())} }

// appendHash takes one byte for a hash that is not known.
func appendHash(b []byte, h Hash) []byte {
	if !h.Known() {
		return wire.Bytes(b, "")
	}
	return wire.Bytes(b, h[:])
}

func ReadHash(r *wire.Reader) (h Hash) {
	b := r.Bytes()
	if copy(h[:], b); len(b) != 0 && (len(b) != len(h) || !h.Known()) {
		r.Fail()
	}
	return h
}

func AppendPlace(b []byte, p Place) []byte { return appendHash(AppendPoint(b, p.Point), p.Hash) }

func ReadPlace(r *wire.Reader) Place { return Place{ReadPoint(r), ReadHash(r)} }

func AppendGrant(b []byte, g Grant) []byte {
	return quorum.AppendNodes(wire.Uint(wire.Uint(b, g.Epoch), g.Owner), g.Voters)
}

func ReadGrant(r *wire.Reader) Grant {
	return Grant{Epoch: topology.Epoch(r.Uint()), Owner: quorum.ReadNode(r), Voters: quorum.ReadNodes(r)}
}
