package service

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// mixedRequests are two bets of one token, then a bet and a resolve of another, and then a bet of the first again.
func mixedRequests() []schema.Request {
	requests := []schema.Request{bet("a"), bet("bb"), bet("c"), as(schema.Resolve, "d"), bet("e")}
	requests[3].Bet = schema.Bet{}
	for i, bearer := range []uint64{1, 1, 2, 2, 1} {
		requests[i].Bearer = bearer
	}
	return requests
}

// onTheWire encodes a Forward as every protocol has it.
func onTheWire(applied uint64, requests []schema.Request) []byte {
	b := wire.Uint(wire.Uint(nil, applied), len(requests))
	for i := range requests {
		b = schema.AppendRequest(b, &requests[i])
	}
	return b
}

// idsBySlab also checks that each request is in a slab with its label.
func idsBySlab(t *testing.T, m *message.Forward) string {
	t.Helper()
	ids := make([][]string, len(m.Slabs))
	for i, slab := range m.Slabs {
		for ref := range slab.All() {
			var c call.Call
			if ref.Read(&c); LabelOf(&c) != slab.Label {
				t.Errorf("%+v is in a slab of %+v", c.Request, slab.Label)
			}
			ids[i] = append(ids[i], c.Request.RequestID)
		}
	}
	return fmt.Sprint(ids)
}

func TestAForwardIsReadIntoASlabForEachRunOfOneLabel(t *testing.T) {
	for want, requests := range map[string][]schema.Request{"[[a bb] [c] [d] [e]]": mixedRequests(), "[]": nil} {
		sent := onTheWire(9, requests)
		m, r := readBody[*message.Forward](append(slices.Clone(sent), "the next message"...))
		if got := idsBySlab(t, m); r.Err() != nil || got != want || m.Len() != len(requests) || m.Applied != 9 {
			t.Errorf("got %s after entry %d, and error %v; want %s", got, m.Applied, r.Err(), want)
		}
		if again := bytesOf(m); !slices.Equal(again, sent) || r.Len() != len("the next message") {
			t.Errorf("it read %q as %q, and left %d bytes", sent, again, r.Len())
		}
	}
}

// Slabs are trusted from then on.
func TestAForwardWithOneBadRequestIsRefused(t *testing.T) {
	whole := onTheWire(9, mixedRequests())
	bad := [][]byte{onTheWire(9, slices.Repeat([]schema.Request{bet("a")}, message.MaxForward+1))}
	for end := range len(whole) {
		bad = append(bad, whole[:end])
	}
	for i := range mixedRequests() {
		requests := mixedRequests()
		requests[i].Account = "not valid"
		bad = append(bad, onTheWire(9, requests))
	}
	for _, b := range bad {
		if _, r := readBody[*message.Forward](b); r.Err() == nil {
			t.Errorf("it took %.200q", b)
		}
	}
}

func TestAForwardDropsJustTheUnwantedRequests(t *testing.T) {
	for _, c := range []struct {
		unwanted []string
		want     string
	}{
		{nil, "[[a bb e] [c] [d]]"},
		{[]string{"a", "c"}, "[[bb e] [d]]"},
		{[]string{"a", "bb", "c", "d", "e"}, "[]"},
	} {
		m := forwardOf(9, mixedRequests()...)
		m.Drop(func(req *schema.Request) bool { return slices.Contains(c.unwanted, req.RequestID) })
		arrived, r := readBody[*message.Forward](bytesOf(m))
		if got := idsBySlab(t, m); got != c.want || r.Close() != nil || idsBySlab(t, arrived) != c.want || arrived.Applied != 9 {
			t.Errorf("without %v it has %s, and arrives as %s with error %v", c.unwanted, got, idsBySlab(t, arrived), r.Err())
		}
	}
}

// headerBytes are the shard, the epoch and the kind of a message, while those are small.
const headerBytes = 3

func bytesOf(body message.Body) []byte {
	return message.AppendMessage(nil, &message.Message{Body: body})[headerBytes:]
}

// readBody is the reverse of bytesOf. It also returns the reader, with what is left.
func readBody[B interface {
	*T
	message.Body
}, T any](b []byte) (B, *wire.Reader) {
	header := message.AppendMessage(nil, &message.Message{Body: B(new(T))})[:headerBytes]
	r := wire.NewReader(append(header, b...))
	return message.ReadMessage(&r, ClassOf).Body.(B), &r
}
