package archive_test

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

func open(t *testing.T, url string) archive.Store {
	address, err := archive.ParseAddress(url)
	must(t, err)
	s, err := address.Open("north-1")
	must(t, err)
	return s
}

func TestABadURLIsExplainedAndNotRepeated(t *testing.T) {
	for url, advice := range map[string]string{
		"/mnt/archive":                            "file:///FOLDER",
		"file://mnt/archive":                      "three slashes",
		"file:archive":                            "three slashes",
		"s3://key:hunter2@bucket":                 "no key",
		"s3://key:hunter2/x@bucket":               "s3://BUCKET",
		"s3://127.0.0.1:9000/bucket":              "endpoint=",
		"s3://bucket?secret=hunter2":              "no option",
		"s3://bucket?endpoint=127.0.0.1:9000":     "a server's URL",
		"s3://bucket?endpoint=http://a:hunter2@b": "a server's URL",
		"s3://bucket/a&endpoint=http://b":         "put ?",
		"s3://bucket?region=a?endpoint=http://b":  "put &",
		"s3://bucket?region=a&region=hunter2":     "twice",
		"file:///a south=file:///b":               "a comma",
		"s3://bucket?credentials=keys":            "whole path",
	} {
		_, err := archive.ParseAddress(url)
		if mustSay(t, err, advice); strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%v shows the secret", err)
		}
	}
}

// roomy is the real file system, however full its disk is.
type roomy struct{ files.FS }

func (roomy) Space(string) (free, size uint64, _ error) { return 1 << 40, 1 << 40, nil }

func TestAFolderIsNeverMadeOrFilledAndHasNoHalfFiles(t *testing.T) {
	root, ctx := filepath.Join(t.TempDir(), "share"), t.Context()
	s := archive.NewFolder(roomy{files.OS}, root, "north-1")
	mustSay(t, s.Write(ctx, "a/b", archive.Bytes([]byte("12345"))), "mount it")
	if _, err := s.Read(ctx, "a/b", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a share that is not mounted passes for an empty one: %v", err)
	}
	must(t, os.Mkdir(root, 0o700))
	must(t, s.Write(ctx, "a/b", archive.Bytes([]byte("12345"))))
	mustSay(t, s.Write(ctx, "a/b", archive.Content{Reader: iotest.TimeoutReader(strings.NewReader("6")), Size: 5}), "timeout")
	mustSay(t, s.Write(ctx, "a/c", archive.Content{Size: 1<<40 - 1<<30}), "nearly full")
	list, err := s.List(ctx, "a", "")
	must(t, err)
	part, err := s.Read(ctx, "a/b", 3, 9)
	if must(t, err); string(part) != "45" || len(list) != 1 || list[0] != (archive.Object{Name: "b", Size: 5}) {
		t.Errorf("read %q, and listed %v", part, list)
	}
}

type deadServer struct {
	files.FS
	calls atomic.Int32
	back  chan struct{}
}

func (d *deadServer) Stat(string) (fs.FileInfo, error) {
	d.calls.Add(1)
	<-d.back
	return nil, fs.ErrNotExist
}

func TestADeadFileServerHoldsOneCallAndNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &deadServer{back: make(chan struct{})}
		defer close(server.back)
		s := archive.NewFolder(server, "/share", "north-1")
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := s.List(ctx, "", "")
			if cancel(); !errors.Is(err, context.DeadlineExceeded) || server.calls.Load() != 1 {
				t.Errorf("got %v, with %d calls stuck", err, server.calls.Load())
			}
		}
	})
}

func TestACallThatNeverReturnsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &deadServer{back: make(chan struct{})}
		defer close(server.back)
		s := archive.NewFolder(server, "/share", "north-1")
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 31*time.Second)
			_, _ = s.List(ctx, "", "")
			cancel()
		}
		if calls := server.calls.Load(); calls != 2 {
			t.Errorf("%d calls reached the server", calls)
		}
	})
}

func TestKeysComeOnlyFromTheFileOrTheEnvironment(t *testing.T) {
	var signed atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signed.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	url, file := "s3://bucket?region=north&endpoint="+server.URL, filepath.Join(t.TempDir(), "keys")
	wantKey := func(s archive.Store, id string) {
		t.Helper()
		_, err := s.Read(t.Context(), "a", 0, 1)
		if header, _ := signed.Load().(string); !strings.Contains(header, "Credential="+id+"/") || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("it signed with %q, and got %v", header, err)
		}
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	_, err := open(t, url).List(t.Context(), "", "")
	if mustSay(t, err, "the environment has no keys"); signed.Load() != nil {
		t.Error("it sent a request without keys")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "ambient")
	wantKey(open(t, url), "ambient")

	s := open(t, url+"&credentials="+file)
	_, err = s.List(t.Context(), "", "")
	mustSay(t, err, "cannot read the store's keys")
	for id, text := range map[string]string{
		"first":   "\ufeff[default]\r\naws_access_key_id = first\r\naws_secret_access_key = a/b=\r\n",
		"rotated": "# Since May.\nexport AWS_ACCESS_KEY_ID=\"rotated\"\nexport AWS_SECRET_ACCESS_KEY='c'",
	} {
		must(t, os.WriteFile(file, []byte(text), 0o600))
		wantKey(s, id)
	}
}
