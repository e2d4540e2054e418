// Package sim runs whole nodes under a seeded clock, network and disk, and holds them to
// their promises at every step. Everything from host.Host down is the server's own code:
// routing, frames, replicas, ledgers, segments and the index.
//
// A seed draws a cluster, founds it on empty disks, and gives it a workload and a plot, which is usually
// a storm of faults. When the faults end, the cluster has ten seconds to finish all its work. A seed and a commit
// replay the same run, to the same hash, on any machine. Start at Run.
//
//	cluster.go, shape.go, agenda.go   the world, its settings, and its queue of things to do
//	machine.go, process.go            starting and stopping a node, and the loop of one boot
//	clock.go, network.go, disk.go     what a node runs on; items.go looks inside a packet
//	client.go, workload*.go           calls, their retries, and who makes them
//	operator*.go, obey.go             changes, found, recover and salvage, and doing as status says
//	storm.go, faults*.go              many short faults at once
//	grey.go, exodus.go                the other plots within the fault model
//	disaster.go, ruin.go, schism.go   those beyond it, which take a salvage
//	matrix*.go, bottleneck.go         every lasting fault, alone and in pairs; start at Matrix
//	referee*.go, replica.go           the checks, and the evidence for them
//	history.go                        one generation, and its referees
//	testdata/                         scripts, one story each, and a table of losses; see story_test.go
//
// # What a node knows
//
// Only what a real one could: its configuration file, its disk, its clock, and the frames
// of those nodes that both ends count as peers. Clients and operators reach it by the same
// methods as the gateway does.
//
// # What the referee believes
//
// It shares no logic with the core. An entry is durable only if the referee can read it
// from the bytes that a loss of power would leave. A node's own account of its writes and
// events can accuse it, but never shows that anything is safe. The one exception is a
// disk whose newest segment has rotted: see lookAtDisk. Nor does it believe a shard that asks
// for an operator: see referee_majority.go.
//
// Funded money is judged as each entry is written. The referee adds every statement up by rules of its own, and holds
// each half of a transfer against the other shard's disks. It borrows the ledger's decoder and its names for keys.
//
// Each generation has its own referees. A salvage's plan is
// held against the disks of its signers, and its generation then starts from what that keeps.
//
// # The fault model
//
// Anything may happen to processes, links and clocks. Any disk may be slow, full or failing,
// and any index may rot. But logs come back old, empty or damaged in only one site at a time.
// The plots that go beyond that can meet two limits of the promises, and such a run ends there. A recovery may count an old disk
// of which nothing in reach has a sign. And a shard may stay stopped after a salvage that has named an entry
// as rotten on every remaining disk. The referee must prove either: see referee_limits.go.
//
// # Time
//
// A turn and a background task each happen at one instant. A task waits first for as long as
// the disk would have taken, and a turn is followed by the time that it claims to have used.
// So two tasks never overlap, although a crash can stop one at any operation.
package sim
