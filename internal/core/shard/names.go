package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/service"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file names what a driver exchanges with a Shard, so that it need not know which half has it.
// Each is described where it is declared.

// The replica's types.
type (
	Config    = replica.Config
	Peers     = replica.Peers
	Time      = replica.Time
	Start     = replica.Start
	Effects   = replica.Effects
	Read      = replica.Read
	ReadKind  = replica.ReadKind
	Event     = replica.Event
	EventKind = replica.EventKind
	Status    = replica.Status
	Follower  = replica.Follower
	Occupancy = replica.Occupancy
	Role      = replica.Role
	Wait      = replica.Wait
	Reason    = replica.Reason
	Cure      = replica.Cure
	Books     = replica.Books
	Gap       = replica.Gap
	Holding   = replica.Holding
	Loan      = replica.Loan
)

// The messages.
type (
	Message     = message.Message
	Body        = message.Body
	Renewal     = message.Renewal
	Notice      = message.Notice
	Report      = message.Report
	VoteRequest = message.VoteRequest
	Vote        = message.Vote
	Append      = message.Append
	Ack         = message.Ack
	Forward     = message.Forward
	Second      = message.Second
	Refusal     = message.Refusal
)

// The roles.
const (
	Unvouched  = replica.Unvouched
	Seat       = replica.Seat
	Rebuilding = replica.Rebuilding
	Behind     = replica.Behind
	Ownerless  = replica.Ownerless
	Following  = replica.Following
	Owning     = replica.Owning
)

// The kinds of read.
const (
	ReadKey        = replica.ReadKey
	ReadColdKey    = replica.ReadColdKey
	ReadPage       = replica.ReadPage
	ReadStoredKey  = replica.ReadStoredKey
	ReadStoredPage = replica.ReadStoredPage
	ReadReplay     = replica.ReadReplay
	ReadCatchUp    = replica.ReadCatchUp
	ReadStoredLog  = replica.ReadStoredLog
	ReadKinds      = replica.ReadKinds
)

// The kinds of event.
const (
	EventStood       = replica.EventStood
	EventElected     = replica.EventElected
	EventServing     = replica.EventServing
	EventSteppedDown = replica.EventSteppedDown
	EventHandedOver  = replica.EventHandedOver
	EventStandIn     = replica.EventStandIn
	EventStandInOver = replica.EventStandInOver
	EventVouched     = replica.EventVouched
	EventSkipped     = replica.EventSkipped
	EventRebuilt     = replica.EventRebuilt
	EventForgot      = replica.EventForgot
	EventMembers     = replica.EventMembers
)

// The one Reason that a driver tells apart, and the cures.
const (
	DiskFull     = replica.DiskFull
	CureNone     = replica.CureNone
	CureRecover  = replica.CureRecover
	CureSalvage  = replica.CureSalvage
	CureAllEmpty = replica.CureAllEmpty
)

// Bounds.
const (
	MaxWait    = replica.MaxWait
	StuckAfter = replica.StuckAfter
	LoanBytes  = replica.LoanBytes
)

// AsideSince is service.AsideSince.
const AsideSince = service.AsideSince

// The errors that a driver tells apart.
var (
	ErrIndexAhead = replica.ErrIndexAhead
	ErrTwoLedgers = replica.ErrTwoLedgers
)

// Restored is replica.Restored.
func Restored(id topology.ShardID, end shardlog.Place) shardlog.Write {
	return replica.Restored(id, end)
}

// AppendMessage is message.AppendMessage.
func AppendMessage(b []byte, m *Message) []byte { return message.AppendMessage(b, m) }

// ReadMessage decodes what AppendMessage wrote. The result points into r's buffer.
func ReadMessage(r *wire.Reader) Message { return message.ReadMessage(r, service.ClassOf) }

// LabelOf is service.LabelOf.
func LabelOf(c *call.Call) call.Label { return service.LabelOf(c) }

// SlabOf is service.SlabOf.
func SlabOf(c *call.Call) *call.Slab { return service.SlabOf(c) }

// Urgent is service.Urgent.
func Urgent(op schema.Op) bool { return service.Urgent(op) }
