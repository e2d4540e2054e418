package gateway

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestALateRevocationSparesTheNextTokenOfThatName(t *testing.T) {
	h := start(t, accept)
	h.createToken("wallet", roleBets)
	r, _ := h.Registry()
	late := fmt.Sprintf(`{"name":"wallet","id":"%d"}`, r.Tokens[0].ID())
	if answer := h.manage("RevokeToken", late); answer.StatusCode != http.StatusOK {
		t.Fatalf("in time, it got %s", answer.body)
	}
	h.createToken("wallet", roleBets)

	wantError(t, h.manage("RevokeToken", late), "failed_precondition", "newer than this request")

	// By name alone, from a caller whose hang-up is seen only once the handler has begun.
	gone, hangUp := context.WithCancel(context.WithValue(t.Context(), exchangeKey{}, &exchange{token: new(registry.Token)}))
	hangUp()
	_, err := accessService{h.server}.RevokeToken(gone, connect.NewRequest(&pb.RevokeTokenRequest{Name: "wallet"}))
	if r, _ = h.Registry(); len(r.Tokens) != 1 {
		t.Errorf("the new token is revoked, and the error is %v", err)
	}
}
