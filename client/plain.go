package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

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
	head []byte // Up to the value of Content-Length.
	err  error  // If the node's URL is not one.
}

func newPlainBets(p *pool, node string) *plainBets {
	u, err := url.Parse(node + homewardv1connect.BetServicePlaceBetProcedure)
	if err != nil {
		return &plainBets{err: err}
	}
	head := bytes.NewBufferString(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\n", u.RequestURI(), u.Host))
	err = http.Header{"Authorization": p.client.authorization, "Content-Type": {"application/json"}}.Write(head)
	return &plainBets{pool: p, url: u, head: append(head.Bytes(), "Content-Length: "...), err: err}
}

func (p *plainBets) place(ctx context.Context, bet *v1.PlaceBetRequest) (*v1.PlaceBetResponse, error) {
	if p.err != nil {
		return nil, p.err
	}
	buffer, err := codec.AppendJSON(make([]byte, 0, 512), bet)
	if err != nil {
		return nil, err
	}
	response, err := p.pool.call(ctx, p.url, func(w *bufio.Writer) error {
		request := strconv.AppendInt(append(w.AvailableBuffer(), p.head...), int64(len(buffer)), 10)
		_, err := w.Write(append(append(request, "\r\n\r\n"...), buffer...))
		return err
	})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 || response.ContentLength > maxPlainAnswer {
		// Connect knows how to read an error, and whatever a proxy may send.
		reader := homewardv1connect.NewBetServiceClient(received{response}, "http://node", connect.WithProtoJSON(), connect.WithReadMaxBytes(maxResponseBytes))
		return unary(ctx, reader.PlaceBet, bet)
	}
	buffer = append(buffer[:0], make([]byte, response.ContentLength)...)
	if _, err := io.ReadFull(response.Body, buffer); err != nil {
		return nil, err
	}
	answer := new(v1.PlaceBetResponse)
	return answer, codec.ReadJSON(buffer, answer, protojson.UnmarshalOptions{DiscardUnknown: true})
}

// received is a connect.HTTPClient that sends nothing, because it has the response.
type received struct{ response *http.Response }

func (r received) Do(*http.Request) (*http.Response, error) { return r.response, nil }
