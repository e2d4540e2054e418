package sdk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

func TestShortReadsOfTheFeedWaitForADeadNodeOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeCluster(t)
		c := f.connect(client.Options{Region: "north"})
		f.logs.Store(new(feed.Source(racingLogs{time.Now(), oneRecord(t)})))
		f.each("north", (*fakeNode).pause)
		waits := 0
		for range 3 {
			for _, err := range c.ReadFeed(t.Context(), client.Feed{Interrupted: func(error) { waits++ }}) {
				must(t, err)
				break
			}
		}
		if waits != 1 {
			t.Errorf("three reads waited %d times", waits)
		}
	})
}
