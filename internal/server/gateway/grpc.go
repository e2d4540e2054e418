package gateway

import (
	"net/http"
	"strings"

	"connectrpc.com/connect"
)

// This file does what gRPC's specifications ask of a server, and Connect leaves undone.
// They are PROTOCOL-HTTP2.md and statuscodes.md of grpc/grpc, and gRFC A6, on retries.

const (
	statusTrailer = "Grpc-Status"
	// pushbackTrailer tells a library with a retry or hedging policy how long to wait.
	pushbackTrailer = "Grpc-Retry-Pushback-Ms"
)

var noSuchMethod = failure{code: connect.CodeUnimplemented, detail: "this node has no such method: reflection lists those that it has"}

// speaksGRPC is false for gRPC-Web, whose trailers are part of the body.
func (x *exchange) speaksGRPC() bool {
	media, _, _ := strings.Cut(x.request.Header.Get("Content-Type"), "+")
	return x.request.ProtoMajor == 2 && media == "application/grpc"
}

// translateNotFound replaces the page that a router writes for an unknown path.
func (x *exchange) translateNotFound() {
	if x.status == http.StatusNotFound && x.speaksGRPC() {
		x.status, x.answer = 0, x.answer[:0]
		x.refuse(noSuchMethod)
	}
}

// claimNoCompression is needed because Connect names any compression that the client accepts, though no answer is
// ever compressed. gRPC's C core 1.51, and so Debian's Python, crashes if its watch of health is answered so.
func (x *exchange) claimNoCompression() { delete(x.Header(), "Grpc-Encoding") }

// frameAsTrailersOnly has a call that ends without a message answered in one frame, which holds
// its headers and its trailers. A library commits to an attempt as soon as it sees headers
// by themselves, and then never retries, whatever the status that follows. It reports whether this is such a call.
func (x *exchange) frameAsTrailersOnly() bool {
	h := x.Header()
	ended := h[statusTrailer] != nil || h[http.TrailerPrefix+statusTrailer] != nil
	if !ended || !x.speaksGRPC() {
		return false
	}
	delete(h, "Trailer")
	for key, values := range h {
		if name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix); isTrailer {
			delete(h, key)
			h[name] = values
		}
	}
	return true
}
