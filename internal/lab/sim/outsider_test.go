package sim

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/server/config"
)

// An election by everyone lets its grant vouch for an old disk at once, because whoever that disk may have voted
// for has voted in this election too. That is not so for a voter that has just been swapped out, and has not been
// told. Its campaign stays open, with the forgotten vote in it, and one late request for votes gives it a majority.
//
// Only the witness's disk is ever bad. The rest is a power cut in North, a pause, and lost or late messages.
func TestAForgottenVoteDoesNotElectAFormerVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for layout, staying := range map[string]string{"1+1+1": "south-2", "2+2+1": "south-2,south-3", "2+2+3": "south-2,south-3"} {
		t.Run(layout, func(t *testing.T) {
			s := &story{T: t, lease: config.DefaultLease}
			s.play(strings.NewReplacer("LAYOUT", layout, "STAYING", staying).Replace(`
				cluster LAYOUT

				# south-1 is swapped out. North loses power just after north-1 has committed the swap's last step.
				swap south-1 &
				until north-1 members changed
				until north-1 members changed
				until north-1 members changed
				drop everything from north to south,witness
				run 20ms
				crash north
				backup witness

				# south-1 stands twice. Its first requests are lost. The second gets the witness's vote, and is late for the others.
				drop Report from witness to STAYING
				drop VoteRequest from south-1 to all
				expect south-1 stood within 3s
				run 50ms
				stop holding
				drop Report from witness to STAYING
				hold VoteRequest from south-1 to STAYING
				expect witness-1 voted within 3s
				run 30ms
				pause south-1
				run 50ms

				# The witness comes back on its backup, and North returns. All the present voters elect north-1.
				restore witness
				start witness,north
				drop Append from north to STAYING
				drop Renewal from north to STAYING
				drop VoteRequest from STAYING to all
				expect north-1 serving within 3s
				bet b1 at north-1 &
				run 1s

				# The late request arrives, and south-1 wakes.
				deliver
				run 5ms
				heal south-1
				run 3s
				rest`))
		})
	}
}

// The same with a newcomer, which alone knows that it has become a voter. The election by everyone does ask it
// first (mayHaveMoved), but a late copy of an earlier report satisfies that. Only north-1's disk is ever bad.
func TestAForgottenVoteDoesNotElectANewcomer(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`
		cluster 1+1+1
		swap south-1 &
		until south-2 vouched for
		hold Report from south-2 to north-1
		run 60ms`)
	lateReport := s.held[0]
	s.play("deliver")

	// north-1's backup has the entry that makes south-2 a voter, but not the news that it is committed.
	for before := statusOf(s.nodes("north-1")[0]).Last; statusOf(s.nodes("north-1")[0]).Last == before; {
		s.c.step()
	}
	s.play(`
		run 10ms
		backup north-1
		crash witness
		drop Renewal from north-1 to south-1
		drop Append from north-1 to south-1
		drop Report from north-1,south-2 to south-1
		drop Report from south-1 to north-1
		drop VoteRequest from south-2 to all
		expect south-2 stood within 3s
		run 50ms
		stop holding
		drop Report from north-1,south-2 to south-1
		drop Report from south-1 to north-1
		hold VoteRequest from south-2 to south-1
		expect north-1 voted within 3s
		run 30ms
		pause south-2
		run 50ms
		restore north-1
		start north-1,witness
		run 150ms`)
	lateRequests := s.held
	s.held = nil
	s.c.network.carry(lateReport)
	s.play(`
		stop holding
		drop Append from north-1 to south-1
		drop Renewal from north-1 to south-1
		drop VoteRequest from south-1 to all
		expect north-1 serving within 3s
		run 50ms
		bet b1 at north-1 &
		run 1s`)
	s.held = lateRequests
	s.play(`
		deliver
		run 5ms
		heal south-2
		run 3s
		rest`)
}

// The replica that forgot a vote wins an election by everyone itself, and rejoins at once. Even if that epoch
// commits nothing, it is no longer a suspect in the next, and its acknowledgements count while the forgotten vote
// can still give the leaver a majority. Only north-1's disk is ever bad.
func TestAVoteThatTheWinnerItselfForgotElectsNobody(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play(`
		cluster 1+1+1

		# south-1 is swapped out, and never hears that the last step has committed.
		swap south-1 &
		until north-1 members changed
		until north-1 members changed
		until north-1 members changed
		drop everything from north to south,witness
		run 20ms
		cut north from south,witness
		backup north-1

		# It stands three times. The last bid gets north-1's vote, and is late for south-2. Then it pauses.
		drop Report from witness to south-2
		drop VoteRequest from south-1 to all
		expect south-1 stood within 5s
		expect south-1 stood within 5s
		run 50ms
		stop holding
		drop Report from witness to south-2
		drop Report from north to all
		drop Report from all to north
		drop Renewal from north to all
		drop Append from north to all
		drop VoteRequest from south-1 to witness
		hold VoteRequest from south-1 to south-2
		mend north
		expect north-1 voted within 5s
		run 30ms
		pause south-1
		run 50ms

		# north-1 forgets that vote. All the present voters elect it, twice if need be. south-2 gets no entries.
		restore north-1
		stop holding
		drop Report from witness to south-2
		drop Report from south-2 to witness
		drop Append from north,witness to south-2
		start north-1
		expect north-1 serving within 5s
		expect north-1 serving within 5s
		bet b1 at north-1 &
		run 1s
		elections

		# The late bid arrives, and south-1 wakes.
		drop Renewal from north to south-2
		run 2s
		deliver
		run 5ms
		heal south-1
		run 3s
		rest`)
}
