package topology

// Epoch numbers the ownerships of a shard. It is the Raft term. Epochs leap at a salvage
// or a restore, and a heartbeat has 59 bits for one.
type Epoch uint64
