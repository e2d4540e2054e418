package lean

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
)

// stub calls one node through a library.
type stub interface {
	// invoke makes one call. An error that the node sent is a *connect.Error.
	invoke(context.Context, messages) error
	// ready makes one health check. It returns an error if the node gave no answer.
	ready(context.Context) (bool, error)
	close()
}

// dial returns a stub for a node, without waiting for it.
type dial func(cluster client.Cluster, url string) stub

// overHTTP2 posts JSON through net/http, in HTTP/2. That is what net/http chooses for any
// real cluster, whose URLs begin with https. On a plain port it has to be told.
func overHTTP2(cluster client.Cluster, url string) stub {
	pings := &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 2 * time.Second}
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: pings}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	if strings.HasPrefix(url, "http://") {
		transport.DialContext = dialGathering
	}
	return newJSONStub(cluster, url, transport)
}

// overHTTP1 is overHTTP2 with a connection for each call that is open. So many senders share the process's files.
func overHTTP1(senders int) dial {
	// Past the limit on open files every call would fail. A local cluster's relay has the
	// same limit, and needs two files for each connection.
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // If it fails, the usual limit stands.
	return func(cluster client.Cluster, url string) stub {
		most := max(int(min(files.Cur*9/20, 24_000))/len(cluster.Nodes)/senders, 1)
		return newJSONStub(cluster, url, &http.Transport{MaxConnsPerHost: most, MaxIdleConnsPerHost: most})
	}
}

type jsonStub struct {
	url, authorization string
	http               *http.Client
}

func newJSONStub(cluster client.Cluster, url string, transport *http.Transport) jsonStub {
	transport.TLSClientConfig = cluster.TLS()
	return jsonStub{url: url, authorization: "Bearer " + cluster.Token, http: &http.Client{Transport: transport}}
}

func (s jsonStub) invoke(ctx context.Context, m messages) error {
	body, err := marshalJSON(m.request)
	if err != nil {
		return err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url+m.procedure, bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Content-Type", "application/json")
	post.Header.Set("Authorization", s.authorization)
	answer, body, err := s.do(post)
	if err != nil {
		return err
	}
	return pushback(unmarshalAnswer(answer.StatusCode, body, m.response), answer.Header.Get(pushbackHeader))
}

// unmarshalAnswer reads an answer. An error that the node sent is a *connect.Error.
func unmarshalAnswer(status int, body []byte, response proto.Message) error {
	if status == http.StatusOK {
		return unmarshal(body, response)
	}
	var refusal struct {
		Code    connect.Code
		Message string
	}
	if json.Unmarshal(body, &refusal) != nil || refusal.Code == 0 {
		return fmt.Errorf("the answer was %d, with no code", status) // Perhaps from a proxy.
	}
	return connect.NewError(refusal.Code, errors.New(refusal.Message))
}

func (s jsonStub) ready(ctx context.Context) (bool, error) {
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+"/readyz", nil)
	if err != nil {
		return false, err
	}
	answer, _, err := s.do(get)
	return err == nil && answer.StatusCode == http.StatusOK, err
}

func (s jsonStub) do(request *http.Request) (_ *http.Response, body []byte, err error) {
	response, err := s.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response, body, err
}

func (s jsonStub) close() { s.http.CloseIdleConnections() }
