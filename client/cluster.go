package client

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/api/input"
)

// Cluster says how to reach a cluster. It is the format of cluster.json.
type Cluster struct {
	Token string `json:"token"`
	// OperatorToken is the one that homeward init made. Operators' commands use it at a node that does not know
	// Token, such as one with an empty disk. It can make an admin token, so they keep it in a file of its own,
	// and only a cluster.json of an earlier release has it. A Client never sends it.
	OperatorToken string `json:"operator_token,omitempty"`
	// CA holds, in PEM, the authorities that vouch for nodes with https URLs. If it
	// is empty, the system's are trusted instead.
	CA    string `json:"ca,omitempty"`
	Nodes []Node `json:"nodes"`
}

// Node is one process of a cluster. Only URL is required: a client learns the rest, and the other
// nodes that [Cluster.Trusts], from the first node that answers. If a cluster lists both regions but
// not all of their nodes, a region's others are used once none of its listed nodes answers.
type Node struct {
	Name    string `json:"name"`               // Such as north-1.
	Site    string `json:"site"`               // north, south or witness.
	URL     string `json:"url"`                // Where it serves the API.
	DataDir string `json:"data_dir,omitempty"` // Where it keeps its state. Clients ignore it.
}

// LoadCluster reads a cluster.json, such as homeward token create --out writes for a client.
func LoadCluster(path string) (Cluster, error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return Cluster{}, fmt.Errorf("read the cluster file: %w", err)
	}
	cluster, err := parseCluster(text)
	if err != nil {
		return Cluster{}, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return cluster, nil
}

func parseCluster(text []byte) (Cluster, error) {
	var cluster Cluster
	if err := json.Unmarshal(text, &cluster); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			err = fmt.Errorf("line %d is not JSON, which has no comments and no comma after a last item: %w", bytes.Count(text[:syntax.Offset], []byte("\n"))+1, err)
		}
		return Cluster{}, err
	}
	return cluster.Checked()
}

// Checked returns the cluster with each value in its one spelling, or what is wrong with it.
// It takes values as people paste them, such as a token with the line end of its file. [New] and [LoadCluster] call it.
func (c Cluster) Checked() (_ Cluster, err error) {
	if len(c.Nodes) == 0 {
		return Cluster{}, errors.New("no nodes are listed: give the URL of at least one")
	}
	if c.Token, err = input.Token(c.Token); err != nil {
		return Cluster{}, err
	}
	if c.OperatorToken, err = input.Token(c.OperatorToken); err != nil {
		return Cluster{}, err
	}
	c.Nodes = slices.Clone(c.Nodes)
	for i := range c.Nodes {
		n := &c.Nodes[i]
		n.Name, n.Site = input.Word(n.Name), input.Word(n.Site)
		if n.URL, err = input.URL(n.URL); err != nil {
			return Cluster{}, err
		}
	}
	c.CA = strings.TrimPrefix(c.CA, "\ufeff")
	if _, err := input.PEM(c.CA); err != nil {
		return Cluster{}, fmt.Errorf("the CA holds no certificate, or a damaged one: %w", err)
	}
	if c.CA != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(c.CA)) {
		return Cluster{}, errors.New("the CA holds no certificate: give the text of the cluster's ca.crt")
	}
	return c, nil
}

// Trusts reports whether the token may go to a URL that a node has named: TLS will prove who listens there, or
// Nodes lists it. A node without TLS knows the others by addresses on its own loopback. To a client that
// comes through a tunnel, even one on the node's own port, those belong to whatever runs on the client's host.
func (c Cluster) Trusts(url string) bool {
	return strings.HasPrefix(spell(url), "https://") || slices.ContainsFunc(c.Nodes, func(n Node) bool { return spell(n.URL) == spell(url) })
}

// spell returns a URL in the form in which two can be compared. One that is malformed stays so, and fails when it is dialled.
func spell(url string) string {
	spelt, _ := input.URL(url)
	return cmp.Or(spelt, url)
}

// TLS returns new settings that trust the cluster's CA, or the system's if it has none.
func (c Cluster) TLS() *tls.Config {
	config := new(tls.Config)
	if c.CA != "" {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM([]byte(c.CA)) // If it holds none, nobody is trusted.
	}
	return config
}

// HTTPClient is for calling one node through the generated API, with no routing and
// no retries. It trusts the cluster's CA, and sends the token with every request.
func (c Cluster) HTTPClient() *http.Client {
	base := &http.Transport{TLSClientConfig: c.TLS(), TLSHandshakeTimeout: dialTimeout, IdleConnTimeout: maxIdle, DisableCompression: true}
	base.DialContext = dialTCP
	return &http.Client{
		Transport: bearer{base, c.Token},
		// The token must not follow a redirect to somewhere else.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// bearer adds a token to each request.
type bearer struct {
	*http.Transport
	token string
}

func (b bearer) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+b.token)
	return b.Transport.RoundTrip(request)
}
