package archive_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

func openBucket(t *testing.T, serve http.HandlerFunc) archive.Store {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 10:00:00 GMT")
		serve(w, r)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "user")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "password")
	return open(t, "s3://ledger?region=here&endpoint="+server.URL)
}

func TestAnAnswerInChunksIsReadWholeOrFails(t *testing.T) {
	content := bytes.Repeat([]byte("entry"), 1000)
	s := openBucket(t, func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(content)
		if _ = http.NewResponseController(w).Flush(); r.URL.Path == "/ledger/cut" {
			panic(http.ErrAbortHandler)
		}
	})
	if got, err := s.Read(t.Context(), "whole", 0, 1<<20); err != nil || !bytes.Equal(got, content) {
		t.Errorf("it read %d bytes of %d: %v", len(got), len(content), err)
	}
	if _, err := s.Read(t.Context(), "cut", 0, 1<<20); err == nil {
		t.Error("an answer that broke off passed for the end of the file")
	}
}

func TestAnUploadHasTheChecksumThatObjectLockRequires(t *testing.T) {
	content := []byte("entry")
	sum := md5.Sum(content)
	s := openBucket(t, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	must(t, s.Write(t.Context(), "file", archive.Bytes(content)))
}

func TestAnAddressThatCouldNotBeOpenedIsRefused(t *testing.T) {
	_, err := archive.ParseAddress("s3://ledger?endpoint=http://:9000")
	mustSay(t, err, "Endpoint")
}
