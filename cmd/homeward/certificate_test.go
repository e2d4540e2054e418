package main

import (
	"crypto/tls"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func TestCertificateCommandsAtOnceLeaveKeysThatMatch(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "c")
	run := func(line string) {
		root := newRoot()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(append(strings.Fields(line), "--dir", dir))
		if err := root.Execute(); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
	run("init --north n1 --south s1 --witness w1 --shards 1")
	var commands sync.WaitGroup
	for range 3 {
		commands.Go(func() { run("certificate roll add") })
		commands.Go(func() { run("certificate renew north-1") })
	}
	commands.Wait()
	credentials := filepath.Join(dir, "north-1", "credentials")
	if _, err := tls.LoadX509KeyPair(filepath.Join(credentials, "node.crt"), filepath.Join(credentials, "node.key")); err != nil {
		t.Error(err)
	}
	run("certificate roll switch")
}
