package protocol

// withheld is how many of the newest versions this build leaves out. The test of upgrades
// replaces this file, to build programs that stand for earlier releases: see harness.OlderBinary.
const withheld = 0
