package console

import (
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const (
	// patience is how long a node that is being heard has to reply.
	patience = 600 * time.Millisecond
	// maxReplies bounds the replies that wait to be read. Further ones are dropped.
	maxReplies = 256
)

// note is a question from one console to another, or the reply. It is JSON, so
// that nodes of different versions understand what they can of each other.
type note struct {
	ID       uint64
	From, To topology.NodeID
	Via      topology.NodeID // To itself, or a node that passes the question and the reply on.

	After time.Time // In a question: where the asker's copy of the diary ends.

	Status []byte // In a reply: a GetStatusResponse.
	Diary  diary
}

// gather asks every node that can be reached, and extends its copies of their diaries.
// It returns their statuses, this node's first.
//
// A node that this one cannot hear is asked through one that can. When the regions
// are cut apart, each still takes bets, and must not be shown as dead to the other.
func (c *Console) gather() []*pb.GetStatusResponse {
	own, part := c.report(c.diaryOf(c.Self).Until)
	c.diaryOf(c.Self).extend(part)
	statuses := map[topology.NodeID]*pb.GetStatusResponse{c.Self: own}
	c.ask(c.pathsToMissing(statuses), statuses)
	relays := maps.Clone(statuses)
	delete(relays, c.Self)
	paths := c.pathsToMissing(relays)
	c.ask(paths, statuses)

	delete(statuses, c.Self)
	return slices.AppendSeq([]*pb.GetStatusResponse{own}, maps.Values(statuses))
}

// pathsToMissing finds the nodes that have no status yet, but are heard by one that
// has. It maps each to where a question for it must be sent.
func (c *Console) pathsToMissing(statuses map[topology.NodeID]*pb.GetStatusResponse) map[topology.NodeID]topology.NodeID {
	paths := make(map[topology.NodeID]topology.NodeID)
	// The witness comes last, and so is preferred: it is a cut's likeliest bystander.
	for _, hearer := range slices.Sorted(maps.Keys(statuses)) {
		for _, p := range statuses[hearer].Peers {
			id, err := topology.ParseNode(p.Node)
			if err != nil || !p.Heard || id == c.Self || statuses[id] != nil {
				continue
			}
			if paths[id] = hearer; hearer == c.Self {
				paths[id] = id
			}
		}
	}
	return paths
}

// ask waits until the nodes have all replied, or its patience is spent.
func (c *Console) ask(paths map[topology.NodeID]topology.NodeID, statuses map[topology.NodeID]*pb.GetStatusResponse) {
	id := rand.Uint64()
	for to, via := range paths {
		c.send(&note{ID: id, From: c.Self, To: to, Via: via, After: c.diaryOf(to).Until})
	}
	for timeout := time.After(patience); len(paths) > 0; {
		select {
		case <-timeout:
			return
		case reply := <-c.replies:
			status := new(pb.GetStatusResponse)
			if reply.ID == id && paths[reply.From] != 0 && status.UnmarshalVT(reply.Status) == nil {
				delete(paths, reply.From)
				statuses[reply.From] = status
				c.diaryOf(reply.From).extend(reply.Diary)
			}
		}
	}
}

// diaryOf returns this node's copy, which outlives the node that wrote it.
func (c *Console) diaryOf(id topology.NodeID) *diary {
	if c.diaries[id] == nil {
		c.diaries[id] = new(diary)
	}
	return c.diaries[id]
}

func (c *Console) receive(raw []byte) {
	n, err := decodeNote(raw)
	switch {
	case err != nil:
		c.Log.Warn("dropped a note from another node's console", "error", err)
	case n.To != c.Self && n.Via == c.Self:
		c.Node.SendNote(n.To, raw)
	case n.To != c.Self:
	case n.Status == nil:
		c.reply(n)
	default:
		select {
		case c.replies <- n:
		default:
		}
	}
}

func (c *Console) reply(question *note) {
	status, part := c.report(question.After)
	reply := &note{ID: question.ID, From: c.Self, To: question.From, Via: question.Via, Diary: part}
	if reply.Via == c.Self {
		reply.Via = reply.To
	}
	reply.Status, _ = status.MarshalVT() // A status has nothing that could fail to encode.
	c.send(reply)
}

func (c *Console) send(n *note) {
	raw, err := json.Marshal(n)
	if err != nil {
		c.Log.Warn("could not write to another node's console", "error", err)
		return
	}
	c.Node.SendNote(n.Via, raw)
}

func decodeNote(raw []byte) (*note, error) {
	n := new(note)
	if err := json.Unmarshal(raw, n); err != nil {
		return nil, err
	}
	if n.From == 0 || n.To == 0 || n.Via == 0 {
		return nil, errors.New("it has no address")
	}
	return n, nil
}
