package gateway

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// Keeper says how a node's history is being kept.
type Keeper interface {
	Archive() *archive.Status // Nil if its site has no store.
	FullIn() time.Duration    // Zero if its disk is not filling.
}

// keeping adds that to the status, with the last backup that this node has heard of.
type keeping struct {
	keeper     Keeper
	lastBackup atomic.Int64 // When it began, in seconds since 1970.
}

func (k *keeping) init(keeper Keeper, metrics prometheus.Registerer) {
	k.keeper = keeper
	promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "homeward_backup_timestamp_seconds", Help: "When the last backup that was saved began. Zero if this node has heard of none since it started.",
	}, func() float64 { return float64(k.lastBackup.Load()) })
}

// NoteBackup takes an age and not a time, so that a caller's fast clock cannot put off the alert.
func (s feedService) NoteBackup(_ context.Context, req *connect.Request[pb.NoteBackupRequest]) (*connect.Response[pb.NoteBackupResponse], error) {
	age := req.Msg.Age
	if !age.IsValid() || age.AsDuration() < 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("age must say how long ago the backup began"))
	}
	s.keeping.lastBackup.Store(time.Now().Add(-age.AsDuration()).Unix())
	return connect.NewResponse(new(pb.NoteBackupResponse)), nil
}

func (k *keeping) addTo(m *pb.GetStatusResponse) {
	if at := k.lastBackup.Load(); at != 0 {
		m.BackupAge = durationpb.New(time.Since(time.Unix(at, 0)))
	}
	if k.keeper == nil {
		return
	}
	if left := k.keeper.FullIn(); left > 0 {
		m.Disk.FullIn = durationpb.New(left)
	}
	if st := k.keeper.Archive(); st != nil {
		m.Archive = EncodeArchive(st, time.Now())
	}
}

// EncodeArchive returns the part of a node's status that is about its store. now is by the archiver's clock.
func EncodeArchive(st *archive.Status, now time.Time) *pb.Archive {
	return &pb.Archive{
		// A store's words may be any bytes, and those would make the whole status fail to encode.
		Trouble: strings.ToValidUTF8(st.Trouble, "?"),
		Shards:  each(st.Shards, func(s archive.ShardStatus) *pb.ArchivedShard { return encodeArchivedShard(s, now) }),
	}
}

func encodeArchivedShard(s archive.ShardStatus, now time.Time) *pb.ArchivedShard {
	m := &pb.ArchivedShard{Shard: s.Shard.String(), Entries: s.Entries, Bytes: s.Bytes, LackingBytes: s.LackingBytes, EvictedBytes: s.EvictedBytes, PartedReceipt: s.Parted}
	if edges := edgesOf(s.Lost); len(edges) > 0 {
		m.FirstLost, m.LostEdges = edges[0], edges[1:]
	}
	if !s.ListedAt.IsZero() {
		m.ListedAgo = durationpb.New(now.Sub(s.ListedAt))
	}
	if !s.Through.IsZero() {
		m.WholeThrough, m.Behind = timestamppb.New(s.Through), durationpb.New(now.Sub(s.Through))
	}
	return m
}

// edgesOf returns the first entry of each run of volumes, and the first after it. If there are too many, the last run has no end.
func edgesOf(volumes []volume.Name) (edges []uint64) {
	const maxEdges = 65
	for _, v := range volumes {
		if last := len(edges) - 1; last > 0 && edges[last] == v.After+1 {
			edges[last] = v.Last + 1
		} else {
			edges = append(edges, v.After+1, v.Last+1)
		}
	}
	return edges[:min(len(edges), maxEdges)]
}
