package h2

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Field is a header or a trailer. Its name is in lower case.
type Field = hpack.HeaderField

// Head is the start of a request that is well formed.
type Head struct {
	Method, Path, Authority string
	Fields                  []Field // Without the pseudo-headers. Other requests may share them.
	// Note, unless nil, is a place that is shared with later heads which are the same in every field.
	// Session.Offer may keep there what follows from those fields alone.
	Note *any

	length            int64 // Of the body, or -1 if that is not known.
	announcesTrailers bool
	expectsContinue   bool
}

// parse reports whether a request is well formed. headerBlock has checked each field by itself.
// Calls and handlers both come through here, so they cannot differ on which requests exist.
func (h *Head) parse(f *http2.MetaHeadersFrame) bool {
	*h = Head{Method: f.PseudoValue("method"), Path: f.PseudoValue("path"), Authority: f.PseudoValue("authority"), Fields: f.RegularFields(), length: -1}
	var hosts, encodings int
	for _, field := range h.Fields {
		switch field.Name {
		case "content-length":
			n, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || h.length >= 0 && h.length != int64(n) {
				return false
			}
			h.length = int64(n)
		case "host":
			hosts++
			if h.Authority == "" {
				h.Authority = field.Value
			}
			if hosts > 1 || field.Value != h.Authority {
				return false
			}
		case "te":
			encodings++
			if encodings > 1 || field.Value != "trailers" && field.Value != "" {
				return false
			}
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false // These belong to HTTP/1.1's connections.
		case "trailer":
			h.announcesTrailers = true
		case "expect":
			if httpguts.HeaderValuesContainsToken([]string{field.Value}, "100-continue") {
				h.expectsContinue = true
			}
		}
	}
	if f.StreamEnded() {
		if h.length > 0 {
			return false
		}
		h.length = 0
	}

	scheme := f.PseudoValue("scheme")
	switch {
	case f.PseudoValue("protocol") != "", !httpguts.ValidHostHeader(h.Authority):
		return false
	case h.Method == http.MethodConnect:
		return h.Path == "" && scheme == "" && f.PseudoValue("authority") != ""
	case h.Method == "", scheme != "https" && scheme != "http":
		return false
	}
	return isPlain(h.Path) || h.url() != nil
}

// isPlain spares the usual path from being parsed. Of what headerBlock lets
// through, only an escape or a tab can make an absolute path invalid.
func isPlain(path string) bool {
	return strings.HasPrefix(path, "/") && !strings.ContainsAny(path, "%\t")
}

// url returns nil if the path is invalid.
func (h *Head) url() *url.URL {
	if h.Method == http.MethodConnect {
		return &url.URL{Host: h.Authority}
	}
	if h.Path != "*" && !strings.HasPrefix(h.Path, "/") {
		return nil
	}
	u, _ := url.ParseRequestURI(h.Path)
	return u
}

// request returns the head as net/http would have it.
func (h *Head) request() *http.Request {
	header := make(http.Header, len(h.Fields))
	for _, field := range h.Fields {
		header.Add(field.Name, field.Value)
	}
	delete(header, "Host")
	delete(header, "Trailer")
	if h.expectsContinue {
		delete(header, "Expect")
	}
	if crumbs := header["Cookie"]; len(crumbs) > 1 {
		header.Set("Cookie", strings.Join(crumbs, "; "))
	}
	r := &http.Request{Method: h.Method, URL: h.url(), RequestURI: h.Path, Host: h.Authority, Header: header, ContentLength: h.length, Proto: "HTTP/2.0", ProtoMajor: 2}
	if h.Method == http.MethodConnect {
		r.RequestURI = h.Authority
	}
	return r
}
