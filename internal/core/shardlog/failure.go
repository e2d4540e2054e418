package shardlog

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Failure says which replica has stopped its node, so that only that shard's index need be made again.
type Failure struct {
	Shard topology.ShardID
	Cause error
}

func (f Failure) Error() string { return fmt.Sprintf("shard %v: %v", f.Shard, f.Cause) }

func (f Failure) Unwrap() error { return f.Cause }

// Blame names the shard in an error from its ledger.
func Blame(id topology.ShardID, err error) error {
	if err == nil {
		return nil
	}
	return Failure{id, err}
}
