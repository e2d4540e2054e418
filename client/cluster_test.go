package client

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"unicode/utf16"
)

func TestAClusterFileAsPowerShellSavesIt(t *testing.T) {
	var saved []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + `{"token": "T\r\n", "nodes": [{"name": "North-1", "site": "NORTH", "url": "HTTPS://A:1/ "}]}` + "\r\n")) {
		saved = append(saved, byte(unit), byte(unit>>8))
	}
	path := filepath.Join(t.TempDir(), "cluster.json")
	if err := os.WriteFile(path, saved, 0o600); err != nil {
		t.Fatal(err)
	}
	want := Cluster{Token: "T", Nodes: []Node{{Name: "north-1", Site: "north", URL: "https://a:1"}}}
	if got, err := LoadCluster(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestASlipInAClusterFileIsFoundByItsLine(t *testing.T) {
	for text, want := range map[string]string{"{\n\"token\": \"T\",\n}": "line 3 ", "": "line 1 "} {
		if _, err := parseCluster([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
