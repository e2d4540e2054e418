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
		"Boots: let a deaf one send frames", "core/node/packets.go",
		"if !o.deaf {",
		"if true {",
	},
}
