package main

import "testing"

func TestAFlagWithTwoValuesIsRefused(t *testing.T) {
	says(t, "market suspend --prefix north.cup. --prefix south.cup.", "--prefix is given more than once")
	says(t, "account deposit --file a.csv --file b.csv", "--file is given more than once")
	says(t, "market amend north.a --max-stake 1 --max-stake 2 --remove-selections 1 --remove-selections 2", "--max-stake is given more than once")
	says(t, "export --out a --out b", "--out is given more than once")
}
