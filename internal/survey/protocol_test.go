package survey

import (
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// The advice for a lost region ends with empty disks and a restore.
func TestNodesThatAnUpgradeLeftBehindAreNotTakenForLost(t *testing.T) {
	w := surveytest.New()
	w.Kill("south")
	w.Kill("witness")
	stop(w)
	var contacts []client.Node
	for _, status := range w.Statuses() {
		status.Protocol = &pb.Protocol{Newest: uint32(protocol.Newest)}
		contacts = append(contacts, client.Node{Name: status.Node, URL: serve(t, status)})
	}
	old := serve(t, &pb.GetStatusResponse{Release: "v0.1", Protocol: &pb.Protocol{Newest: 11}})
	for _, name := range w.Names[len(contacts):] {
		contacts = append(contacts, client.Node{Name: name, URL: old})
	}
	s, err := surveyorOf(contacts...).Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	d := s.Diagnose(false)
	if len(d.Troubles) != 1 || d.Level != Alarm || !strings.HasPrefix(d.Do.Short, "Finish the upgrade") || d.LastResort().Action != "" {
		t.Errorf("its troubles are %v", d.Troubles)
	}
}
