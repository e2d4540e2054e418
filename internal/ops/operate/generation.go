package operate

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	// firstToken names the admin token that a generation begins with.
	firstToken = "first-admin"
	// stepPatience is how long a step is sent again while its node cannot be reached.
	stepPatience = 30 * time.Second
	stepPause    = 50 * time.Millisecond
	// lostSettle is how long a node that has just died or started is given to show it.
	lostSettle = 3 * time.Second
	// maxAsked bounds the logs that are asked for their newest record at once.
	maxAsked = 32
)

// Keyring keeps a generation's first token. Hold comes before any node saves the generation, and Adopt once one has begun it.
// The token stays held until the caller has seen the first elections through.
type Keyring interface {
	Hold(generation, token string) error
	Held() map[string]string
	Adopt(ctx context.Context, generation string) error
	// Renew is Adopt, where the token that gives way is an earlier generation's, and not the one from homeward init.
	Renew(ctx context.Context, generation string) error
}

// Founding is what only the operator can give homeward found.
type Founding struct {
	Patience time.Duration // For the nodes to start.
	IsNew    bool          // The caller has just made the cluster, so no store can hold it.
	Again    bool          // The operator's cluster file has had a generation's token.
	GiveUp   []string      // Names of copies.Doubt.
}

// Found waits until every node answers, and starts a ledger on them. It returns the generation.
func (o Operator) Found(ctx context.Context, keys Keyring, founding Founding) (string, error) {
	o.Held = keys.Held()
	s, err := o.awaitFounders(ctx, founding.Patience)
	if err != nil {
		return "", err
	}
	if err := requireOwnRelease(s.Answering(), nil); err != nil && s.Generation.IsZero() {
		return "", err
	}
	run := newRun(ctx, o, keys, s.Answering())
	hold := run.Agree
	run.Agree = func(plan *generation.Plan, found generation.Survey) error {
		if err := run.requireNewStores(founding); err != nil {
			return err
		}
		return hold(plan, found)
	}
	return run.finish(run.Found)
}

// awaitFounders also returns at the first sight of a ledger, since the others would then be waited for in vain.
func (o Operator) awaitFounders(ctx context.Context, patience time.Duration) (*survey.Survey, error) {
	var reported string
	for began := time.Now(); ; {
		s, err := o.Take(ctx)
		if ctx.Err() != nil { // The nodes that it was asking are not to blame.
			return nil, ctx.Err()
		}
		if err == nil {
			var absent []string
			for _, n := range s.Nodes {
				if !n.Answered() {
					absent = append(absent, fmt.Sprintf("%s (%s)", n.Name, n.Problem))
				}
			}
			if len(absent) == 0 || !s.Generation.IsZero() {
				return s, nil
			}
			err = errors.New("not every node answers: " + words.List(absent))
		}
		if time.Since(began) > patience {
			return nil, fmt.Errorf("nothing was founded in %v: %w", patience, err)
		}
		if time.Since(began) > reportEvery && err.Error() != reported {
			reported = err.Error()
			o.Report("waiting, since " + reported)
		}
		if err := pause.For(ctx, stepPause); err != nil {
			return nil, err
		}
	}
}

// requireOwnRelease refuses nodes that would sign a plan and speak another protocol than this program. A generation begins with its command's.
func requireOwnRelease(nodes []survey.Node, without []string) (err error) {
	for _, n := range nodes {
		signs := n.Generation == "" || !slices.Contains(without, n.Name)
		if signs && n.Speaks != 0 && n.Speaks != uint32(protocol.Newest) {
			err = errors.Join(err, fmt.Errorf("%s speaks protocol %d, and this program %d: install the newer release on every remaining node, and run that", n.Name, n.Speaks, protocol.Newest))
		}
	}
	return err
}

// run carries the steps of a generation.Command to the nodes.
type run struct {
	generation.Command
	ctx   context.Context
	o     Operator
	keys  Keyring
	nodes map[topology.NodeID]*survey.Node
	// beyondRecovery means that only a salvage can start some shard.
	beyondRecovery bool

	sources []*copies.Source // The stores and backups that a salvage has opened.
}

// NewOccasion draws what a generation that begins now needs, and returns the secret of its first token.
func NewOccasion() (o generation.Occasion, secret string) {
	secret = rand.Text()
	return generation.Occasion{
		At: schema.Micros(time.Now().UnixMicro()), Seed: mathrand.Uint64(),
		Token: registry.Token{Name: firstToken, Role: registry.Admin, Hash: config.HashToken(secret)},
	}, secret
}

func newRun(ctx context.Context, o Operator, keys Keyring, nodes []survey.Node) *run {
	occasion, secret := NewOccasion()
	r := &run{ctx: ctx, o: o, keys: keys, nodes: make(map[topology.NodeID]*survey.Node)}
	r.Occasion = occasion
	r.Call = r.call
	r.Agree = func(plan *generation.Plan, _ generation.Survey) error {
		return keys.Hold(plan.Generation.String(), secret)
	}
	for _, n := range nodes {
		r.Nodes, r.nodes[idOf(n.Name)] = append(r.Nodes, idOf(n.Name)), &n
	}
	return r
}

// finish takes the steps, unless an earlier run took them all and was cut short while it still held its token.
func (r *run) finish(takeSteps func() (*generation.Plan, error)) (string, error) {
	plan, err := r.unadopted()
	if err == nil && plan == nil {
		plan, err = takeSteps()
	}
	if err != nil {
		return "", err
	}
	id := plan.Generation.String()
	hadFirstToken := func(g generation.Summary) bool {
		return g.Generation == plan.Parent && g.Kind != generation.KindUpgraded
	}
	switch {
	case r.keys.Held()[id] == "":
		r.o.Report("The run that began this generation has its token. Copy that cluster.json.")
		return id, nil
	case plan.Kind == generation.KindSalvaged && slices.ContainsFunc(plan.Lineage(), hadFirstToken):
		return id, r.keys.Renew(r.ctx, id)
	}
	return id, r.keys.Adopt(r.ctx, id)
}

// unadopted returns a generation whose token is held, and which every node that saved it has begun, if there is one.
// It returns none if that has since lost a disk that signed it, and needs a salvage of its own.
func (r *run) unadopted() (plan *generation.Plan, _ error) {
	var saved []topology.Generation
	for _, n := range r.Nodes {
		reply, err := r.call(n, generation.Request{Step: generation.Peek})
		if err != nil {
			return nil, fmt.Errorf("%v: %w", n, err)
		}
		if r.o.Held[reply.Current.Name().String()] != "" {
			plan = reply.Current
		}
		saved = append(saved, reply.Next.Name())
	}
	emptied := func(s generation.Signer) bool {
		n := r.nodes[s.Node]
		return n != nil && n.Answered() && n.Incarnation() != uint64(s.Incarnation)
	}
	if plan == nil || slices.Contains(saved, plan.Generation) || r.beyondRecovery && slices.ContainsFunc(plan.Signers, emptied) {
		return nil, nil
	}
	return plan, nil
}

// call sends a step until it is answered. Any may be repeated.
func (r *run) call(id topology.NodeID, step generation.Request) (reply generation.Reply, err error) {
	ctx, patience := r.ctx, stepPatience
	if step.Step == generation.Release { // An operator who interrupts the command must not leave the nodes stopped.
		ctx, patience = context.WithoutCancel(ctx), 0
	}
	for began := time.Now(); ; {
		if reply, err = r.o.obey(ctx, r.nodes[id], step); err == nil {
			return reply, nil
		}
		restarting := step.Step == generation.Peek && connect.CodeOf(err) == connect.CodeFailedPrecondition
		if isFinal(err) && !restarting || time.Since(began) > patience || pause.For(ctx, stepPause) != nil {
			return reply, withoutCode(err)
		}
	}
}

func (o Operator) obey(ctx context.Context, n *survey.Node, step generation.Request) (reply generation.Reply, err error) {
	encoded, err := json.Marshal(step)
	if err != nil {
		return reply, err
	}
	err = o.WithAnyToken(n, func(web *http.Client) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		defer web.CloseIdleConnections()
		response, err := homewardv1connect.NewClusterServiceClient(web, n.URL).Obey(ctx, connect.NewRequest(&pb.ObeyRequest{Step: encoded}))
		if err != nil {
			return err
		}
		return json.Unmarshal(response.Msg.Reply, &reply)
	})
	return reply, err
}

// AwaitGeneration waits until the nodes have restarted into a generation, and permits its first elections without those that it gave up.
func (o Operator) AwaitGeneration(ctx context.Context, id string, patience time.Duration) error {
	var s *survey.Survey
	var err error
	begun := func() bool {
		return err == nil && s.Generation.ID() == id && !slices.ContainsFunc(s.Nodes, func(n survey.Node) bool {
			return n.Generation != id && !slices.Contains(s.Generation.Without, n.Name)
		})
	}
	for began := time.Now(); ; {
		if s, err = o.Take(ctx); begun() {
			break
		}
		if time.Since(began) > patience || pause.For(ctx, stepPause) != nil {
			return errors.Join(fmt.Errorf("generation %s has begun, but not every node has restarted into it: see homeward status", id), err)
		}
	}
	if lost := s.GivenUp(); len(lost) > 0 {
		if _, err := o.Permit(ctx, survey.Recovery{Without: lost, Told: s.Answering()}); err != nil {
			o.Report(strings.ReplaceAll(err.Error(), "\n", "")) // It is given again while shards wait.
		}
	}
	return nil
}

// idOf is for a name that a node gave.
func idOf(name string) topology.NodeID {
	id, _ := topology.ParseNode(name)
	return id
}

// VerifiedThrough returns, for each stopped shard, the time of the newest record that a recovery is sure to keep, or zero.
// If a shard's disks have all been put back to an earlier copy, only the operator can tell, by knowing of a later one.
func (o Operator) VerifiedThrough(ctx context.Context, s *survey.Survey, plan survey.Recovery) map[string]schema.Micros {
	logs, shards := s.KeptLogs(plan.Without), make(map[string]topology.ShardID)
	for _, id := range topology.Shards(len(s.Shards) / 2) {
		shards[id.String()] = id
	}
	replies := make([]generation.Reply, len(logs))
	now := schema.Micros(time.Now().UnixMicro())
	var asking errgroup.Group
	asking.SetLimit(maxAsked)
	for i, log := range logs {
		asking.Go(func() error {
			// A log that cannot be read verifies nothing, and so can only make the time earlier.
			replies[i], _ = o.obey(ctx, &log.Node, generation.Request{Step: generation.Date, Shard: shards[log.Shard], First: log.First, Last: log.Last, Now: now})
			return nil
		})
	}
	_ = asking.Wait()
	newest := make(map[string]schema.Micros)
	for i, log := range logs {
		newest[log.Shard] = max(newest[log.Shard], replies[i].Newest)
	}
	return newest
}
