// Package survey gives an operator one picture of a cluster, put together from
// what each of its nodes says, and checks a recovery against that picture.
//
// It uses only the public API. The nodes answer at slightly different moments, so
// a survey describes a cluster and proves nothing about it: the nodes themselves
// keep every safety rule.
package survey

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
)

// Survey is a cluster at about one moment.
type Survey struct {
	Nodes    []Node  `json:"nodes"` // The members, in order of name.
	Shards   []Shard `json:"shards"`
	Links    []Link  `json:"links"`              // Between the sites.
	Emptied  string  `json:"emptied,omitempty"`  // A region that should own nothing.
	Protocol uint32  `json:"protocol,omitempty"` // The version in force: the newest that any node has heard of.
	Origin   *Origin `json:"origin,omitempty"`   // Nil unless it was restored from a backup.
	// Generation is that of the nodes, or the latest if they differ.
	Generation Generation `json:"generation,omitzero"`
	Stores     []Store    `json:"stores,omitempty"`
	// BackupAgeSeconds is nil if no node that answered has heard of a backup since it started.
	BackupAgeSeconds *int64 `json:"backup_age_s,omitempty"`

	tokenIsHeld bool     // The generation's token has been made, and is not yet in the operator's file.
	cluster     string   // Its id.
	wasFounded  bool     // The operator's file has had a generation's token.
	unlisted    []string // Nodes that the operator's file names, that are silent, and that are neither members nor known to have been.
	removed     []Node   // See outsiders.
	noRecovery  error    // See RuleOutRecovery.
	byURL       bool     // The operator gave no file, so nothing says which nodes to expect.
}

// IsOf reports whether Take found the cluster that has this id.
func (s *Survey) IsOf(cluster string) bool { return s.cluster == cluster }

// Node is what one node said, or why it said nothing.
type Node struct {
	Name     string `json:"name"`
	Site     string `json:"site"`
	URL      string `json:"url"`
	Problem  string `json:"problem,omitempty"` // Empty if it answered.
	Heard    bool   `json:"heard"`             // By some other node that answered.
	Draining bool   `json:"draining,omitempty"`

	Generation string `json:"generation,omitempty"` // Empty if its disk is, or if nobody can tell.
	// Foreign means that its generation is not the survey's. It then counts as not having answered.
	Foreign bool `json:"foreign,omitempty"`
	Stopped bool `json:"stopped,omitempty"` // By homeward found or salvage.

	Release     string     `json:"release,omitempty"`
	Speaks      uint32     `json:"protocol,omitempty"` // The newest version that its release does.
	Boot        uint64     `json:"-"`
	Ready       bool       `json:"ready"`
	NotReady    string     `json:"not_ready,omitempty"` // Why not.
	Owns        int        `json:"owns"`                // Shards.
	Replicas    int        `json:"replicas"`
	Unvouched   int        `json:"unvouched"`           // Replicas that neither vote nor answer yet.
	LostData    bool       `json:"lost_data,omitempty"` // And has yet to get all of it back.
	CatchingUp  *CatchUp   `json:"catching_up,omitempty"`
	DiskFound   string     `json:"disk_found,omitempty"`
	Verifying   *Verifying `json:"verifying,omitempty"` // Nil once its disk is verified.
	LogBytes    int64      `json:"log_bytes"`
	BudgetBytes int64      `json:"budget_bytes,omitempty"`
	FreeBytes   int64      `json:"free_bytes,omitempty"`
	DiskFull    bool       `json:"disk_full,omitempty"`
	// FullInSeconds is how long its disk, or a witness's budget, lasts at its recent rate. It is zero if that is not filling.
	FullInSeconds int64 `json:"full_in_s,omitempty"`
	// Slow is disk, cpu or links if the node has stepped aside. It may be another node's word.
	Slow       string `json:"slow,omitempty"`
	SyncMillis int64  `json:"sync_ms"`
	LateMillis int64  `json:"turn_lateness_ms"` // How long an event waits because the node is not running.

	CannotHear []string `json:"cannot_hear,omitempty"` // By any path.
	// Relays lists, for each node that passes this one's frames on, the peers that they go to.
	Relays map[string][]string `json:"relays,omitempty"`

	status        *pb.GetStatusResponse // Nil if it did not answer.
	timedOut      bool
	untrusted     bool           // It was not asked. See errNotTrusted.
	outdated      bool           // It is running. See errOutdated.
	spare         int32          // Which of the surveyor's tokens it accepted. Zero is the cluster's own.
	next          *pb.Generation // One that it has saved, and not begun.
	unlisted      bool           // The list of members lacks it. See outsiders.
	ownsElsewhere bool           // It is foreign, and owns shards of its own generation.
}

// Answered reports whether the node gave its status.
func (n *Node) Answered() bool { return n.status != nil }

// Incarnation is that of its disk, or zero if it did not answer.
func (n *Node) Incarnation() uint64 { return n.status.GetDisk().GetIncarnation() }

// Silent reports whether the node neither answers nor is heard.
func (n *Node) Silent() bool { return !n.Answered() && !n.Heard }

// Of is the survey of a cluster whose nodes have been asked in some other way. It
// takes the list of nodes from the best informed, as Take does, and those with none as silent.
func Of(statuses ...*pb.GetStatusResponse) *Survey {
	var answering, nodes []Node
	for _, status := range statuses {
		answering = append(answering, Node{status: status})
	}
	informed := newest(statuses[0], answering)
	for _, listed := range informed.Nodes {
		n := Node{Name: listed.Name, Site: listed.Site, URL: listed.Url, Draining: listed.Draining, Problem: "no answer"}
		if i := slices.IndexFunc(statuses, func(s *pb.GetStatusResponse) bool { return s.Node == n.Name }); i >= 0 {
			n.Problem, n.status = "", statuses[i]
		}
		nodes = append(nodes, n)
	}
	survey := summarize(nodes)
	survey.notePlacement(informed)
	return survey
}

// Surveyor asks the nodes of one cluster.
type Surveyor struct {
	Cluster client.Cluster // One node that answers is enough to find the rest.
	Timeout time.Duration  // How long to wait for each node.
	// Held has the tokens, by generation, that a found or a salvage made and has yet to put in the cluster file.
	Held map[string]string
	// Former has the tokens of earlier generations, for nodes that are still of those.
	Former []string
	// NeverAsOperator has the cluster's OperatorToken only countersign, and never stand in for a token that a node refuses.
	NeverAsOperator bool
}

// Take asks every node at once. It fails only if none answers.
func (s Surveyor) Take(ctx context.Context) (*Survey, error) {
	contacts := s.askContacts(ctx)
	first := slices.IndexFunc(contacts, func(n Node) bool { return n.Answered() })
	if first < 0 {
		return nil, errNoAnswer(contacts)
	}
	// The contact points may all have an old registry, so ask the members that they list for a newer one.
	var listed *pb.GetStatusResponse
	nodes := contacts
	for next, round := newest(contacts[first].status, contacts), 0; next != listed && round < maxAttempts; next, round = newest(listed, nodes), round+1 {
		listed, nodes = next, listMembers(next, nodes)
		s.askAll(ctx, nodes)
	}
	s.preferOwnAddresses(ctx, nodes, listed)
	for i := range nodes {
		nodes[i].checkIdentity(listed.Cluster)
	}
	forgotten, removed := outsiders(listed, contacts)
	survey := summarize(inOrder(append(nodes, forgotten...)))
	survey.removed = removed
	survey.notePlacement(listed)
	survey.cluster, survey.tokenIsHeld = listed.Cluster, s.Held[survey.Generation.ID()] != ""
	survey.wasFounded = s.Cluster.OperatorToken != ""
	survey.byURL = !slices.ContainsFunc(s.Cluster.Nodes, func(n client.Node) bool { return n.Name != "" })
	for _, contact := range contacts {
		accountedFor := slices.Contains(listed.RemovedNodes, contact.Name) || survey.Generation.gaveUp(contact.Name)
		if contact.Name != "" && !contact.Answered() && survey.Node(contact.Name) == nil && !accountedFor {
			survey.unlisted = append(survey.unlisted, contact.Name)
		}
	}
	return survey, nil
}

// maxAttempts bounds how often the contact points are asked while none answers in time, and how many lists of members are followed.
const maxAttempts = 5

// askContacts asks again if none answers and some are only slow: the operator's own machine may have stalled.
func (s Surveyor) askContacts(ctx context.Context) (contacts []Node) {
	for range maxAttempts {
		contacts = nil
		for _, n := range s.Cluster.Nodes {
			contacts = append(contacts, Node{Name: n.Name, URL: n.URL})
		}
		s.askAll(ctx, contacts)
		answered := slices.ContainsFunc(contacts, func(n Node) bool { return n.Answered() })
		slow := slices.ContainsFunc(contacts, func(n Node) bool { return n.timedOut })
		if answered || !slow || ctx.Err() != nil {
			break
		}
	}
	return contacts
}

// RegistryPosition returns that of the newest registry that a node has shown.
func (s *Survey) RegistryPosition() (newest uint64) {
	for _, n := range s.Nodes {
		newest = max(newest, n.status.GetRegistryPosition())
	}
	return newest
}

// newest returns the status with the newest registry of a cluster's present generation, given one of that cluster's.
func newest(status *pb.GetStatusResponse, nodes []Node) *pb.GetStatusResponse {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !n.Answered() || n.status.Cluster != status.Cluster })
	present := presentGeneration(nodes)
	if own := (Generation{status.Generation}); own.ID() != present.ID() && (present.IsZero() || own.descendsFrom(present.ID())) {
		return status
	}
	for _, n := range nodes {
		if n.generation().ID() == present.ID() && (status.Generation.GetId() != present.ID() || n.status.RegistryPosition > status.RegistryPosition) {
			status = n.status
		}
	}
	return status
}

// listMembers lists the members, keeping what the contact points have already said.
func listMembers(status *pb.GetStatusResponse, contacts []Node) []Node {
	var nodes []Node
	for _, listed := range status.Nodes {
		n := Node{URL: listed.Url}
		for _, contact := range contacts {
			if !n.Answered() && (contact.status.GetNode() == listed.Name || contact.Name == listed.Name || contact.URL == listed.Url) {
				n = contact
			}
		}
		n.Name, n.Site, n.Draining = listed.Name, listed.Site, listed.Draining
		nodes = append(nodes, n)
	}
	return nodes
}

// preferOwnAddresses is for the members that answered at a contact point with no name. That may be a load balancer, which would
// give the next call to another node. So it is kept only for a member that cannot be reached at the address that is listed.
func (s Surveyor) preferOwnAddresses(ctx context.Context, members []Node, listed *pb.GetStatusResponse) {
	direct := slices.Clone(members)
	for i, n := range members {
		if own := listed.Nodes[i].Url; n.Answered() && n.URL != own && slices.ContainsFunc(s.Cluster.Nodes, func(c client.Node) bool { return c.Name == "" && c.URL == n.URL }) {
			direct[i] = Node{Name: n.Name, URL: own}
		}
	}
	s.askAll(ctx, direct)
	for i := range direct {
		if direct[i].checkIdentity(listed.Cluster); direct[i].Answered() {
			members[i].URL = direct[i].URL
		}
	}
}

// askAll asks the nodes that have not been asked yet.
func (s Surveyor) askAll(ctx context.Context, nodes []Node) {
	var wg sync.WaitGroup
	for i := range nodes {
		if n := &nodes[i]; !n.Answered() && n.Problem == "" {
			wg.Go(func() {
				var err error
				if n.status, err = s.ask(ctx, n); err != nil {
					n.Problem = s.explain(err)
					n.untrusted = errors.Is(err, errNotTrusted)
					n.outdated = errors.Is(err, errOutdated)
					n.timedOut = connect.CodeOf(err) == connect.CodeDeadlineExceeded
				}
			})
		}
	}
	wg.Wait()
}

// checkIdentity discards the answer if some other node or cluster is at the node's address.
func (n *Node) checkIdentity(cluster string) {
	if n.Answered() && (n.status.Cluster != cluster || n.status.Node != n.Name) {
		n.Problem = fmt.Sprintf("its address is taken by %s of cluster %s", n.status.Node, n.status.Cluster)
		n.status = nil
	}
}

func (s Surveyor) service(n *Node) homewardv1connect.ClusterServiceClient {
	return homewardv1connect.NewClusterServiceClient(s.HTTPClient(n), n.URL)
}

// request leaves no connection behind, since each call has a client of its own.
func request[M any](message *M) *connect.Request[M] {
	req := connect.NewRequest(message)
	req.Header().Set("Connection", "close")
	return req
}

// explain drops the layers of an error that only repeat the address.
func (s Surveyor) explain(err error) string {
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		return fmt.Sprintf("no answer in %v", s.Timeout)
	}
	if errors.Is(err, errNotTrusted) {
		return errNotTrusted.Error()
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return "its certificate is from an unknown authority: use the cluster's own cluster.json, or pass --ca ca.crt"
	}
	if strings.Contains(err.Error(), "400 Bad Request") {
		return "it refused plain HTTP: use https://"
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network.Err.Error()
	}
	return err.Error()
}

func errNoAnswer(contacts []Node) error {
	var problems strings.Builder
	for _, n := range contacts {
		fmt.Fprintf(&problems, "\n  %s: %s", n.URL, n.Problem)
	}
	return fmt.Errorf("no node gave its status: check that the cluster is running, and that the token is its own%s", &problems)
}
