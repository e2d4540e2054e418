package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// North and the witness were only cut off while South was salvaged. They are still a majority of their own generation.
func TestNodesThatHearOfALaterGenerationTakeNoMoreBets(t *testing.T) {
	old := foundedRigs(t, 1)
	north := old[0]
	later := generation.Found(north.cfg.cluster(), nil, generation.Occasion{Seed: 2})
	later.Earlier = north.status.Plan.Lineage()
	south := quiet(bootNodeRigOn(t, generation.Saved{Current: later}.Write().State, s1, 1, func(cfg *Config) { cfg.Boot = 2 }))
	north.want("North owns a shard at first", north.owned()+old[1].owned() > 0, true)

	mixed := rigs{north, old[1], south, old[4]}
	mixed.run(time.Second)
	north.send(call.Call{Request: someBet})
	mixed.run(2 * time.Second)
	north.want("the shards that North owns", north.owned()+old[1].owned(), 0)
	north.want("its answer", north.replies[0].Answer.Code, call.Unavailable)
	north.want("the later generation is stopped", south.fence.stopped(), false)
	north.want("its disk is left as it is", north.store.preserved, true)

	mixed[2] = quiet(bootNodeRigOn(t, nil, s1, 1, func(cfg *Config) { cfg.Boot = 3 }))
	mixed.run(2 * time.Second)
	north.want("it is stopped once that generation has been erased", north.fence.stopped() || north.store.preserved, false)
}

func TestAGivenUpNodeStillLeavesItsDiskAloneAfterARestart(t *testing.T) {
	known := knownissue.Open(t, "a-given-up-node-forgets-at-a-restart")
	north := foundedRigs(t, 1)[0]
	later := generation.Found(north.cfg.cluster(), nil, generation.Occasion{Seed: 2})
	later.Earlier = north.status.Plan.Lineage()
	south := quiet(bootNodeRigOn(t, generation.Saved{Current: later}.Write().State, s1, 1, func(cfg *Config) { cfg.Boot = 2 }))
	rigs{north, south}.run(3 * time.Second)
	north.want("its disk is left as it is", north.store.preserved, true)

	again := quiet(bootNodeRigOn(t, north.lineage.Saved.Write().State, n1, 1, func(cfg *Config) { cfg.Boot = 3 }))
	rigs{again}.run(time.Second)
	if !again.store.preserved {
		known.Miss(true, "after a restart, its disk is no longer left as it is")
	}
}
