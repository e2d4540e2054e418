package gateway

import (
	"io"
	"testing"

	"google.golang.org/grpc"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestALogThatWasReadButNotSavedIsNoBackup(t *testing.T) {
	if knownissue.StillFails(t, "a-failed-backup-counts-as-taken", "counts as a backup") {
		return
	}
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
