package jsoncall

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// maxBetAnswer is several times the longest answer to a bet.
const maxBetAnswer = 4 << 10

// betPlacer places each bet as curl would: one POST of JSON, and one answer. All
// its requests have the same head, so it writes that out once.
type betPlacer struct {
	pool *connPool
	url  *url.URL
	head codec.Head
	err  error // If the node's URL is not one.
}

func newBetPlacer(p *connPool, node string) *betPlacer {
	u, err := url.Parse(node + homewardv1connect.BetServicePlaceBetProcedure)
	if err != nil {
		return &betPlacer{err: err}
	}
	head := bytes.NewBufferString(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\n", u.RequestURI(), u.Host))
	err = http.Header{"Authorization": p.authorization, "Content-Type": {"application/json"}}.Write(head)
	return &betPlacer{pool: p, url: u, head: codec.NewHead(head.String()), err: err}
}

// betScratch is what a worker uses again for each bet.
type betScratch struct {
	request v1.PlaceBetRequest
	bet     v1.Bet
	body    []byte
}

func (s *betScratch) encode(b *client.Bet) (err error) {
	s.bet = v1.Bet{Selection: b.Selection, Side: b.Side, Price: b.Price, Stake: b.Stake}
	s.request = v1.PlaceBetRequest{Market: b.Market, Account: b.Account, RequestId: b.RequestID, Bet: &s.bet, MarketVersion: b.MarketVersion}
	if !b.NotAfter.IsZero() {
		s.request.NotAfter = timestamppb.New(b.NotAfter)
	}
	s.body, err = codec.AppendJSON(s.body[:0], &s.request)
	return err
}

// place leaves the JSON of the answer in the scratch's body. As a rule it allocates nothing.
func (p *betPlacer) place(ctx context.Context, bet *client.Bet, s *betScratch) error {
	if err := cmp.Or(p.err, s.encode(bet)); err != nil {
		return err
	}
	conn, err := p.pool.take(p.url)
	if err != nil {
		return err
	}
	conn.send(ctx, func(w *bufio.Writer) error {
		_, err := w.Write(p.head.Append(w.AvailableBuffer(), s.body))
		return err
	})
	if answer, ok := takeUsualAnswer(conn.buffers.Reader); ok {
		s.body = append(s.body[:0], answer...)
		p.pool.putBack(conn)
		return nil
	}
	return p.receive(ctx, conn, s)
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
func (p *betPlacer) receive(ctx context.Context, conn *pooledConn, s *betScratch) error {
	response, err := p.pool.receive(conn)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		// Connect knows how to read an error, and whatever a proxy may send.
		reader := homewardv1connect.NewBetServiceClient(received{response}, "http://node", connect.WithProtoJSON(), connect.WithReadMaxBytes(maxResponseBytes))
		_, err := unary(ctx, reader.PlaceBet, &s.request)
		return err
	}
	s.body, err = io.ReadAll(io.LimitReader(response.Body, maxBetAnswer))
	return err
}

func decodeAnswer(body []byte) client.Result {
	var answer v1.PlaceBetResponse
	err := codec.ReadJSON(body, &answer, protojson.UnmarshalOptions{DiscardUnknown: true})
	return client.Result{Receipt: client.Receipt{Record: answer.Record, DurableIn: answer.DurableIn}, Err: err}
}

// received is a connect.HTTPClient that sends nothing, because it has the response.
type received struct{ response *http.Response }

func (r received) Do(*http.Request) (*http.Response, error) { return r.response, nil }
