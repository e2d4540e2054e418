package survey

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// reconciling needs no help of its own. If a stopped shard holds it up, that is a graver trouble.
func (e examination) reconciling() []Trouble {
	shards := e.countShards(func(shard Shard) bool { return shard.Reconciling })
	if shards == 0 {
		return nil
	}
	return []Trouble{{
		Level: Mending,
		Happened: Answer{"Funds are being reconciled", fmt.Sprintf(
			"Until their books agree with all the others', %s will leave funded accounts' bets, releases, payouts and withdrawals undecided.", words.Count(shards, "shard"))},
		Do:    Answer{"Wait", "It ends by itself once every shard has an owner. Then run homeward books check."},
		Alert: "HomewardReconciling",
	}}
}
