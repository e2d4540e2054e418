package main

// rebuildBugs are those of the index, and of copying it.
var rebuildBugs = []bug{
	{
		"Know a run by its name and size alone", "storage/index/copy.go",
		"xxh3.Hash(f.encode())",
		"xxh3.Hash(nil)",
	},
	{
		"Copy a run unchecked", "storage/index/check.go",
		"if from >= to {",
		"if true {",
	},
	{
		"Let two runs share their checksums", "storage/index/writer.go",
		"store.nonces.Add(1)%(1<<(64-versionBits))",
		"0",
	},
	{
		"Write a long row as one item", "storage/index/writer.go",
		"w.inRows && len(value) >= pieceSize",
		"false",
	},
	{
		"Stop a replay at a stray", "core/ledger/stray.go",
		"return !stray",
		"return true",
	},
	{
		"Borrow no entries from the witness", "core/replica/loan.go",
		"if first <= lender.match {",
		"if false {",
	},
	{
		"Borrow no hash from the witness", "core/replica/loan.go",
		"if lacksSkipHash(f) {",
		"if false {",
	},
	{
		"Skip no short log, even if it is evicted", "core/replica/rebuild.go",
		"if f.release.evicted > 0 {",
		"if false {",
	},
	{
		"Evict nothing while a stub is lost", "storage/shelf/volumes.go",
		"return names, fmt.Errorf(",
		"return nil, fmt.Errorf(",
	},
}
