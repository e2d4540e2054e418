package gateway

import (
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// The media types that a method takes. In all but the first two, each message has a prefix.
var (
	bareTypes   = []string{"application/json", "application/proto"}
	grpcTypes   = []string{"application/grpc", "application/grpc+proto", "application/grpc+json", "application/grpc-web", "application/grpc-web+proto", "application/grpc-web+json"}
	callTypes   = slices.Concat(bareTypes, grpcTypes)
	streamTypes = slices.Concat([]string{"application/connect+json", "application/connect+proto"}, grpcTypes)
)

// mediaType returns the one of accepted that a Content-Type header names, or "".
func mediaType(header string, accepted []string) string {
	if slices.Contains(accepted, header) {
		return header
	}
	name, parameters, err := mime.ParseMediaType(header)
	charset, stated := parameters["charset"]
	if err != nil || stated && !strings.EqualFold(charset, "utf-8") || !slices.Contains(accepted, name) {
		return ""
	}
	return name
}

// refuseMediaType says what to send. Connect would answer with a status alone, and
// curl's -d sends a form's type unless it is told otherwise.
func (x *exchange) refuseMediaType(accepted []string) {
	x.Header().Set("Accept-Post", strings.Join(accepted, ", "))
	x.WriteHeader(http.StatusUnsupportedMediaType)
	x.refuse(failure{code: connect.CodeInvalidArgument, detail: fmt.Sprintf(
		`this method does not take the Content-Type %q: send the header "Content-Type: %s" with JSON, or use gRPC`,
		convert.Truncate(x.request.Header.Get("Content-Type"), convert.MaxEchoBytes), accepted[0])})
}
