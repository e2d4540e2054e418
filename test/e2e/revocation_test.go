package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func (c *cluster) newToken(name, role string) (secret string) {
	c.t.Helper()
	words := strings.Fields(c.operate("token create " + name + " --role " + role + " --timeout 5s"))
	return words[len(words)-1]
}

// sendAs returns once a call is in the node's socket. The function that it returns waits for the answer.
func (c *cluster) sendAs(token, node, method, body string) func() (status int, answer []byte) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.node(node).URL, "http://"))
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "POST /homeward.v1.%s HTTP/1.1\r\nHost: n\r\nContent-Type: application/json\r\n"+
		"Authorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", method, token, len(body), body)
	must(c.t, err)
	return func() (int, []byte) {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(c.t, err)
		answer, err := io.ReadAll(response.Body)
		must(c.t, err)
		return response.StatusCode, answer
	}
}

func TestARevokedTokenChangesNothingThroughANodeThatMissedIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for leases to run out")
	}
	for fault, cure := range map[string][]string{"cut": {"heal", ""}, "pause": {"resume", "south-2"}} {
		t.Run(fault, func(t *testing.T) {
			c := start(t, rig.Options{})
			stolen := c.newToken("stolen", "admin")
			c.fault(fault, "south-2")
			c.mustRefuse("token revoke stolen", "[south-2] have not confirmed", "No node takes a bet")

			answers := map[string]func() (int, []byte){}
			for method, body := range map[string]string{
				placeBet:                    fmt.Sprintf(`{"market":%q,"account":"ana","requestId":"late","bet":{"selection":1,"side":"SIDE_BACK","price":250,"stake":"100"}}`, derby),
				"AccessService/CreateToken": `{"token":{"name":"heir","role":"admin"}}`,
			} {
				answers[method] = c.sendAs(stolen, "south-2", method, body)
			}
			c.fault(cure[0], cure[1])
			for method, answer := range answers {
				if status, body := answer(); status == http.StatusOK {
					t.Errorf("%s got %s", method, body)
				}
			}
			c.accept("south-2", derby) // Other tokens can use the node again.
			c.operate("token revoke stolen", "Every node refuses it")
		})
	}
}

// The calls wait in its sockets, and so reach it before any word from its peers.
func TestANodeThatWasPausedShowsARevokedTokenNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for leases to run out")
	}
	c := start(t, rig.Options{})
	stolen := c.newToken("stolen", "read")
	read := fmt.Sprintf(`{"market":%q,"limit":10,"consistency":"CONSISTENCY_LOCAL"}`, derby)
	answered := func(token string) error {
		status, body := c.sendAs(token, "south-2", readMarket, read)()
		return expect(status == http.StatusOK, "got %s", body)
	}
	await(t, "south-2 to take the token", func() error { return answered(stolen) })
	c.fault("pause", "south-2")
	c.mustRefuse("token revoke stolen", "[south-2] have not confirmed", "No node takes a bet")
	var answers []func() (int, []byte)
	for range 20 {
		answers = append(answers, c.sendAs(stolen, "south-2", readMarket, read))
	}
	c.fault("resume", "south-2")
	for _, answer := range answers {
		if status, body := answer(); status == http.StatusOK {
			t.Fatalf("it got %s", body)
		}
	}
	await(t, "another token to read there", func() error { return answered(c.rig.Cluster().Token) })
}
