package rig

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// Control gives orders to a running supervisor.
type Control struct {
	dir    string
	access access
}

// access is the control file. The supervisor speaks HTTP on loopback, since a
// Unix socket's path may be too short for the folder. Only someone who can read
// this file knows the secret.
type access struct {
	PID    int    `json:"pid"`
	URL    string `json:"url"`
	Secret string `json:"secret"`
}

// Attach finds the supervisor of the cluster in dir.
func Attach(dir string) (*Control, error) {
	c := &Control{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, devdir.ControlFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, c.notRunning()
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &c.access); err != nil {
		return nil, fmt.Errorf("%s in %s: %w; restart `homeward dev`", devdir.ControlFile, dir, err)
	}
	return c, nil
}

// Fault applies an action to a target, and returns once it is in force.
func (c *Control) Fault(action, target string) error {
	query := url.Values{"action": {action}, "target": {target}}
	return c.call(http.MethodPost, "/fault?"+query.Encode(), new(struct{}))
}

// Usage returns what the nodes have consumed so far.
func (c *Control) Usage() (usage Usage, err error) {
	err = c.call(http.MethodGet, "/usage", &usage)
	return usage.WithCaller(), err
}

// Exits lists the nodes that ended without being told to, oldest first.
func (c *Control) Exits() (exits []Exit, err error) {
	err = c.call(http.MethodGet, "/exits", &exits)
	return exits, err
}

func (c *Control) call(method, path string, result any) error {
	request, err := http.NewRequest(method, c.access.URL+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", c.access.Secret)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return c.notRunning()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(body, result)
	case response.StatusCode == http.StatusUnprocessableEntity:
		return errors.New(string(bytes.TrimSpace(body)))
	}
	return c.notRunning() // Something else has the port now.
}

func (c *Control) notRunning() error {
	return fmt.Errorf("no cluster is running in %s: start one with `homeward dev`, or give its --dir", c.dir)
}

// serveControl takes orders until the returned server is closed.
func (s *supervisor) serveControl() (*http.Server, error) {
	listener, err := socket.Listen(anyPort)
	if err != nil {
		return nil, err
	}
	a := access{PID: os.Getpid(), URL: "http://" + listener.Addr().String(), Secret: rand.Text()}
	if err := bootstrap.SaveSecret(s.path(devdir.ControlFile), a); err != nil {
		listener.Close()
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("POST /fault", a.guard(func(r *http.Request) (any, error) {
		return struct{}{}, s.fault(r.FormValue("action"), r.FormValue("target"))
	}))
	mux.Handle("POST /confine", a.guard(func(r *http.Request) (any, error) { return s.confine(r.FormValue("cores")) }))
	mux.Handle("GET /usage", a.guard(func(*http.Request) (any, error) { return s.usage(), nil }))
	mux.Handle("GET /exits", a.guard(func(*http.Request) (any, error) { return s.exits.list(), nil }))
	server := &http.Server{Handler: mux}
	go server.Serve(listener)
	return server, nil
}

func (a access) guard(handle func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(a.Secret)) != 1 {
			http.Error(w, "wrong secret", http.StatusUnauthorized)
			return
		}
		result, err := handle(r)
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		json.NewEncoder(w).Encode(result)
	}
}
