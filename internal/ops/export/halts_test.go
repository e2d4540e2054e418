package export

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
)

func TestEachHaltIsExportedOnceAndBesideTheRecords(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	halt, resume := &client.HaltRecord{Shard: "north/0", Halt: "h", AfterRecords: 3}, &client.HaltRecord{Shard: "north/0", Halt: "h", Resume: true}
	sink, err := ToFile(path, CSV, "")
	must(t, err)
	must(t, sink.Write(t.Context(), &client.FeedPage{Records: records, Cursor: "1", Halts: []*client.HaltRecord{halt}}))
	const unfinished = `{"shard":"north/0","halt":"h","resume":true}` + "\n" // It crashes before the bookmark moves.
	must(t, sink.(*file).announce([][]byte{nil, nil, []byte(unfinished)}))
	must(t, appendTo(path+".halts", unfinished))
	must(t, sink.Close())

	sink, err = ToFile(path, CSV, "")
	must(t, err)
	defer sink.Close()
	must(t, sink.Write(t.Context(), &client.FeedPage{Cursor: "2", Halts: []*client.HaltRecord{resume}}))
	const want = `{"shard":"north/0","halt":"h"}` + "\n" + `{"shard":"north/0","halt":"h","resume":true}` + "\n"
	if text, err := os.ReadFile(path + ".halts"); string(text) != want {
		t.Errorf("got %v and the halts:\n%s", err, text)
	}
	if text, err := os.ReadFile(path); string(text) != asCSV {
		t.Errorf("got %v and the records:\n%s", err, text)
	}

	must(t, appendTo(path+".halts", "a note\n"))
	err = sink.Write(t.Context(), &client.FeedPage{Cursor: "3", Halts: []*client.HaltRecord{halt}})
	if text, _ := os.ReadFile(path + ".halts"); err == nil || string(text) != want+"a note\n" {
		t.Errorf("after a note was added, got %v and the halts:\n%s", err, text)
	}
	must(t, os.Remove(path+".halts"))
	if err := sink.Write(t.Context(), &client.FeedPage{Cursor: "3", Halts: []*client.HaltRecord{halt}}); err == nil || !strings.Contains(err.Error(), "put it back") {
		t.Errorf("with its halts gone, the export got the error %v", err)
	}
}

func TestTheHaltsOfAnEarlierReleaseCarryOn(t *testing.T) {
	const line = `{"halt":"h"}` + "\n"
	for kept := range 2 { // It was killed after it had written one more.
		path := filepath.Join(t.TempDir(), "records.json")
		must(t, os.WriteFile(path, nil, 0o600))
		must(t, os.WriteFile(path+".halts", []byte(strings.Repeat(line, kept+1)), 0o600))
		must(t, os.WriteFile(path+".cursor", fmt.Appendf(nil, `{"format":"json","cursor":"1","halt_bytes":%d}`, kept*len(line)), 0o600))
		sink, err := ToFile(path, JSON, "")
		must(t, err)
		must(t, sink.Write(t.Context(), &client.FeedPage{Cursor: "2", Halts: []*client.HaltRecord{{Halt: "h"}}}))
		must(t, sink.Close())
		if text, err := os.ReadFile(path + ".halts"); string(text) != strings.Repeat(line, kept+1) {
			t.Errorf("with %d kept, got %v and the halts:\n%s", kept, err, text)
		}
	}
}
