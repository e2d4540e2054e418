package server

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

// yielder waits for the runtime to look at the sockets. A busy one puts that off for as long
// as it has other work, up to 10 ms, while its own timers fire on time. So this waits for an
// alarm, which comes the way that a socket's bytes do.
type yielder struct {
	mu    sync.Mutex
	alarm *pause.Alarm
}

func (y *yielder) yield() {
	const moment = 50 * time.Microsecond
	y.mu.Lock()
	defer y.mu.Unlock()
	y.alarm.SleepUntil(time.Now().Add(moment))
}
