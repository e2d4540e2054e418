package h2

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

// purse is a Payer. The connection's lock guards it.
type purse struct{ held, limit int }

func (p *purse) Take(bytes int) bool {
	fits := p.held+bytes <= p.limit
	if fits {
		p.held += bytes
	}
	return fits
}

func (p *purse) Release(bytes int) { p.held -= bytes }

func TestStreamsThatPauseLeaveTheConnectionItsWindowWhileTheirPayerHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payer, resume := &purse{limit: 2*testLimits.Window + testLimits.Window/2}, make(chan struct{})
		c := dialDeaf(t, testLimits, func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Millisecond) // Some of the body comes before it has a payer.
			w.(Stream).ChargeBodyTo(payer)
			<-resume
			io.CopyN(io.Discard, r.Body, 1000)
		})
		go c.listen()
		c.WriteSettings()
		piece, sent := make([]byte, testLimits.Window/8), 0
		fill := func(id uint32) {
			c.begin(id, "/")
			for range 8 {
				c.WriteData(id, false, piece)
				sent += len(piece)
				time.Sleep(time.Millisecond)
			}
			c.want(id, "")
		}
		wantRoom := func(want int) {
			t.Helper()
			synctest.Wait()
			if room := defaultWindow + c.granted - sent; room > want || room < want*7/8 {
				t.Errorf("the client may send %d bytes more, want about %d", room, want)
			}
		}
		fill(1)
		fill(3)
		wantRoom(testLimits.Window)
		fill(5)
		wantRoom(testLimits.Window / 2)

		c.WriteRSTStream(1, http2.ErrCodeCancel)
		close(resume)
		time.Sleep(time.Second)
		wantRoom(testLimits.Window)
		if payer.held != 0 {
			t.Errorf("the payer still holds %d bytes", payer.held)
		}
	})
}

// A proxy whose own client pauses stops reading the socket. So it takes no write, and answers no ping.
func TestAClientThatMayPauseIsDroppedOnlyAfterThatPause(t *testing.T) {
	const longest = 3 * time.Minute
	for pause, want := range map[time.Duration]int{longest - time.Second: 1, longest + time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			c := dialDeaf(t, testLimits, func(w http.ResponseWriter, r *http.Request) {
				w.(Stream).AllowPauses(longest)
				http.NewResponseController(w).SetWriteDeadline(time.Time{})
				<-r.Context().Done()
			})
			c.pipe.Read(make([]byte, 1000)) // The server's settings.
			c.WriteSettings()
			c.pipe.Read(make([]byte, 1000)) // Its acknowledgement of ours.
			c.post(1, "/", "")
			c.WritePing(false, [8]byte{})
			time.Sleep(pause)
			if open := len(c.server.stop()); open != want {
				t.Errorf("after a pause of %v, %d connections are open", pause, open)
			}
		})
	}
}
