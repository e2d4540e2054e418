package background

import "time"

// Spare returns the Runner for those of r's tasks that no bet waits for, such as packing, merging, verifying and copying history.
// It may start them late, while bets need the machine. A Runner that makes no such difference is its own.
func Spare(r Runner) Runner {
	if r, ok := r.(interface{ Spare() Runner }); ok {
		return r.Spare()
	}
	return r
}

// Spare is for the function of that name.
func (g Gate) Spare() Runner { return Gate{Spare(g.Runner), g.Shut} }

// Spare is for the function of that name.
func (g *Group) Spare() Runner { return spareOf{g} }

type spareOf struct{ group *Group }

func (s spareOf) Run(delay time.Duration, task func()) { s.group.runOn(s.group.spare, delay, task) }
