// Package sim runs the real shard, lease, ledger and placement code under a
// seeded clock, network and disk, and holds it to its promises at every step.
//
// A seed draws a cluster, a workload and a storm of faults. When the storm ends
// the cluster has ten seconds to finish all its work. A seed and a commit replay
// the same run, to the same hash, on any machine.
//
//	cluster.go, node.go            the world, and the driver of one node
//	clock.go, network.go, disk.go  what a node runs on
//	client.go, workload.go         calls, their retries, and who makes them
//	storm.go, faults.go            many short faults at once
//	grey.go, disaster.go           one that lasts, and one that needs an operator
//	referee*.go                    the checks
//
// The referee shares no logic with the core, and believes none of its cursors.
// It goes by what is on the simulated disks, what crossed the simulated network,
// and what clients were told.
//
// Faults stay within the model that the promises assume: anything may happen to
// processes, links and clocks, but disks come back old or empty in only one site
// at a time.
package sim
