package survey

import (
	"fmt"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// The causes for which a node steps aside.
const (
	slowDisk  = "disk"
	slowCPU   = "cpu"
	slowLinks = "links"
)

var causes = map[pb.Slowness]string{
	pb.Slowness_SLOWNESS_DISK:  slowDisk,
	pb.Slowness_SLOWNESS_CPU:   slowCPU,
	pb.Slowness_SLOWNESS_LINKS: slowLinks,
}

// A sync, or a wait for a turn, is worth mentioning from notableMillis, and bettors feel it from painfulMillis.
const (
	notableMillis = 20
	painfulMillis = 100
)

// noteSpeed takes another node's word if this one did not answer, which a slow one may well not.
func (n *Node) noteSpeed(others []Node) {
	speed := n.status.GetSpeed()
	for _, other := range others {
		if speed == nil && other.hears(n.Name) {
			speed = other.peer(n.Name).GetSpeed()
		}
	}
	n.Slow = causes[speed.GetSlow()]
	n.SyncMillis = speed.GetSyncTime().AsDuration().Milliseconds()
	n.LateMillis = speed.GetTurnLateness().AsDuration().Milliseconds()
}

// AsideForLinks reports whether every node of a site has stepped aside because its links are slow.
func (s *Survey) AsideForLinks(site string) bool {
	there := s.where(func(n *Node) bool { return n.Site == site })
	return len(there) > 0 && len(there.where(func(n *Node) bool { return n.Slow != slowLinks })) == 0
}

// slowness gives a figure only while that shows the trouble. A node stays aside for a while after it looks well.
func (n *Node) slowness() string {
	switch {
	case n.Slow == slowDisk && n.status.GetDisk().GetDamagedRuns() > 0:
		return "a file of its index is damaged"
	case n.Slow == slowDisk && n.SyncMillis >= notableMillis:
		return fmt.Sprintf("its disk takes %d ms a sync", n.SyncMillis)
	case n.Slow == slowDisk:
		return "its disk has lately been slow"
	case n.Slow == slowCPU && n.LateMillis >= notableMillis:
		return fmt.Sprintf("it runs %d ms late", n.LateMillis)
	case n.Slow == slowCPU:
		return "it has lately been starved"
	}
	return "its paths to the other sites have lately been slow"
}

var slowWords = map[string]struct{ one, many, cure string }{
	slowDisk:  {"has a slow disk", "have slow disks", "Look at the disk of "},
	slowCPU:   {"is short of CPU", "are short of CPU", "Look for what takes the CPU of "},
	slowLinks: {"has slow links", "have slow links", "Look at the network of "},
}

func (e examination) nodesSlow(cause string) []Trouble {
	slow := e.where(func(n *Node) bool { return n.Slow == cause })
	if len(slow) == 0 {
		return nil
	}
	w := slowWords[cause]
	return []Trouble{{
		Level: Warning,
		Happened: Answer{
			slow.saying(w.one, w.many),
			fmt.Sprintf("%s has stepped aside: %s. It gives up its shards and its clients, and still votes.", slow[0].Name, slow[0].slowness()),
		},
		Do:    Answer{w.cure + slow.String(), "No restart is needed: a node comes back by itself once it has stayed well."},
		Alert: "HomewardNodeSidelined",
	}}
}

// slowAlike is for nodes that are slow and have not stepped aside, since no other is much better.
func (e examination) slowAlike() (found []Trouble) {
	note := func(cause, alert string, millis func(*Node) int64) {
		slow := e.where(func(n *Node) bool { return n.Slow == "" && millis(n) >= painfulMillis })
		if len(slow) == 0 {
			return
		}
		w := slowWords[cause]
		found = append(found, Trouble{
			Level:    Warning,
			Happened: Answer{slow.saying(w.one, w.many), fmt.Sprintf("Bets may wait %d ms for %s. It steps aside only if this lasts, and another node is much faster.", millis(slow[0]), slow[0].Name)},
			Do:       Answer{w.cure + slow.String(), "If several nodes are slow, look for what they share."},
			Alert:    alert,
		})
	}
	note(slowDisk, "HomewardDiskSlow", func(n *Node) int64 { return n.SyncMillis })
	note(slowCPU, "HomewardNodeStarved", func(n *Node) int64 { return 2 * n.LateMillis }) // A bet takes two turns.
	return found
}
