package h2

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// beside plays a fault on stream 3, between a call that waits and one that follows. Neither may notice.
func beside(t *testing.T, name, want string, fault func(*client)) {
	t.Run(name, func(t *testing.T) {
		play(t, func(c *client) {
			c.post(1, "/call", "hold")
			fault(c)
			// All that may have been on its way.
			c.WriteData(3, false, []byte("body"))
			c.WriteWindowUpdate(3, 0)
			c.WritePriority(3, http2.PriorityParam{StreamDep: 3})
			c.split(3, true, "x", "\x7f", "after", "this")
			c.WriteRSTStream(3, http2.ErrCodeCancel)
			c.want(3, want)

			c.begin(5, "/", "after", "this") // By now an index, which only a server that decoded every block knows.
			c.WriteData(5, true, nil)
			if c.story(5); !strings.Contains(string(c.data[5]), "After:[this]") {
				t.Errorf("the next request was seen as %q", c.data[5])
			}
			c.answerHeld()
			c.want(1, answerTo("hold"))
			c.want(0, "ack")
		})
	})
}

// split sends a block whose last byte is in a CONTINUATION.
func (c *client) split(id uint32, end bool, pairs ...string) {
	block := c.encode(pairs...)
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:len(block)-1], EndStream: end})
	c.WriteContinuation(id, true, block[len(block)-1:])
}

const refusedAsMalformed = ":status=400 PROTOCOL_ERROR"

func TestAMalformedHeadEndsOnlyItsStream(t *testing.T) {
	for name, pairs := range map[string][]string{
		"a control character":     {"user-agent", "app\x7f1.0"},
		"a capital":               {"X", "y"},
		"a second path":           {":path", "/"},
		"a status":                {":status", "200"},
		"a late pseudo-header":    {"x", "y", ":authority", "n"},
		"a header of HTTP/1.1":    {"connection", "close"},
		"a length that is a word": {"content-length", "four"},
		"two lengths":             {"content-length", "4", "content-length", "5"},
		"two hosts":               {"host", "a", "host", "b"},
	} {
		beside(t, name, refusedAsMalformed, func(c *client) { c.begin(3, "/call", pairs...) })
		beside(t, name+", continued", refusedAsMalformed, func(c *client) {
			c.split(3, false, append(append([]string{":method", "POST", ":scheme", "http", ":path", "/call"}, pairs...), "last", "field")...)
		})
	}
}

func TestAnyOtherFaultOfAStreamEndsOnlyThat(t *testing.T) {
	beside(t, "an early answer", ":status=403 end NO_ERROR", func(c *client) { c.begin(3, "/early") })
	beside(t, "too many fields", ":status=431 end NO_ERROR", func(c *client) {
		c.split(3, false, ":method", "POST", ":scheme", "http", ":path", "/", "x", strings.Repeat("y", 2*testLimits.HeaderBytes), "last", "field")
	})
	for name, body := range map[string]string{"a short body": "bo", "a long body": "bodies"} {
		beside(t, name, refusedAsMalformed, func(c *client) {
			c.begin(3, "/call", "content-length", "4")
			c.WriteData(3, true, []byte(body))
		})
	}
	beside(t, "malformed trailers", refusedAsMalformed, func(c *client) {
		c.begin(3, "/call")
		c.split(3, true, ":path", "/")
	})
	beside(t, "a short priority", "FRAME_SIZE_ERROR", func(c *client) {
		c.begin(3, "/call")
		c.WriteRawFrame(http2.FramePriority, 0, 3, []byte{0})
	})
}

func TestAClientThatSendsOnAStreamWhichItEndedIsToldOnce(t *testing.T) {
	play(t, func(c *client) {
		c.begin(1, "/")
		c.WriteRSTStream(1, http2.ErrCodeCancel)
		c.WriteData(1, false, nil)
		c.WriteData(1, true, nil)
		c.want(1, "STREAM_CLOSED")
		c.want(0, "ack")
	})
}

func TestTheLastOfARepeatedSettingHolds(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "x")
		c.want(1, plainText+", 1 bytes")
	}, window(100), window(1))
}

func TestAnEarlyAnswerEndsOnlyOnceTheRestOfItsRequestIsJudged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := testLimits
		limits.EarlyEndWait = time.Second
		c := dialDeaf(t, limits, describe)
		go c.listen()
		c.WriteSettings()

		c.post(1, "/early", "body")
		c.want(1, ":status=403 end")
		c.WriteRawFrame(http2.FramePriority, 0, 1, []byte("four"))
		c.want(1, ":status=403 end FRAME_SIZE_ERROR")

		c.begin(3, "/early", "content-length", "1")
		c.WriteData(3, true, []byte("body"))
		c.want(3, ":status=400 PROTOCOL_ERROR")

		c.begin(5, "/early")
		c.begin(7, "/early")
		c.want(7, ":status=403 end NO_ERROR")
		time.Sleep(limits.EarlyEndWait)
		c.want(5, ":status=403 end NO_ERROR")
	})
}
