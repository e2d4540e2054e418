package main

// votesBugs are those of early bids and offered votes. To plant only them: go run ./internal/lab/mutants -only ^Votes
var votesBugs = []bug{
	{
		"Votes: keep an early bid after word from the owner", "core/replica/election.go",
		"e.campaign, e.early = nil, nil",
		"e.campaign = nil",
	},
	{
		"Votes: stand in the epoch of a withdrawn bid", "core/replica/succession.go",
		"r.adopt(max(newest, r.election.bidUpTo))",
		"r.adopt(newest)",
	},
	{
		"Votes: count an offer for any log", "core/replica/offers.go",
		"!ordinary || o.Log != c.log",
		"!ordinary",
	},
	{
		"Votes: count an offer's promise from the campaign", "core/replica/offers.go",
		"c.relyOn(o.Since, offeredPromise)",
		"",
	},
}
