package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// node is north-1 of a running cluster.
type node struct {
	client.Cluster
	address string // Its own, which lies behind the relay that delays its clients.
	stop    func()
}

func startNode() (*node, error) {
	dir, err := os.MkdirTemp("", "callcost")
	if err != nil {
		return nil, err
	}
	command := []string{*program, "dev", "--dir", dir, "--nodes", "1", "--port", "0", "--tls"}
	if *cores != "" {
		command = append([]string{"taskset", "-c", *cores}, command...)
	}
	dev := exec.Command(command[0], command[1:]...)
	dev.Stderr = os.Stderr
	if err := dev.Start(); err != nil {
		_ = os.Remove(dir)
		return nil, err
	}
	n := &node{stop: func() {
		_ = dev.Process.Signal(os.Interrupt) // It may have failed, and has then said why.
		_ = dev.Wait()
		_ = os.RemoveAll(dir)
	}}
	if err := n.prepare(dir); err != nil {
		n.stop()
		return nil, err
	}
	return n, nil
}

func (n *node) prepare(dir string) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	for pause.For(ctx, 100*time.Millisecond) == nil {
		if n.Cluster, err = client.LoadCluster(filepath.Join(dir, "cluster.json")); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	settings, err := config.Load(filepath.Join(dir, "homeward.toml"))
	if err != nil {
		return err
	}
	n.address = settings.Nodes[0].APIListen

	create := exec.Command(*program, "market", "create", "--dir", dir, "--selections", "2")
	for i := range uint64(markets) {
		create.Args = append(create.Args, marketName(i))
	}
	create.Stderr = os.Stderr
	return create.Run()
}

func (n *node) get(path string) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, "https://"+n.address+path, nil)
	if err != nil {
		return nil, err
	}
	return n.exchange(&http.Transport{TLSClientConfig: n.TLS(), DisableKeepAlives: true}, request)
}

// exchange returns the body of an answer that is OK.
func (n *node) exchange(transport *http.Transport, request *http.Request) ([]byte, error) {
	request.Header.Set("Authorization", "Bearer "+n.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, err
}

// cpu returns the seconds that the node has used.
func (n *node) cpu() (seconds float64, err error) {
	metrics, err := n.get("/metrics")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(metrics), "\nprocess_cpu_seconds_total ")
	_, err = fmt.Sscan(rest, &seconds)
	return seconds, err
}

func (n *node) saveProfile(file string, length time.Duration) error {
	profile, err := n.get(fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()))
	if err != nil {
		return err
	}
	return os.WriteFile(file, profile, 0o644)
}
