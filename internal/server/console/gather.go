package console

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const (
	// patience is how long a node that is being heard has to reply.
	patience = 600 * time.Millisecond
	// scrapePatience allows for longer links. Nobody watches a scrape, and it must end within two seconds.
	scrapePatience = 1500 * time.Millisecond
	// maxStatusBytes bounds a status once it is unpacked.
	maxStatusBytes = 16 << 20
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
	// Brief asks for the status alone. Every node is scraped all day, and notes share the links with bets.
	Brief  bool `json:",omitempty"`
	Forked bool `json:",omitempty"` // See forks.go.

	Status []byte // In a reply: a GetStatusResponse.
	Packed bool   `json:",omitempty"` // With DEFLATE.
	Diary  diary
}

// gather asks every node that can be reached, and extends its copies of their diaries.
// It returns their statuses, this node's first.
func (c *Console) gather() []*pb.GetStatusResponse {
	own, part := c.report(c.diaryOf(c.Self).Until)
	c.diaryOf(c.Self).extend(part)
	question := func(to topology.NodeID) note { return note{After: c.diaryOf(to).Until} }
	return c.ask(own, patience, question, func(reply *note) { c.diaryOf(reply.From).extend(reply.Diary) })
}

// gatherStatuses is gather without the diaries.
func (c *Console) gatherStatuses() []*pb.GetStatusResponse {
	question := func(topology.NodeID) note { return note{After: time.Now(), Brief: true} }
	return c.ask(c.Status(), scrapePatience, question, func(*note) {})
}

// ask waits until the nodes that this one hears have all replied, or its patience is spent.
func (c *Console) ask(own *pb.GetStatusResponse, patience time.Duration, question func(to topology.NodeID) note, take func(reply *note)) []*pb.GetStatusResponse {
	id, replies := rand.Uint64(), make(chan *note, maxReplies)
	c.asking.Store(id, replies)
	defer c.asking.Delete(id)

	awaited := make(map[topology.NodeID]bool)
	for _, p := range own.Peers {
		if to := idOf(p.Node); p.Heard {
			// Each question takes the path that the node's own frames do. When the regions are cut
			// apart, each still takes bets, and must not be shown as dead to the other.
			q := question(to)
			q.ID, q.From, q.To, q.Via = id, c.Self, to, idOf(cmp.Or(p.Via, p.Node))
			c.send(&q)
			awaited[to] = true
		}
	}
	statuses := []*pb.GetStatusResponse{own}
	for timeout := time.After(patience); len(awaited) > 0; {
		select {
		case <-timeout:
			return statuses
		case reply := <-replies:
			if status, err := reply.status(); err == nil && awaited[reply.From] {
				delete(awaited, reply.From)
				statuses = append(statuses, status)
				take(reply)
			}
		}
	}
	return statuses
}

func (n *note) status() (_ *pb.GetStatusResponse, err error) {
	raw, status := n.Status, new(pb.GetStatusResponse)
	if n.Packed {
		if raw, err = io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(raw)), maxStatusBytes)); err != nil {
			return nil, err
		}
	}
	return status, status.UnmarshalVT(raw)
}

// pack is called only by the console's own goroutine. Writes to a buffer cannot fail.
func (c *Console) pack(raw []byte) []byte {
	var packed bytes.Buffer
	if c.packer == nil {
		c.packer, _ = flate.NewWriter(nil, flate.DefaultCompression)
	}
	c.packer.Reset(&packed)
	_, _ = c.packer.Write(raw)
	_ = c.packer.Close()
	return packed.Bytes()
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
		if n.Forked {
			c.Forks.toldAt.Store(n.From.String(), time.Now())
		}
		c.reply(n)
	default:
		if replies, awaited := c.asking.Load(n.ID); awaited {
			select {
			case replies.(chan *note) <- n:
			default:
			}
		}
	}
}

func (c *Console) reply(question *note) {
	status, part := c.report(question.After)
	reply := &note{ID: question.ID, From: c.Self, To: question.From, Via: question.Via, Diary: part}
	if reply.Via == c.Self {
		reply.Via = reply.To
	}
	reply.Status, _ = status.MarshalVT()                    // A status has nothing that could fail to encode.
	reply.Status, reply.Packed = c.pack(reply.Status), true // Each shard repeats the halts, which could overfill a frame.
	if question.Brief {
		reply.Diary = diary{}
	}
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
