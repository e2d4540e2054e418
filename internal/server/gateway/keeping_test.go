package gateway

import (
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

func TestALogThatWasReadButNotSavedIsNoBackup(t *testing.T) {
	h := start(t, accept)
	s, err := h.grpc.NewStream(authorized(t.Context()), &grpc.StreamDesc{ServerStreams: true}, homewardv1connect.BackupServiceReadLogProcedure)
	must(t, err)
	must(t, s.SendMsg(new(pb.ReadLogRequest)))
	must(t, s.CloseSend())
	for err == nil {
		err = s.RecvMsg(new(pb.ReadLogResponse))
	}
	if err != io.EOF {
		t.Fatal(err)
	}
	if h.server.keeping.lastBackup.Load() != 0 {
		t.Error("nothing was saved, and it counts as a backup")
	}
}

func TestASavedBackupCountsFromWhenItBegan(t *testing.T) {
	h := start(t, accept)
	note := func(age *durationpb.Duration) error {
		return h.grpc.Invoke(authorized(t.Context()), homewardv1connect.BackupServiceNoteBackupProcedure, &pb.NoteBackupRequest{Age: age}, new(pb.NoteBackupResponse))
	}
	for _, bad := range []*durationpb.Duration{nil, durationpb.New(-time.Hour)} {
		if note(bad) == nil || h.server.keeping.lastBackup.Load() != 0 {
			t.Errorf("an age of %v was taken", bad)
		}
	}
	must(t, note(durationpb.New(time.Hour)))
	if age := time.Since(time.Unix(h.server.keeping.lastBackup.Load(), 0)); age.Truncate(time.Hour) != time.Hour {
		t.Errorf("it began an hour ago, and its age is %v", age)
	}
}
