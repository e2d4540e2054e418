package sim

import "github.com/kestrel-odds/homeward/internal/core/node"

// sift returns a packet with only those of its items that pass, or nil if none does.
func (p *packet) sift(passes func(item *packet) bool) *packet {
	passed := *p
	passed.payload = nil
	for _, payload := range node.SplitPacket(p.payload) {
		item := *p
		item.payload = payload
		if passes(&item) {
			passed.payload = node.JoinPackets(passed.payload, payload)
		}
	}
	if passed.payload == nil {
		return nil
	}
	return &passed
}

// open decodes a packet of one item, and says where that is bound, whichever path it takes.
func (p *packet) open() (f *node.Frame, to *machine, err error) {
	decoded, err := node.DecodePacket(p.sender, p.to.id, p.payload)
	switch {
	case err == nil && len(decoded.Frames) > 0:
		return decoded.Frames[0], p.to, nil
	case err == nil && len(decoded.Transit) > 0:
		t := decoded.Transit[0]
		f, err = node.DecodeFrame(p.sender, t.To, t.Payload)
		return f, p.to.node(t.To), err
	}
	return new(node.Frame), p.to, err
}
