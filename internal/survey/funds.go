package survey

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// reconciling needs no help of its own, unless it is in vain. If a stopped shard holds it up, that is a graver trouble.
func (e examination) reconciling() []Trouble {
	shards := e.countShards(func(shard Shard) bool { return shard.Reconciling })
	if shards == 0 {
		return nil
	}
	if inVain := e.reconcilingInVain(); inVain > 0 {
		return []Trouble{{
			Level: Alarm,
			Happened: Answer{"Funds cannot be reconciled", fmt.Sprintf(
				"The books of %s still differ from the others', although all that can be read has been compared.", words.Count(inVain, "shard"))},
			Do:        Answer{"Find the requests that differ", "Mend any damaged entry or store first. homeward books check --keys names the requests."},
			Alert:     "HomewardReconcilingInVain",
			ofTrading: true,
		}}
	}
	return []Trouble{{
		Level: Mending,
		Happened: Answer{"Funds are being reconciled", fmt.Sprintf(
			"Until their books agree with all the others', %s will leave funded accounts' bets, releases, payouts and withdrawals undecided.", words.Count(shards, "shard"))},
		Do:    Answer{"Wait", "It ends by itself once every shard has an owner. Then run homeward books resend."},
		Alert: "HomewardReconciling",
	}}
}

func (s *Survey) reconcilingInVain() int {
	return s.countShards(func(shard Shard) bool { return shard.ReconcilingInVain })
}

func (e examination) fundsOnHold() []Trouble {
	if e.countShards(func(shard Shard) bool { return shard.FundsOnHold }) == 0 {
		return nil
	}
	return []Trouble{{
		Level:     Alarm,
		Happened:  Answer{"Funds are on hold", "A salvage or a restore may have lost withdrawals and self-exclusions, so funded bets are rejected, and deposits and withdrawals undecided."},
		Do:        Answer{"Send again what was lost", "Run homeward books resend with --loss " + e.Generation.ID() + ", which ends the loss's halt too."},
		Alert:     "HomewardFundsOnHold",
		ofTrading: true,
	}}
}
