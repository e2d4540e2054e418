package schema

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// HaltID names a halt, in every shard. It has the form of a request id.
type HaltID string

// HaltInForce is a halt that has not been resumed.
type HaltInForce struct {
	ID      HaltID
	AskedBy string
	Since   Micros
}

// HaltRequest returns a Halt, an AbortHalt or a Resume for one shard.
func HaltRequest(op Op, shard topology.ShardID, id HaltID) Request {
	return Request{Op: op, Key: Key{Market: HaltsMarket(shard), RequestID: string(id), Tagged: OpTable[op].tagged}}
}

const resumesFundsPrefix = "funds."

// ResumeFundsRequest ends one shard's hold. Each generation has its own key, so an owner must not decide it before the hold has begun.
func ResumeFundsRequest(shard topology.ShardID, generation topology.Generation) Request {
	return HaltRequest(ResumeFunds, shard, HaltID(resumesFundsPrefix+generation.String()))
}

func (k *Key) ResumesFunds() bool {
	return k.Tagged == KindHalt && strings.HasPrefix(k.RequestID, resumesFundsPrefix)
}
