package client

import (
	"encoding/pem"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestACAThatWouldLoseACertificateIsRefused(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	whole := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	cluster := Cluster{Nodes: []Node{{Name: "north-1", Site: "north", URL: server.URL}}, CA: "# Old.\n" + whole + "# New.\n" + whole}
	if _, err := cluster.Checked(); err != nil {
		t.Fatal(err)
	}
	cluster.CA = strings.TrimSpace(whole) + " # Old.\n" + whole
	if _, err := cluster.Checked(); err == nil || !strings.Contains(err.Error(), "line 1") {
		t.Errorf("got %v", err)
	}
}
