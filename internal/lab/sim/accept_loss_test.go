package sim

import (
	"strconv"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// requireOwner requires that the story's shard soon takes bets.
func (s *story) requireOwner() {
	s.Helper()
	what := s.c.await(patience, func() (what string) {
		for _, n := range s.c.where((*machine).up) {
			st := statusOf(n)
			if st.Role == shard.Owning {
				return ""
			}
			what += "\n\t" + n.id.String() + " is " + st.Role.String() + ", with entries up to " + strconv.FormatUint(st.Last, 10) + ": " + st.Waiting
		}
		return what
	})
	if s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	if what != "" {
		s.Fatalf("%v after recover --accept-loss, the shard takes no bets:%s", patience, what)
	}
}

// South is rebuilding an empty disk when North is lost for good. It had been told to wait for an entry at the end
// of the old log. If it still waited for that index after the recovery, it would first fill the whole gap with
// padding, at about 2,000 entries a second. A busy shard makes ten million entries a day.
func TestARecoveryDoesNotWaitForAnEntryThatItGaveUp(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	const entries = 30_000
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 1+1+1")
	for i := 0; statusOf(s.nodes("north-1")[0]).Last < entries && s.c.violation == nil; i++ {
		s.c.client.call(s.nodes("north-1")[0], storyRequest("bet", "b"+strconv.Itoa(i)), nil)
		s.c.runFor(3 * ms)
	}
	s.play("run 1s\nwipe south\nstart south\nrun 1s\ncrash north\nabandon north\nrun 3s")
	s.play("recover without north,south-1 accepting loss")
	s.requireOwner()
}

// south-1 has been drained, and runs on. Then North is lost, with south-2's and south-3's newest entries. The witness
// must go back to what the remaining voters have, and not to south-1's longer log, where it would be stranded again.
func TestARecoveryEndsBesideADrainedNode(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 2+2+1 extra
		drain south-1
		run 3s
		backup south-2,south-3
		add south-1
		run 3s
		bets 20 at north-1
		drain south-1
		run 3s
		crash north
		abandon north,south-1
		restore south-2,south-3
		start south-2,south-3
		run 3s
		# It is a race, which the drained node's report wins about half the time. Here it always does.
		drop Report from south-2,south-3 to witness
		recover without north,south-2,south-3 accepting loss
		run 60ms
		stop holding`)
	s.requireOwner()
}

// That mistake would stop the witness, if its disk is old too and the drained node's log is of a later epoch.
func TestARecoveryTakesNoLaterEpochFromADrainedNode(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`cluster 2+2+1 extra
		drain south-1
		run 3s
		backup south-2,south-3
		bets 20 at north-1
		run 1s
		backup witness
		add south-1
		run 3s
		crash north-1
		start north-1
		run 3s
		drain south-1
		run 3s
		crash north
		abandon north,south-1
		restore south-2,south-3,witness
		start south-2,south-3,witness
		run 3s
		# It is a race, which the drained node's report wins about half the time. Here it always does.
		drop Report from south-2,south-3 to witness
		recover without north,south-2,south-3,witness accepting loss
		run 60ms
		stop holding`)
	s.requireOwner()
}
