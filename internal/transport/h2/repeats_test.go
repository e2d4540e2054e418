package h2

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The table of headers keeps changing under the same few requests, so the same bytes come to mean other fields.
func TestARememberedHeadIsTheOneThatWasSent(t *testing.T) {
	var block, frames bytes.Buffer
	encoder, random := hpack.NewEncoder(&block), rand.New(rand.NewPCG(1, 2))
	c := &conn{limits: &testLimits, framer: http2.NewFramer(&frames, &frames)}
	c.decoder = hpack.NewDecoder(defaultTableBytes, c.block.add)
	remembered, age := 0, 0
	for range 20_000 {
		if random.IntN(40) == 0 {
			age++
		}
		fields := []Field{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: fmt.Sprint("/", random.IntN(3))},
			{Name: "authorization", Value: fmt.Sprint(age+random.IntN(2), strings.Repeat("x", age%100))},
		}
		for _, field := range fields {
			c.sent(encoder.WriteField(field))
		}
		bodiless := random.IntN(10) == 0
		c.sent(c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Next(block.Len()), EndHeaders: true, EndStream: bodiless}))
		first, err := c.framer.ReadFrame()
		if err == nil {
			_, err = c.readBlock(first.(*http2.HeadersFrame))
		}
		var head Head
		if err != nil || !c.parseHead(&c.block, &head) {
			t.Fatalf("%v was refused: %v", fields, err)
		}
		if head.Path != fields[2].Value || !slices.Equal(head.Fields, fields[3:]) || bodiless != (head.length == 0) {
			t.Fatalf("sent %v, and got %+v", fields, head)
		}
		switch sent := fmt.Sprint(fields); {
		case head.Note == nil:
		case *head.Note == nil:
			*head.Note = sent
		case *head.Note == sent:
			remembered++
		default:
			t.Fatalf("%v has the note of %v", fields, *head.Note)
		}
	}
	if remembered < 5000 {
		t.Errorf("only %d heads were remembered", remembered)
	}
}
