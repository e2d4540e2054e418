package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWidenedConnectionHasRoomForABurstAndStillWakesForOneByte(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	option := func(name int) (value int) {
		control(c, func(fd int) { value, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, name) })
		if err != nil {
			t.Fatal(err)
		}
		return value
	}

	before := option(unix.SO_RCVBUF)
	WidenWindow(c)
	if after := option(unix.SO_RCVBUF); after <= before && after < wideWindow {
		t.Errorf("its buffer went from %d to %d bytes", before, after)
	}
	if mark := option(unix.SO_RCVLOWAT); mark != 1 {
		t.Errorf("it waits for %d bytes", mark)
	}
}
