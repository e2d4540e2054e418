package export

import (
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
	_, err = sink.(*file).addHalts([]*client.HaltRecord{resume}) // It crashes before the bookmark moves.
	must(t, err)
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

	must(t, os.Remove(path+".halts"))
	if err := sink.Write(t.Context(), &client.FeedPage{Cursor: "3", Halts: []*client.HaltRecord{halt}}); err == nil || !strings.Contains(err.Error(), "put it back") {
		t.Errorf("with its halts gone, the export got the error %v", err)
	}
}
