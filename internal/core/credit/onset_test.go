package credit

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// smallNode is what each of eight nodes answers, if all their writes are for one hot market.
const smallNode = 20_000

func TestNoWriteThatIsTakenAtTheStartOfASurgeIsLate(t *testing.T) {
	if knownissue.StillFails(t, "a-surge-begins-with-a-long-queue", "a write waited") {
		return
	}
	m := newModel(smallNode, 45*ms)
	if surge := m.run(2*time.Second, &sender{rate: 10 * smallNode, keepsToGrant: true}); surge.longest > inTime {
		t.Errorf("a write waited %v", surge.longest)
	}
}

func TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode(t *testing.T) {
	if knownissue.StillFails(t, "a-surge-begins-with-a-long-queue", "were in time") {
		return
	}
	m := newModel(smallNode, 45*ms)
	m.run(2*time.Second, &sender{rate: smallNode / 4})
	usual := &sender{rate: smallNode / 4, keepsToGrant: true}
	m.run(6*time.Second, &sender{rate: 3 * smallNode, token: 1}, usual)
	m.run(time.Second, new(sender))
	if usual.timely < usual.offered*99/100 {
		t.Errorf("%d of %d were in time", usual.timely, usual.offered)
	}
}
