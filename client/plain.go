package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// maxPlainAnswer is several times the longest answer to a bet.
const maxPlainAnswer = 4 << 10

// plainBets places each bet as curl would: one POST of JSON, and one answer. All
// its requests have the same head, so it writes that out once.
type plainBets struct {
	pool *pool
	url  *url.URL
	head codec.Head
	err  error // If the node's URL is not one.
}

func newPlainBets(p *pool, node string) *plainBets {
	u, err := url.Parse(node + homewardv1connect.BetServicePlaceBetProcedure)
	if err != nil {
		return &plainBets{err: err}
	}
	head := bytes.NewBufferString(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\n", u.RequestURI(), u.Host))
	err = http.Header{"Authorization": p.client.authorization, "Content-Type": {"application/json"}}.Write(head)
	return &plainBets{pool: p, url: u, head: codec.NewHead(head.String()), err: err}
}

func (p *plainBets) place(ctx context.Context, bet *v1.PlaceBetRequest) (*v1.PlaceBetResponse, error) {
	if p.err != nil {
		return nil, p.err
	}
	body, err := codec.AppendJSON(make([]byte, 0, 256), bet)
	if err != nil {
		return nil, err
	}
	conn, err := p.pool.take(p.url)
	if err != nil {
		return nil, err
	}
	conn.send(ctx, func(w *bufio.Writer) error {
		_, err := w.Write(p.head.Append(w.AvailableBuffer(), body))
		return err
	})
	if answer, ok := takeUsualAnswer(conn.buffers.Reader); ok {
		defer p.pool.putBack(conn)
		return readAnswer(answer)
	}
	return p.receive(ctx, conn, bet)
}

// takeUsualAnswer consumes a response that arrives whole and begins as a node's do.
// The body that it returns is good until the next read.
func takeUsualAnswer(in *bufio.Reader) (body []byte, ok bool) {
	_, _ = in.Peek(1) // If this fails, so will the next read.
	arrived, _ := in.Peek(in.Buffered())
	size, length, ok := codec.AnswerHead.Match(arrived)
	if !ok || size+length != len(arrived) {
		return nil, false
	}
	_, _ = in.Discard(len(arrived))
	return arrived[size:], true
}

// receive reads any other response.
func (p *plainBets) receive(ctx context.Context, conn *pooledConn, bet *v1.PlaceBetRequest) (*v1.PlaceBetResponse, error) {
	response, err := p.pool.receive(conn)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 || response.ContentLength > maxPlainAnswer {
		// Connect knows how to read an error, and whatever a proxy may send.
		reader := homewardv1connect.NewBetServiceClient(received{response}, "http://node", connect.WithProtoJSON(), connect.WithReadMaxBytes(maxResponseBytes))
		return unary(ctx, reader.PlaceBet, bet)
	}
	body := make([]byte, response.ContentLength)
	if _, err := io.ReadFull(response.Body, body); err != nil {
		return nil, err
	}
	return readAnswer(body)
}

func readAnswer(body []byte) (*v1.PlaceBetResponse, error) {
	answer := new(v1.PlaceBetResponse)
	return answer, codec.ReadJSON(body, answer, protojson.UnmarshalOptions{DiscardUnknown: true})
}

// received is a connect.HTTPClient that sends nothing, because it has the response.
type received struct{ response *http.Response }

func (r received) Do(*http.Request) (*http.Response, error) { return r.response, nil }
