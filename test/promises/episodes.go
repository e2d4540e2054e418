package main

// An episode adds steps from a time on, and returns how long they take.
type episode func(a *author, at float64) float64

func flurry(a *author, at float64) (length float64) {
	for range 3 + a.IntN(5) {
		a.anyFault(at+length, a.brief())
		length += a.brief() / 2
	}
	return length + 2
}

func pair(a *author, at float64) float64 {
	gap, length := a.brief(), a.lasting()
	a.anyFault(at, gap+length+a.between(-0.5, 0.5))
	a.anyFault(at+gap, length)
	return gap + length
}

// follow lets one fault begin just as another ends.
func follow(a *author, at float64) float64 {
	first, second := a.regions()
	lead, gap, length := a.between(1, 6), oneOf(a, 0, a.brief()), oneOf(a, a.brief(), a.lasting())
	a.hold(at, lead, oneOf(a, "kill", "pause", "cut", "slow", "thin"), oneOf(a, first, first, "witness"))
	a.hold(at+lead+gap, length, oneOf(a, "kill", "pause", "cut"), second)
	return lead + gap + length
}

// thinMajority kills a site, and leaves only a slow way to a majority.
func thinMajority(a *author, at float64) float64 {
	order, gaps, length := a.Perm(3), []float64{0, a.brief()}, a.lasting()
	a.Shuffle(2, func(i, j int) { gaps[i], gaps[j] = gaps[j], gaps[i] })
	length += max(gaps[0], gaps[1])
	a.hold(at+gaps[0], length-gaps[0], "kill", sites[order[0]])
	if a.IntN(2) == 0 {
		a.hold(at+gaps[1], length-gaps[1], "thin", a.partOf(sites[order[1]])+oneOf(a, ":", ">")+sites[order[2]])
	} else {
		a.hold(at+gaps[1], length-gaps[1], oneOf(a, "slow", "starve"), a.partOf(sites[order[1]]))
	}
	return length
}

func restartInCut(a *author, at float64) float64 {
	gap, down, length := a.brief(), a.brief(), a.lasting()
	a.hold(at, gap+down+length, "cut", oneOf(a, "north:south", "north:south", "north>south", "south>north", a.link()))
	a.hold(at+gap, down, oneOf(a, "kill", "term"), a.target())
	return gap + down + length
}

func slowOwner(a *author, at float64) float64 {
	length := a.lasting()
	a.hold(at, length, oneOf(a, "slow", "starve"), oneOf(a, a.owner(), "north"))
	if a.IntN(2) == 0 {
		a.anyFault(at+a.brief(), a.brief())
	}
	return length
}

func starvation(a *author, at float64) float64 {
	length := a.lasting()
	a.hold(at, length+2, "starve", "all")
	a.anyFault(at+a.between(0.5, 2), length)
	return length + 2
}

func powerCut(a *author, at float64) (length float64) {
	a.do(at, "power-cut")
	for _, site := range a.Perm(3) {
		length += a.brief() / 2
		a.do(at+length, "start", sites[site])
	}
	if a.IntN(3) == 0 { // again, while it recovers
		return length + powerCut(a, at+length+a.brief())
	}
	return length + 3
}

func badDisk(a *author, at float64) float64 {
	down := a.brief()
	a.hold(at, down, oneOf(a, "wipe", "wipe", "damage"), a.target())
	if a.IntN(2) == 0 {
		a.anyFault(at+a.between(0, down+1), a.brief())
	}
	return down + 5
}

// oldDisk lets a site release bets that another never saw, and then takes its disks back in time.
func oldDisk(a *author, at float64) float64 {
	order, gap, alone, down := a.Perm(3), a.between(0.5, 3), a.between(0.5, 3), a.brief()
	target := oneOf(a, sites[order[0]], a.partOf(sites[order[0]]))
	a.do(at, "snapshot", target)
	if a.IntN(4) > 0 {
		a.hold(at+gap, alone+a.between(0, 0.5), oneOf(a, "cut", "pause", "kill"), sites[order[1]])
	}
	if a.IntN(2) == 0 {
		a.hold(at+gap+alone, down+a.between(1, 4), oneOf(a, "kill", "pause", "cut"), sites[order[2]])
	}
	a.hold(at+gap+alone, down, "rollback", target)
	return gap + alone + down + 6
}

func regionAndRestart(a *author, at float64) float64 {
	dead, other := a.regions()
	gap, down := a.brief(), a.brief()
	a.hold(at, gap+down+9, "kill", dead)
	a.hold(at+gap, down, "kill", a.partOf(oneOf(a, other, "witness")))
	if a.Early || a.Init {
		a.do(at+gap+down+4, "recover keep-disks")
	} else {
		a.do(at+gap+down+2, "recover")
	}
	return gap + down + 12
}

func replacement(a *author, at float64) float64 {
	a.Spares = max(a.Spares, 1)
	region, _ := a.regions()
	a.do(at, "replace", a.nodeIn(region))
	for range a.IntN(4) {
		a.anyFault(at+a.between(0, 4), a.brief())
	}
	if a.IntN(4) == 0 {
		powerCut(a, at+a.between(0, 3))
	}
	return 8
}

func operatorChange(a *author, at float64) float64 {
	region, _ := a.regions()
	switch a.IntN(3) {
	case 0:
		a.do(at, "run node restart", oneOf(a, "--all", region, a.nodeIn(region), "witness"))
	case 1:
		a.do(at, "run region empty", region)
		a.do(at+a.between(3, 8), "run region return", region)
	case 2:
		a.do(at, "suspend-all")
	}
	a.anyFault(at+a.brief(), a.brief())
	return 8
}

func rot(a *author, at float64) float64 {
	target := oneOf(a, a.owner(), a.target())
	a.do(at, "rot", target)
	if a.IntN(2) == 0 {
		a.hold(at+a.brief(), a.brief(), "kill", oneOf(a, target, a.target()))
	}
	return 6
}

// exodus replaces both regions' voters, and then restarts everything, the nodes that were replaced included.
func exodus(a *author, at float64) (length float64) {
	a.Spares = 2
	for range 2 * a.copies() {
		region, _ := a.regions()
		a.do(at+length, "replace", a.nodeIn(region))
		if length += a.between(2.5, 5); a.IntN(3) == 0 {
			a.anyFault(at+length-a.between(0, 3), a.brief())
		}
	}
	return length + powerCut(a, at+length)
}

func replaceTheDead(a *author, at float64) float64 {
	a.Spares = max(a.Spares, 1)
	region, _ := a.regions()
	node, gap, length := a.nodeIn(region), a.brief(), a.between(2, 8)
	a.hold(at, gap+length, oneOf(a, "kill", "pause", "cut", "wipe"), node)
	a.do(at+gap, "replace", node)
	a.anyFault(at+gap+a.between(0, length), a.brief())
	return gap + length + 2
}

// rotInTheIndex asks again about the keys of markets that took early bets, while an index is mended and afterwards.
func rotInTheIndex(a *author, at float64) float64 {
	region, _ := a.regions()
	target := oneOf(a, a.owner(), region)
	a.do(at, "rot-index", target, oneOf(a, "1", "1", "40"))
	a.do(at, "create-late 100")
	if a.IntN(2) == 0 {
		a.hold(at+oneOf(a, 0, 4.0), a.brief(), "kill", target)
	}
	a.do(at+1, "retry-early")
	a.do(at+10, "retry-early")
	return 12
}

func slowDisk(a *author, at float64) float64 {
	length := a.lasting()
	a.hold(at, length, "slow-disk", oneOf(a, "witness", a.target()))
	if a.IntN(3) > 0 {
		region, _ := a.regions()
		a.hold(at+1, length, "kill", region)
	}
	return length + 1
}

func freeze(a *author, at float64) float64 {
	a.do(at, "freeze", oneOf(a, "3", "4", "5"))
	return 7
}

// The episodes from here on need no relay, and so suit a cluster from init.

func (a *author) site() string { return sites[a.IntN(len(sites))] }

func crashes(a *author, at float64) (length float64) {
	for range 1 + a.IntN(3) {
		a.hold(at+length, a.brief(), oneOf(a, "kill", "term", "pause"), a.target())
		length += a.brief() / 2
	}
	return length + 2
}

func replaceAnywhere(a *author, at float64) float64 {
	a.do(at, "replace", a.nodeIn(oneOf(a, "witness", a.site())))
	if a.IntN(2) == 0 {
		crashes(a, at+a.between(0, 2))
	}
	return 7
}

func diskOfAHost(a *author, at float64) float64 {
	target := a.partOf(a.site())
	a.do(at, "snapshot", target)
	a.hold(at+2, a.brief(), oneOf(a, "wipe", "rollback"), target)
	return 8
}

func fullDisk(a *author, at float64) float64 {
	length := oneOf(a, a.brief(), a.lasting())
	a.hold(at, length, "fill", a.target())
	if a.IntN(3) == 0 {
		a.hold(at+a.brief()/2, a.brief(), "fill", a.site())
	}
	return length + 2
}

// The episodes from here on are those of the families clocks and power.

func wrongTime(a *author, at float64) float64 {
	target, length := oneOf(a, a.owner(), a.target()), a.between(2, 7)
	a.do(at, "clock", target, oneOf(a, "-600000", "-5000", "-1000", "-400", "400", "1000", "5000", "86400000"))
	if a.IntN(2) == 0 {
		a.anyFault(at+a.between(0, length), a.brief())
	}
	a.do(at+length, "true-clock")
	return length + 1.5
}

// wrongRate mostly cuts the node off too, so that its lease ends at another time than the rest believe.
func wrongRate(a *author, at float64) float64 {
	target, length := oneOf(a, a.owner(), a.owner(), a.target()), a.between(2, 6)
	a.do(at, "clock-rate", target, oneOf(a, "0", "0", "5", "50", "200", "2000"))
	if a.IntN(4) > 0 {
		a.hold(at+oneOf(a, 0, a.brief()/2), a.brief(), "cut", oneOf(a, target, target, a.link()))
	}
	a.do(at+length, "true-clock")
	return length + 1.5
}

// hibernation stops a machine with its clocks, so that it wakes knowing nothing of the time that has passed.
func hibernation(a *author, at float64) float64 {
	region, _ := a.regions()
	target, length, unaware := oneOf(a, a.owner(), region), a.between(1, 4), a.between(1, 3)
	a.do(at, "pause", target)
	a.do(at, "clock-rate", target, "0")
	if a.IntN(2) == 0 {
		a.hold(at+length/2, length/2+a.brief(), "cut", target)
	}
	a.do(at+length, "clock-rate", target, "100")
	a.do(at+length, "resume", target)
	a.do(at+length+unaware, "true-clock")
	return length + unaware + 1.5
}

// blackout often comes soon after a crash, when the disk's cache still has what the node never synced, and the node has read that back.
func blackout(a *author, at float64) (length float64) {
	if a.IntN(3) > 0 {
		length = a.brief()
		a.hold(at, length, oneOf(a, "kill", "fail-sync", "fail-sync-once"), oneOf(a, a.owner(), a.target(), a.site()))
		length += a.between(0.1, 1.5)
	}
	if a.IntN(2) == 0 {
		return length + powerCut(a, at+length)
	}
	order, down := a.Perm(3), a.brief()
	a.hold(at+length, down, "unplug", sites[order[0]])
	a.hold(at+length+a.brief()/2, down, "unplug", a.partOf(sites[order[1]]))
	return length + down + 4
}

// lastCopy leaves some bets with two sites only, and takes the power from one of those and the disks from the other.
func lastCopy(a *author, at float64) float64 {
	order, alone := a.Perm(3), a.between(0.5, 2)
	a.hold(at, alone+0.5, "pause", sites[order[0]])
	a.hold(at+alone, 0.5, "unplug", sites[order[1]])
	a.hold(at+alone, a.between(0.5, 3), oneOf(a, "wipe", "unplug"), sites[order[2]])
	a.do(at+alone+6, "recover keep-disks")
	return alone + 10
}
