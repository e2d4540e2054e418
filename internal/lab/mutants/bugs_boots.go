package main

// bootsBugs are those that let two machines run as one node. To plant only them: go run ./internal/lab/mutants -only ^Boots
var bootsBugs = []bug{
	{
		"Boots: tell of them only beside the heartbeats", "core/node/packets.go",
		"o.tell(frame)",
		"if channel == Control {\no.tell(frame)\n}",
	},
	{
		"Boots: tell of no third node's", "core/node/boots_told.go",
		"if nb == receiver || nb.id == n.cfg.Self {",
		"if true {",
	},
	{
		"Boots: trust what a peer confirmed before it restarted", "core/node/neighbors.go",
		"\t\tclear(nb.reports)\n",
		"",
	},
	{
		"Boots: save them only with the marks", "core/node/node.go",
		"n.boots.aheadOf(writes)",
		"writes",
	},
	{
		"Boots: do not name a frame's receiver", "core/node/boots_told.go",
		"if frame.mayVouch {",
		"if false {",
	},
	{
		"Boots: do not name a grant's receiver", "core/shardlog/entry.go",
		"kind == EntryVouch || kind == EntryGrant",
		"kind == EntryVouch",
	},
	{
		"Boots: count a replaced machine's vote", "core/replica/vouch.go",
		"t.cfg.Replaced != nil && t.cfg.Replaced(v.Memory)",
		"false",
	},
	{
		"Boots: take a refusal for no sign of a replacement", "core/node/replaced.go",
		"d.refused || !last.disk",
		"!last.disk",
	},
	{
		"Boots: take another lineage for no sign of a replacement", "core/node/replaced.go",
		"d.refused || !last.disk.SameLineage(d.since.disk)",
		"d.refused",
	},
	{
		"Boots: take any old disk for a replaced machine", "core/node/replaced.go",
		"d.refused || !last.disk",
		"memory == lease.Old || d.refused || !last.disk",
	},
	{
		"Boots: take any spare for a replacement", "core/node/replaced.go",
		"return onAnotherMachine && wholeIn.Before(last.boot)",
		"return d.refused || onAnotherMachine && wholeIn.Before(last.boot)",
	},
	{
		"Boots: go on with an election after news of a replacement", "core/node/replaced.go",
		"s.Upkeep().DistrustVotes()",
		"",
	},
	{
		"Boots: save catch-ups only with the marks", "core/node/boots_told.go",
		"if ns.logsCatchUps {",
		"if false {",
	},
	{
		"Boots: let a deaf one send frames", "core/node/packets.go",
		"if !o.deaf {",
		"if true {",
	},
}
