package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/api/lookup"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
)

// errNotTrusted is why a node was not called.
var errNotTrusted = errors.New("not asked, since no TLS proves who listens at its URL: give that URL too, or the cluster.json")

// errOutdated is why a node's answer was set aside.
var errOutdated = errors.New("too old for this program: use that release's, or upgrade as CHANGELOG.md says")

// HTTPClient is how every command calls a node, with the token that the node accepted.
// It sends nothing to a URL that the cluster does not trust with a token.
func (s Surveyor) HTTPClient(n *Node) *http.Client {
	return s.clientWith(n, atomic.LoadInt32(&n.spare))
}

func (s Surveyor) clientWith(n *Node, token int32) *http.Client {
	if !s.Cluster.Trusts(n.URL) {
		return &http.Client{Transport: refusing{}}
	}
	operatorToken := cmp.Or(s.Cluster.OperatorToken, s.Cluster.Token) // Until found has finished, the file's own token is init's.
	s.Cluster.Token = s.tokens()[token]
	web := s.Cluster.HTTPClient()
	web.Transport = countersigning{web.Transport.(idleCloser), operatorToken}
	return web
}

// CountersignHeader carries the operator's token beside another, on a call to ClusterService.Obey.
const CountersignHeader = "Homeward-Operator-Token"

type idleCloser interface {
	http.RoundTripper
	CloseIdleConnections()
}

// countersigning adds the operator's token to each step of a salvage, which a node that is out of touch takes from no other alone.
type countersigning struct {
	idleCloser
	operatorToken string
}

func (c countersigning) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, homewardv1connect.ClusterServiceObeyProcedure) {
		request = request.Clone(request.Context())
		request.Header.Set(CountersignHeader, c.operatorToken)
	}
	return c.idleCloser.RoundTrip(request)
}

type refusing struct{}

func (refusing) RoundTrip(*http.Request) (*http.Response, error) { return nil, errNotTrusted }

// tokens lists all that the operator has. A token belongs to one generation, and an empty disk knows only the operator's.
func (s Surveyor) tokens() []string {
	tokens := slices.Concat([]string{s.Cluster.Token}, slices.Sorted(maps.Values(s.Held)), s.Former)
	if s.Cluster.OperatorToken != "" && !s.NeverAsOperator { // It may do the least, so it comes last.
		tokens = append(tokens, s.Cluster.OperatorToken)
	}
	return tokens
}

// WithAnyToken makes a call to a node, and makes it again with the next token for as long as the node refuses to know one.
// Several may run at once for one node.
func (s Surveyor) WithAnyToken(n *Node, call func(*http.Client) error) (err error) {
	count, token := int32(len(s.tokens())), atomic.LoadInt32(&n.spare)
	defer func() { atomic.StoreInt32(&n.spare, token) }()
	var denied error
	for range count {
		err = call(s.clientWith(n, token))
		switch code := connect.CodeOf(err); {
		case !connect.IsWireError(err):
			return err
		case code == connect.CodeUnauthenticated, code == connect.CodeUnavailable: // A node that is out of touch says the second, since the token may be new.
		case code == connect.CodePermissionDenied && token != 0: // An empty node may since have joined, and learnt the cluster's own.
			denied = err
		case code == connect.CodePermissionDenied && len(s.Held) > 0: // A node that has entered an unfinished generation wants that one's token.
			denied = err
		default:
			return err
		}
		token = (token + 1) % count
	}
	return cmp.Or(denied, err)
}

// ask starts the node's time once its name is known, since a slow name server is not a silent node.
func (s Surveyor) ask(ctx context.Context, n *Node) (status *pb.GetStatusResponse, err error) {
	if u, err := url.Parse(n.URL); err == nil && s.Cluster.Trusts(n.URL) {
		if _, err := lookup.System.Find(ctx, u.Hostname()); err != nil {
			return nil, err
		}
	}
	err = s.WithAnyToken(n, func(web *http.Client) error {
		ctx, cancel := context.WithTimeout(ctx, s.Timeout)
		defer cancel()
		resp, err := homewardv1connect.NewClusterServiceClient(web, n.URL).GetStatus(ctx, request(&pb.GetStatusRequest{}))
		if err == nil {
			status = resp.Msg
		}
		return err
	})
	// It would pass for a node with an empty disk, since it names no generation.
	if status.GetRelease() != "" && status.GetProtocol().GetNewest() < uint32(protocol.Oldest) {
		return nil, fmt.Errorf("it runs %s, which is %w", status.Release, errOutdated)
	}
	return status, err
}
