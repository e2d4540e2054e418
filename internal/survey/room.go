package survey

import "time"

// fullSoon is how near a disk's end must be for a cluster that is otherwise well to speak of it. A forecast
// makes no trouble by itself, since any burst of writes shortens it for a while.
const fullSoon = 24 * time.Hour

func (n *Node) fillsSoon() bool {
	return n.FullInSeconds > 0 && n.FullInSeconds < int64(fullSoon/time.Second)
}

func (n *Node) nearlyFull() bool {
	disk := n.status.GetDisk()
	return !n.DiskFull && disk.GetFreeBytes() < 2*disk.GetReserveBytes()
}

func (e examination) disksNearlyFull() []Trouble {
	short := e.where((*Node).nearlyFull)
	if len(short) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Warning,
		Happened: Answer{short.saying("is nearly out of disk", "are nearly out of disk"), "Less than twice the reserve is free. At the reserve, a node takes no more bets."},
		Do:       Answer{"Make room on " + short.String(), "That needs no restart."},
		Alert:    "HomewardDiskFillingUp",
	}}
}
