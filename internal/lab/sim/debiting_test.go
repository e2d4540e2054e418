package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// The log of a slow bet names the shard that it waited for by this.
func TestAnAnswerSaysHowLongItsBetWaitedForItsAccount(t *testing.T) {
	t.Parallel()
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 1+1+1 funded\ndeposit d of 1000 at south-1\nrun 1s")
	debiting := func(id, account string) time.Duration {
		bet := storyRequest("bet", id)
		bet.Account = account
		var answer *call.Answer
		s.c.client.call(s.nodes("north-1")[0], bet, func(a *call.Answer) { answer = a })
		s.wait(func() bool { return answer != nil })
		return answer.Debiting
	}
	if got := debiting("plain", "ana"); got != 0 {
		t.Errorf("a plain bet waited %v for its account", got)
	}
	if got := debiting("funded", storyAccount); got < 35*ms || got >= 70*ms {
		t.Errorf("a debit takes one round trip, and this one took %v", got)
	}
	s.play("drop south:Forward from north-1 to south-1")
	if got := debiting("lost", storyAccount); got < time.Second {
		t.Errorf("a bet whose debit was lost waited %v for its account", got)
	}
}
