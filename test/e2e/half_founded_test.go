package e2e

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// The node that has entered the generation has no owner to ask, so it wants two tokens. The cluster file has only init's.
func TestFoundFinishesWhatOnlyOneNodeHasEntered(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	nodes := []string{"north-1", "south-1", "witness-1"}
	for _, fault := range []string{"wipe", "start"} {
		for _, node := range nodes {
			r.Fault(fault, node)
		}
	}
	keys, afterInit := devdir.Keyring{File: filepath.Join(t.TempDir(), "cluster.json")}, r.Cluster.Cluster
	afterInit.Token, afterInit.OperatorToken = r.OperatorToken, ""
	harness.Must(t, bootstrap.SaveSecret(keys.File, afterInit))
	harness.Must(t, bootstrap.SaveOperatorToken(keys.File, afterInit.Token))

	web := afterInit.HTTPClient()
	defer web.CloseIdleConnections()
	obey := func(node string, step generation.Request) (reply generation.Reply) {
		step.Run = 7
		encoded, err := json.Marshal(step)
		harness.Must(t, err)
		harness.Await(t, node+" to take a step", func() error {
			answer, err := homewardv1connect.NewClusterServiceClient(web, r.URL(node)).Obey(t.Context(), connect.NewRequest(&pb.ObeyRequest{Step: encoded}))
			if err != nil {
				return err
			}
			return json.Unmarshal(answer.Msg.Reply, &reply)
		})
		return reply
	}
	var stopped generation.Reply
	var signers []generation.Signer
	for _, node := range nodes {
		stopped = obey(node, generation.Request{Step: generation.Stop})
		signers = append(signers, generation.Signer{Node: stopped.Self.ID, Incarnation: stopped.Incarnation})
	}
	r.tokens["admin"] = "THE2FIRST2ADMIN2OF2THIS2ONE"
	first := registry.Token{Name: "first-admin", Role: registry.Admin, Hash: config.HashToken(r.tokens["admin"])}
	plan := generation.Found(stopped.Cluster, signers, generation.Occasion{Token: first})
	harness.Must(t, keys.Hold(plan.Generation.String(), r.tokens["admin"]))
	for _, node := range nodes {
		obey(node, generation.Request{Step: generation.Save, Plan: plan})
	}
	obey("north-1", generation.Request{Step: generation.Apply, Generation: plan.Generation})
	r.awaitAdmitted("north-1", "admin", "GetStatus")

	for _, command := range [][]string{{"found"}, {"token", "list"}} {
		if out, err := harness.Homeward(t, append(command, "--cluster", keys.File)...); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, out)
		}
	}
}
