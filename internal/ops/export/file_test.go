package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// fileWith returns an open export that has the first n records.
func fileWith(t *testing.T, path string, n int) *file {
	t.Helper()
	sink, err := ToFile(path, CSV, "")
	must(t, err)
	exportUpTo(t, n, sink)
	sink, err = ToFile(path, CSV, "")
	must(t, err)
	return sink.(*file)
}

func mustFinish(t *testing.T, path string) {
	t.Helper()
	must(t, fileWith(t, path, len(records)).Close())
	if text, err := os.ReadFile(path); string(text) != asCSV {
		t.Errorf("got %v and:\n%s", err, text)
	}
}

func appendTo(path, text string) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = out.WriteString(text)
	return errors.Join(err, out.Close())
}

func TestAFileCarriesOnAfterACrashInTheMiddleOfAWrite(t *testing.T) {
	for n := range len(records) {
		for _, reached := range []int{0, 1, 299, 300} {
			path := filepath.Join(t.TempDir(), "records.csv")
			f := fileWith(t, path, n)
			f.bookmark.Writing = 300
			must(t, errors.Join(f.save(f.bookmark), appendTo(path, asCSV[:reached]), f.Close()))
			mustFinish(t, path)
		}
	}
}

func TestOnlyItsOwnHalfOfAWriteIsCutOff(t *testing.T) {
	for tail, own := range map[string]bool{
		asCSV[:40]: true, asCSV[:300]: true, "\x00\x00" + asCSV[2:40]: true,
		"a note\n": false, asCSV[:40] + "a note\n": false,
	} {
		path := filepath.Join(t.TempDir(), "records.csv")
		f := fileWith(t, path, 2)
		must(t, errors.Join(f.announce([][]byte{[]byte(asCSV[:300]), nil, nil}), appendTo(path, tail), f.Close()))
		if own {
			mustFinish(t, path)
			continue
		}
		_, err := ToFile(path, CSV, "")
		if text, _ := os.ReadFile(path); !strings.Contains(fmt.Sprint(err), "another program has added") || !strings.HasSuffix(string(text), tail) {
			t.Errorf("after %q, got %v and:\n%s", tail, err, text)
		}
	}
}

func TestAFileOfTheLastReleaseKeepsItsSpellingOfIds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 0)
	defer f.Close()
	f.bookmark.Columns = columnsBeforeStops
	must(t, f.Write(t.Context(), &client.FeedPage{Records: []*client.Record{{RequestId: "-x"}}, Entries: []*client.Entry{{RequestId: "-x"}}, Cursor: "1"}))
	for _, path := range []string{path, path + ".entries"} {
		if text, err := os.ReadFile(path); !strings.Contains(string(text), ",-x,") {
			t.Errorf("got %v and:\n%s", err, text)
		}
	}
}

func TestAWriteThatCouldNotBeAnnouncedIsNotMade(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 0)
	defer f.Close()
	must(t, os.Mkdir(path+".cursor.tmp", 0o700))
	err := f.Write(t.Context(), &client.FeedPage{Records: records, Cursor: "5"})
	if text, _ := os.ReadFile(path); err == nil || len(text) > 0 {
		t.Errorf("got %v and %q", err, text)
	}
}

// disturbances are what other programs do to a file, and what the export must then say.
var disturbances = map[string]struct {
	do   func(path string) error
	want string
}{
	"truncated": {func(path string) error { return os.Truncate(path, 0) }, "is shorter"},
	"renamed":   {func(path string) error { return os.Rename(path, path+".1") }, "moved or removed"},
	"renamed and created": {func(path string) error {
		return errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, nil, 0o600))
	}, "is shorter"},
	"replaced": {func(path string) error {
		return errors.Join(os.WriteFile(path+".new", []byte(strings.Repeat("other\n", 999)), 0o600), os.Rename(path+".new", path))
	}, "changed or replaced"},
	"edited": {func(path string) error {
		text, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "ana", "eve")), 0o600))
	}, "changed or replaced"},
	"added to": {func(path string) error { return appendTo(path, "a note\n") }, "another program has added"},
}

func TestAFileThatAnotherProgramHasTouchedIsLeftAsItIsUntilItIsPutBack(t *testing.T) {
	for name, d := range disturbances {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "records.csv")
			f := fileWith(t, path, 2)
			sound, err := os.ReadFile(path)
			must(t, errors.Join(err, d.do(path)))
			disturbed, _ := os.ReadFile(path)

			running := f.Write(t.Context(), &client.FeedPage{Records: records[2:3], Cursor: "3"})
			must(t, f.Close())
			_, next := ToFile(path, CSV, "")
			for _, err := range []error{running, next} {
				if !strings.Contains(fmt.Sprint(err), d.want) {
					t.Errorf("got %v, want %q", err, d.want)
				}
			}
			if text, _ := os.ReadFile(path); string(text) != string(disturbed) {
				t.Errorf("the file has become %q", text)
			}
			must(t, os.WriteFile(path, sound, 0o600))
			mustFinish(t, path)
		})
	}
}

func TestAnEditFarFromTheEndIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 0)
	must(t, errors.Join(f.Write(t.Context(), &client.FeedPage{Records: slices.Repeat(records, 100), Cursor: "1"}), f.Close()))
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), "ana", "eve", 1)), 0o600)))
	if _, err := ToFile(path, CSV, ""); !strings.Contains(fmt.Sprint(err), "changed or replaced") {
		t.Errorf("got %v", err)
	}
}

func TestAnEditFarFromTheEndStopsAnExportThatIsRunning(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 0)
	defer f.Close()
	page := &client.FeedPage{Records: slices.Repeat(records, 100), Cursor: "1"}
	must(t, f.Write(t.Context(), page))
	later := time.Now().Add(time.Minute) // A file's clock is coarse.
	must(t, os.Chtimes(path, later, later))
	must(t, f.Write(t.Context(), page))

	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), "ana", "eve", 1)), 0o600), os.Chtimes(path, later, later)))
	if err := f.Write(t.Context(), page); !strings.Contains(fmt.Sprint(err), "changed or replaced") {
		t.Errorf("got %v", err)
	}
}

func TestAnEditAfterAWriteIsAnnouncedStopsIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, 0)
	defer f.Close()
	must(t, f.Write(t.Context(), &client.FeedPage{Records: slices.Repeat(records, 100), Cursor: "1"}))
	texts := [][]byte{[]byte("a line\n"), nil, nil}
	must(t, f.announce(texts))

	later := time.Now().Add(time.Minute)
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), "ana", "eve", 1)), 0o600), os.Chtimes(path, later, later)))
	if err := f.add(texts, "2"); !strings.Contains(fmt.Sprint(err), "changed or replaced") {
		t.Errorf("got %v", err)
	}
}

// A file that began after that cursor would repeat what the kill had left beyond it.
func TestNoCursorIsOfferedWhileAWriteIsUnfinished(t *testing.T) {
	for part := range 3 {
		path := filepath.Join(t.TempDir(), "records.csv")
		saved := func() (b map[string]any) {
			text, err := os.ReadFile(path + ".cursor")
			must(t, errors.Join(err, json.Unmarshal(text, &b)))
			return b
		}
		f, texts := fileWith(t, path, 2), make([][]byte, 3)
		texts[part] = []byte("a line\n")
		must(t, errors.Join(f.announce(texts), f.Close()))
		if b := saved(); b["cursor"] != nil || b["columns"] != 0.0 { // An earlier release would take no cursor for the beginning.
			t.Errorf("after a kill, the bookmark is %v", b)
		}
		next, err := ToFile(path, CSV, "")
		must(t, err)
		must(t, next.Close())
		if b := saved(); b["cursor"] != "2" || b["unfinished"] != nil {
			t.Errorf("after the next run, the bookmark is %v", b)
		}
		mustFinish(t, path)
	}
}

func TestAWriteThatRunsOutOfRoomLeavesNothingBeyondTheCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	f := fileWith(t, path, len(records))
	defer f.Close()
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 20, Max: usual.Max}))
	err := f.Write(t.Context(), &client.FeedPage{Records: slices.Repeat(records, 5000), Cursor: "far"})
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if text, _ := os.ReadFile(path); err == nil || string(text) != asCSV {
		t.Errorf("got %v, and %d bytes where there were %d", err, len(text), len(asCSV))
	}
}

func TestAnIdIsNoFormulaInTheCSV(t *testing.T) {
	if got := string(appendCSV(nil, []any{"-A1", "a-1", int64(-1)}, true)); got != "'-A1,a-1,-1" {
		t.Errorf("got %s", got)
	}
}

func TestTheCursorStaysIfAFileIsTouchedDuringAWrite(t *testing.T) {
	for name, d := range disturbances {
		if name == "edited" {
			continue // In place and at the same length, it cannot be told from our own write.
		}
		path := filepath.Join(t.TempDir(), "records.csv")
		f := fileWith(t, path, 2)
		out, err := f.records().open(f.bookmark.extent)
		must(t, errors.Join(err, d.do(path)))
		n, err := out.WriteString("a row\n")
		must(t, err)
		_, err = f.records().measure(out, f.bookmark.Bytes+int64(n), 0)
		if text, _ := os.ReadFile(path); err == nil || f.Cursor() != "2" || strings.Contains(string(text), "\x00") {
			t.Errorf("%s: got %v, the cursor %s, and %q", name, err, f.Cursor(), text)
		}
		must(t, errors.Join(out.Close(), f.Close()))
	}
}

func TestAFileThatIsNotAsItWasLeftIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(path string) error{
		"begun with --format csv": func(string) error { return nil },
		"is not empty":            func(path string) error { return os.Remove(path + ".cursor") },
		"is damaged":              func(path string) error { return os.Truncate(path+".cursor", 5) },
		"is shorter": func(path string) error {
			return os.WriteFile(path+".cursor", []byte(`{"format":"json","bytes":9999}`), 0o600)
		},
	} {
		path := filepath.Join(t.TempDir(), "records")
		sink, err := ToFile(path, CSV, "")
		must(t, err)
		exportUpTo(t, len(records), sink)
		must(t, spoil(path))
		_, err = ToFile(path, JSON, "")
		if text, _ := os.ReadFile(path); !strings.Contains(fmt.Sprint(err), want) || string(text) != asCSV {
			t.Errorf("got %v, want %q, and the file as it was", err, want)
		}
	}
}

func TestAFileThatAnOlderBuildBeganGainsNoColumnsAndDropsNoValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.csv")
	must(t, os.WriteFile(path+".cursor", []byte(`{"format":"csv","bytes":0,"cursor":"3"}`), 0o600))
	must(t, os.WriteFile(path, []byte("half a row,"), 0o600))
	for n, r := range []*client.Record{records[1], records[3], records[2]} {
		sink, err := ToFile(path, CSV, "")
		must(t, err)
		err = sink.Write(t.Context(), &client.FeedPage{Records: []*client.Record{r}, Cursor: fmt.Sprint(4 + n)})
		if must(t, sink.Close()); (r.Ref == "") != (err == nil) || err != nil && !strings.Contains(err.Error(), "no column for ref") {
			t.Errorf("%v got %v", r, err)
		}
	}
	text, err := os.ReadFile(path)
	if must(t, err); strings.Count(string(text), ",") != 3*18 {
		t.Errorf("want a header and two rows of 19 columns, and got %s", text)
	}
}

func TestAnOldFileStopsBeforeALimitADateOrAReversalThatItCannotHold(t *testing.T) {
	for column, page := range map[string]*client.FeedPage{
		"limit_kind":        {Entries: []*client.Entry{{Limit: &pb.LimitChange{Kind: client.LossLimit}}}},
		"until":             {Entries: []*client.Entry{{Until: noon}}},
		"payout_request_id": {Records: []*client.Record{{Kind: client.KindReversal, PayoutRequestId: "win"}}},
	} {
		f := fileWith(t, filepath.Join(t.TempDir(), "old.csv"), 2)
		f.bookmark.Columns, page.Cursor = columnsBeforeReversals, "3"
		if said := fmt.Sprint(f.Write(t.Context(), page)); !strings.Contains(said, "no column for "+column) || !strings.HasSuffix(said, "--after 2") || f.Cursor() != "2" {
			t.Errorf("it got %s, and is at %s", said, f.Cursor())
		}
		must(t, f.Close())
	}
}

func TestACSVFileWithNoColumnForKindsStopsAtACancelAndANewOneCarriesOn(t *testing.T) {
	const columnsBeforeKind = 22
	old, next := filepath.Join(t.TempDir(), "old.csv"), filepath.Join(t.TempDir(), "new.csv")
	f := fileWith(t, old, 0)
	defer f.Close()
	f.bookmark.Columns = columnsBeforeKind
	must(t, f.Write(t.Context(), &client.FeedPage{Records: records[:2], Cursor: "6"}))
	if err := f.Write(t.Context(), &client.FeedPage{Records: records[6:7], Cursor: "7"}); !strings.HasSuffix(fmt.Sprint(err), "--after 6") || f.Cursor() != "6" {
		t.Fatalf("it got %v, and is at %s", err, f.Cursor())
	}
	sink, err := ToFile(next, CSV, "mistyped")
	must(t, err)
	must(t, sink.Close())
	sink, err = ToFile(next, CSV, "6")
	must(t, err)
	exportUpTo(t, len(records), sink)
	lines := strings.SplitAfter(asCSV, "\n")
	if text, err := os.ReadFile(next); string(text) != lines[0]+strings.Join(lines[7:], "") {
		t.Errorf("got %v and:\n%s", err, text)
	}
	if _, err := ToFile(next, CSV, "6"); err == nil {
		t.Error("a file that has begun took another cursor")
	}
}

func TestALongWriteIsKnownAgainFromItsAnnouncement(t *testing.T) {
	text := []byte(strings.Repeat(asCSV, 3<<20/len(asCSV)))
	var at extent
	must(t, at.announce(text))
	out, err := os.Create(filepath.Join(t.TempDir(), "records"))
	must(t, err)
	defer out.Close()
	for _, last := range []byte{text[len(text)-1], '!'} {
		_, err = out.WriteAt(append(text[:len(text)-1:len(text)-1], last), 0)
		must(t, err)
		if own, err := at.wrote(out, int64(len(text))); err != nil || own != (last != '!') {
			t.Errorf("with %q at the end: %v, %v", last, own, err)
		}
	}
}
