package sdk

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"
)

// useTLS gives every node an https URL, before any client is opened. Only then does a client learn of nodes that it was not given.
func (f *fakeCluster) useTLS() {
	public, key, err := ed25519.GenerateKey(nil)
	must(f.t, err)
	template := &x509.Certificate{DNSNames: slices.Collect(maps.Keys(f.nodes)), NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	must(f.t, err)
	certificate, err := x509.ParseCertificate(der)
	must(f.t, err)
	f.tls = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, RootCAs: x509.NewCertPool(), NextProtos: []string{"h2"}}
	f.tls.RootCAs.AddCert(certificate)
	for i := range f.Nodes {
		f.Nodes[i].URL = f.scheme() + f.Nodes[i].Name
	}
}

func (f *fakeCluster) scheme() string {
	if f.tls != nil {
		return "https://"
	}
	return "http://"
}

// dial connects to a node. On port 443, TLS ends in front of it.
func (f *fakeCluster) dial(ctx context.Context, _, address string) (net.Conn, error) {
	name, port, _ := strings.Cut(address, ":")
	if f.nodes[name] == nil {
		return nil, errors.New("no route to host")
	}
	node, err := f.nodes[name].dial(ctx)
	if err != nil || port != "443" {
		return node, err
	}
	outside, inside := net.Pipe()
	front := tls.Server(inside, f.tls)
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_, _ = inside.Close(), node.Close()
	}
	go pass(node, front)
	go pass(front, node)
	return outside, nil
}
