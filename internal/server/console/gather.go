package console

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/rand/v2"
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
func (c *Console) gather() []*pb.GetStatusResponse {
	own, part := c.report(c.diaryOf(c.Self).Until)
	c.diaryOf(c.Self).extend(part)
	// Each question takes the path that the node's own frames do. When the regions are cut
	// apart, each still takes bets, and must not be shown as dead to the other.
	paths := make(map[topology.NodeID]topology.NodeID)
	for _, p := range own.Peers {
		if p.Heard {
			paths[idOf(p.Node)] = idOf(cmp.Or(p.Via, p.Node))
		}
	}
	return append([]*pb.GetStatusResponse{own}, c.ask(paths)...)
}

// ask waits until the nodes have all replied, or its patience is spent.
func (c *Console) ask(paths map[topology.NodeID]topology.NodeID) (statuses []*pb.GetStatusResponse) {
	id := rand.Uint64()
	for to, via := range paths {
		c.send(&note{ID: id, From: c.Self, To: to, Via: via, After: c.diaryOf(to).Until})
	}
	for timeout := time.After(patience); len(paths) > 0; {
		select {
		case <-timeout:
			return statuses
		case reply := <-c.replies:
			status := new(pb.GetStatusResponse)
			if reply.ID == id && paths[reply.From] != 0 && status.UnmarshalVT(reply.Status) == nil {
				delete(paths, reply.From)
				statuses = append(statuses, status)
				c.diaryOf(reply.From).extend(reply.Diary)
			}
		}
	}
	return statuses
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
