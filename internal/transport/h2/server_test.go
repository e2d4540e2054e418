package h2

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

const plainText = ":status=200 content-type=text/plain"

func answerTo(body string) string {
	return fmt.Sprintf("%s end, %d bytes", plainText, len(callAnswer([]byte(body))))
}

// play runs a story on a connection whose settings have been sent.
func play(t *testing.T, story func(*client), settings ...http2.Setting) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t)
		c.WriteSettings(settings...)
		story(c)
	})
}

func window(bytes uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: bytes}
}

func (c *client) answerHeld() {
	for _, reply := range c.session.held {
		reply.Ready()
	}
	c.session.held = nil
}

func TestACallWhoseBodyIsSlowGoesToTheHandlerWithWhatIsLeftOfItsTime(t *testing.T) {
	play(t, func(c *client) {
		for _, id := range []uint32{1, 3} {
			c.begin(id, "/call")
			c.WriteData(id, false, []byte("hold"))
		}
		time.Sleep(testLimits.ReadTimeout - time.Millisecond)
		c.WriteData(1, true, []byte(" on"))
		c.want(1, answerTo("hold on"))
		c.want(3, "")
		time.Sleep(time.Millisecond)
		if story := c.story(3); !strings.Contains(story, "end NO_ERROR") {
			t.Errorf("the unfinished request got %q", story)
		}
	})
}

func TestAnAnswerWaitsForWindowAndIsResetIfNoneComes(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "first")
		c.post(3, "/call", "other")
		c.post(5, "/large", "")
		c.WriteWindowUpdate(1, 1000)
		c.want(1, answerTo("first"))
		if string(c.data[1]) != string(callAnswer([]byte("first"))) {
			t.Errorf("the answer that waited became %q", c.data[1])
		}
		time.Sleep(testLimits.SendTimeout)
		c.want(3, plainText+" INTERNAL_ERROR, 10 bytes")
		c.want(5, plainText+", 10 bytes")
		time.Sleep(testLimits.WriteTimeout - testLimits.SendTimeout)
		c.want(5, plainText+" INTERNAL_ERROR, 10 bytes")
	}, window(10))
}

func TestTrailersThatCrossAnEarlyAnswerSpareTheConnection(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "hold")
		c.begin(3, "/early")
		c.want(3, ":status=403 end NO_ERROR")
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: c.encode("x", "y"), EndStream: true, EndHeaders: true})
		c.want(0, "ack")
		c.answerHeld()
		c.want(1, answerTo("hold"))
	})
}

func TestASettingThatOverflowsAWindowEndsTheConnection(t *testing.T) {
	play(t, func(c *client) {
		c.begin(1, "/")
		c.WriteWindowUpdate(1, 1)
		c.WriteSettings(window(maxWindow))
		c.want(0, "ack GOAWAY FLOW_CONTROL_ERROR")
	})
}

func TestStreamsTakeTurnsAtTheConnectionsWindow(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/large", "")
		c.post(3, "/large", "")
		c.post(5, "/call", "x")
		c.want(1, plainText+", 65535 bytes")
		c.want(5, plainText)
		c.WriteRSTStream(3, http2.ErrCodeCancel)
		c.WriteWindowUpdate(0, 1000)
		c.WriteWindowUpdate(0, 1000)
		c.want(5, answerTo("x"))
		c.want(1, plainText+", 67435 bytes")
		c.WriteWindowUpdate(0, 1<<20)
		c.want(1, plainText+" end, 100000 bytes")
	}, window(1<<20))
}

func TestAClientMaySendNoMoreThanItsWindowAndGetsItAllBack(t *testing.T) {
	play(t, func(c *client) {
		piece, sent := make([]byte, testLimits.Window/8), 0
		for i, path := range []string{"/deaf", "/", "/call", "/early"} {
			id := uint32(1 + 2*i)
			c.begin(id, path)
			for range 8 {
				c.WriteData(id, false, piece)
				sent += len(piece)
			}
			if path == "/deaf" {
				c.want(id, "")
				c.WriteData(id, false, piece[:1])
				c.want(id, "FLOW_CONTROL_ERROR")
			}
		}
		for id := uint32(9); id < 400; id += 2 {
			c.post(id, "/call", "hold"+string(piece[:MaxCallBytes-4]))
			c.WriteRSTStream(id, http2.ErrCodeCancel)
			sent += MaxCallBytes
		}
		if room := defaultWindow + c.granted - sent; room > testLimits.Window || room < testLimits.Window*7/8 {
			t.Errorf("the client may send %d bytes more", room)
		}
	})
}

func TestFloodsThatNeedAnswersStopOnceTheirClientDoesNotRead(t *testing.T) {
	const frames = 100_000
	for name, write := range map[string]func(f *http2.Framer, id uint32){
		"pings":    func(f *http2.Framer, _ uint32) { f.WritePing(false, [8]byte{}) },
		"settings": func(f *http2.Framer, _ uint32) { f.WriteSettings() },
		"malformed requests": func(f *http2.Framer, id uint32) {
			f.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var flood strings.Builder
			framer := http2.NewFramer(&flood, nil)
			for i := range uint32(frames) {
				write(framer, 1+2*i)
			}
			c := dialDeaf(t, testLimits, describe)
			c.WriteSettings()
			io.WriteString(c, flood.String())
			time.Sleep(testLimits.SendTimeout)
			synctest.Wait()
			if c.written < maxBacklog/2 || c.written > 2*maxBacklog || len(c.server.conns) > 0 || c.session.turns < 200 {
				t.Errorf("%s: %d bytes were read in %d turns, and %d connections are left", name, c.written, c.session.turns, len(c.server.conns))
			}
		})
	}
}

func TestRapidResetsStartOnlySoManyHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		c := dialDeaf(t, testLimits, func(http.ResponseWriter, *http.Request) {
			running.Add(1)
			time.Sleep(time.Second)
		})
		go c.listen()
		c.WriteSettings()
		for id := uint32(1); id < 100; id += 2 {
			c.begin(id, "/")
			c.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		c.want(99, "REFUSED_STREAM")
		if n := running.Load(); n != int64(2*testLimits.Streams) {
			t.Errorf("%d handlers were started", n)
		}
		time.Sleep(2 * time.Second)
		c.post(101, "/", "")
		time.Sleep(time.Second)
		c.want(101, ":status=200 end")
	})
}

func TestCallsThatAreResetDoNotWaitBehindAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialDeaf(t, testLimits, describe)
		c.WriteSettings()
		for id := uint32(1); id < 100; id += 2 {
			c.post(id, "/call", []string{"hold", "x"}[id/2%2])
			c.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		c.answerHeld()
		if n := c.server.stop()[0].ready.Len(); n > 0 || c.session.open > 0 {
			t.Errorf("%d wait, and %d have not ended", n, c.session.open)
		}
	})
}

func TestABlockOfHeadersIsBoundedInBytesAndInTime(t *testing.T) {
	play(t, func(c *client) {
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		const emptyContinuation = "\x00\x00\x00\x09\x00\x00\x00\x00\x01"
		io.WriteString(c, strings.Repeat(emptyContinuation, 3000))
		c.want(0, "ack GOAWAY ENHANCE_YOUR_CALM")
		if c.session.turns < 200 {
			t.Errorf("the flood took %d turns", c.session.turns)
		}
	})
	play(t, func(c *client) {
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		for range 4 {
			c.want(0, "ack")
			c.WriteContinuation(1, false, nil)
			time.Sleep(testLimits.HeaderTimeout / 4)
		}
		c.want(0, "ack, closed")
	})
}

func TestASilentClientIsPingedAndThenDropped(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "hold")
		time.Sleep(testLimits.PingAfter)
		c.want(0, "ack ping")
		c.WritePing(true, [8]byte{})
		time.Sleep(testLimits.PingAfter*3/2 - time.Millisecond)
		c.want(0, "ack ping ping")
		time.Sleep(time.Millisecond)
		c.want(0, "ack ping ping, closed")
		c.answerHeld()
	})
}

func TestAServerThatWasFrozenPingsBeforeItDrops(t *testing.T) {
	play(t, func(c *client) {
		conn := c.server.stop()[0]
		conn.reviewer.Reset(2 * testLimits.PingAfter)
		time.Sleep(2 * testLimits.PingAfter)
		c.want(0, "ack ping")
	})
}

func TestOnlyRequestsKeepAConnectionOpen(t *testing.T) {
	play(t, func(c *client) {
		keepAlive := func(length time.Duration) {
			for range length / time.Second {
				c.WritePing(true, [8]byte{})
				time.Sleep(time.Second)
			}
		}
		c.post(1, "/call", "hold")
		keepAlive(2*testLimits.IdleTimeout + time.Minute)
		c.answerHeld()
		keepAlive(testLimits.IdleTimeout - time.Second)
		c.want(0, "ack")
		keepAlive(time.Second + lingerFor)
		c.want(0, "ack GOAWAY NO_ERROR 1, closed")
	})
}

func TestAPingsAnswerWaitsBrieflyForACalls(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "hold")
		c.WritePing(false, [8]byte{})
		c.want(0, "ack")
		time.Sleep(pongWithin)
		c.want(0, "ack pong")
		c.WritePing(false, [8]byte{})
		c.answerHeld()
		c.want(0, "ack pong pong")
		c.WritePing(false, [8]byte{})
		c.want(0, "ack pong pong pong")
	})
}

func TestShutdownAnswersWhatWasTakenAndTakesNoMore(t *testing.T) {
	play(t, func(c *client) {
		c.post(1, "/call", "hold")
		stopped := make(chan error, 1)
		go func() { stopped <- c.server.Shutdown(c.t.Context()) }()
		time.Sleep(5 * lingerFor)
		c.post(3, "/call", "late")
		c.want(0, "ack GOAWAY NO_ERROR 1")
		if len(stopped) > 0 {
			t.Error("Shutdown did not wait")
		}
		c.answerHeld()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
		c.want(1, answerTo("hold"))
		c.want(3, "")
	})
}

func TestTheLastAnswersReachAClientThatIsSlowToRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialDeaf(t, testLimits, describe)
		c.WriteSettings()
		c.post(1, "/call", "x")
		go c.server.Shutdown(t.Context())
		time.Sleep(testLimits.SendTimeout - time.Second)
		go c.listen()
		c.want(1, answerTo("x"))
	})
}

func TestAPanicCostsAHandlersStreamOrACallsConnection(t *testing.T) {
	play(t, func(c *client) {
		c.begin(1, "/panic")
		c.want(1, "INTERNAL_ERROR")
		c.post(3, "/call", "panic")
		c.want(0, "ack, closed")
	})
}
