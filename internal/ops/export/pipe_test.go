package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

func toPipe(t *testing.T, ctx context.Context, w io.Writer, o PipeOptions) *Pipe {
	t.Helper()
	p, err := ToPipe(ctx, w, o)
	must(t, err)
	return p
}

func TestAPipeWaitsForItsReaderUntilItIsAskedToStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		defer r.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		sink := toPipe(t, ctx, w, PipeOptions{Format: JSON, TellsOn: w, Tell: func(told string) { t.Errorf("it told the cursor %q", told) }})
		defer sink.Close()
		if err := new(Written).add(ctx, sink, &client.FeedPage{Records: records, Cursor: "after"}); err != errPipeBlocked || ctx.Err() == nil || sink.Cursor() != "" {
			t.Errorf("it ended with %v, at the cursor %q", err, sink.Cursor())
		}
	})
}

func TestAPipeTellsItsCursorWithinASecondThoughNothingFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		told := make(chan string, 10)
		sink := toPipe(t, t.Context(), io.Discard, PipeOptions{Format: JSON, TellsOn: io.Discard, Tell: func(cursor string) { told <- cursor }})
		defer sink.Close()
		for i := range 5 {
			must(t, sink.Write(t.Context(), &client.FeedPage{Records: records[i : i+1], Cursor: strconv.Itoa(i + 1)}))
		}
		if time.Sleep(time.Second - 1); len(told) != 1 || <-told != "5" {
			t.Error("it did not tell just its last cursor")
		}
		if time.Sleep(time.Minute); len(told) > 0 {
			t.Error("it told the same cursor again")
		}
	})
}

// slowReader takes a thousand lines a second.
type slowReader struct{}

func (slowReader) Write(text []byte) (int, error) {
	time.Sleep(time.Duration(strings.Count(string(text), "\n")) * time.Millisecond)
	return len(text), nil
}

func TestAPipeTellsItsCursorEverySecondThoughItsReaderIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		toldAt, longest := time.Now(), time.Duration(0)
		note := func(string) { toldAt, longest = time.Now(), max(longest, time.Since(toldAt)) }
		sink := toPipe(t, t.Context(), slowReader{}, PipeOptions{Format: CSV, TellsOn: slowReader{}, Tell: note})
		_, err := Run(t.Context(), func(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error] {
			return func(yield func(*client.FeedPage, error) bool) {
				for i := 0; i < 50 && yield(&client.FeedPage{Records: slices.Repeat(records, 10), Cursor: strconv.Itoa(i)}, nil); i++ {
				}
			}
		}, client.Feed{}, sink)
		must(t, errors.Join(err, sink.Close()))
		if note(""); longest > time.Second {
			t.Errorf("it told no cursor for %v", longest)
		}
	})
}

func TestNoCursorIsToldThatCouldBeAheadOfAReader(t *testing.T) {
	opened := func(f *os.File, err error) *os.File {
		must(t, err)
		t.Cleanup(func() { f.Close() })
		return f
	}
	r, w, err := os.Pipe()
	opened(r, err)
	pipe, file := opened(w, err), opened(os.Create(filepath.Join(t.TempDir(), "out")))
	for name, c := range map[string]struct {
		out, tellsOn *os.File
		tells        bool
	}{
		"a pipe":                      {pipe, file, false},
		"a pipe that has the cursors": {pipe, pipe, true},
		"a file":                      {file, pipe, true},
		"nowhere":                     {opened(os.OpenFile(os.DevNull, os.O_WRONLY, 0)), pipe, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			told := false
			sink := toPipe(t, t.Context(), c.out, PipeOptions{Format: JSON, TellsOn: c.tellsOn, Tell: func(string) { told = true }})
			must(t, sink.Write(t.Context(), &client.FeedPage{Records: records, Cursor: "1"}))
			must(t, sink.Write(t.Context(), &client.FeedPage{Cursor: "2"}))
			time.Sleep(time.Minute)
			if must(t, sink.Close()); told != c.tells || (sink.SafeCursor() != "") != c.tells {
				t.Errorf("into %s, it told a cursor: %v, and ends with %q", name, told, sink.SafeCursor())
			}
		})
	}
}

// crowdedPipe is a full pipe that has standard error too, as with 2>&1. That gets in wherever POSIX allows.
type crowdedPipe struct{ strings.Builder }

const otherLine = "Carry on with --after 1\n"

func (p *crowdedPipe) Write(text []byte) (int, error) {
	for piece := range slices.Chunk(text, 4096) {
		p.WriteString(string(piece) + otherLine)
	}
	return len(text), nil
}

func TestNothingThatSharesAPipeLandsInsideALine(t *testing.T) {
	var alone strings.Builder
	var crowded crowdedPipe
	for _, out := range []io.Writer{&alone, &crowded} {
		sink := toPipe(t, t.Context(), out, PipeOptions{Format: JSON, Tell: func(string) {}})
		must(t, errors.Join(sink.Write(t.Context(), &client.FeedPage{Records: slices.Repeat(records, 50), Cursor: "1"}), sink.Close()))
	}
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(crowded.String())), func(line string) bool { return line == otherLine })
	if strings.Join(lines, "") != alone.String() {
		t.Error("a reader that passes over the cursors does not get every line whole")
	}
}

// shuffledFeed has four shards. Each read cuts their logs into other pages, and mixes the shards in another order.
type shuffledFeed struct {
	logs   [4][]*client.FeedPage // Each is one entry of a log.
	random *rand.Rand
	ids    []string // The request ids of all that it has. Each has a record and an entry.
}

func newShuffledFeed(seed uint64) *shuffledFeed {
	f := &shuffledFeed{random: rand.New(rand.NewPCG(seed, 1))}
	f.grow(20)
	return f
}

func (f *shuffledFeed) grow(batches int) {
	book := func() (name string, slot int) {
		name = fmt.Sprint([]string{"north.", "south."}[f.random.IntN(2)], f.random.IntN(10))
		id, _ := topology.ShardOf(name, 2)
		return name, slices.Index(topology.Shards(2), id)
	}
	for range batches {
		name, slot := book()
		other, _ := book()
		batch := new(client.FeedPage)
		for range 1 + f.random.IntN(5) {
			id := fmt.Sprintf("id-%04d", len(f.ids))
			f.ids = append(f.ids, id)
			batch.Records = append(batch.Records, &client.Record{Market: name, Account: other, RequestId: id, DecidedAt: noon})
			batch.Entries = append(batch.Entries, &pb.Entry{Account: name, Market: other, RequestId: id, DecidedAt: noon})
		}
		f.logs[slot] = append(f.logs[slot], batch)
	}
}

// read ends even if it follows. If it follows from now, more comes before its first page.
func (f *shuffledFeed) read(_ context.Context, wanted client.Feed) iter.Seq2[*client.FeedPage, error] {
	return func(yield func(*client.FeedPage, error) bool) {
		at, _ := feed.Resume(wanted.After, feed.Filter{}, []topology.Generation{1}, 2)
		for slot, log := range f.logs {
			if wanted.FromNow && wanted.After == "" {
				at.Places[slot] = feed.Place{Index: uint64(len(log)), Epoch: 1}
			}
		}
		if wanted.FromNow && wanted.Follow {
			f.grow(10)
		}
		for more := true; more; {
			page := new(client.FeedPage)
			more = false
			for _, slot := range f.random.Perm(len(f.logs)) {
				unread := f.logs[slot][min(int(at.Places[slot].Index), len(f.logs[slot])):]
				n := min(len(unread), f.random.IntN(4))
				for _, batch := range unread[:n] {
					if at.Places[slot] = (feed.Place{Index: at.Places[slot].Index + 1, Epoch: 1}); wanted.Entries {
						page.Entries = append(page.Entries, batch.Entries...)
					}
					page.Records = append(page.Records, batch.Records...)
				}
				more = more || n < len(unread)
			}
			if page.Cursor = at.String(); !yield(page, nil) {
				return
			}
		}
	}
}

// export returns the request id and the cursor of each line.
func (f *shuffledFeed) export(t *testing.T, o PipeOptions) (ids, cursors []string, _ error) {
	var out strings.Builder
	o.Cursors, o.Tell = true, func(string) {}
	sink := toPipe(t, t.Context(), &out, o)
	_, err := Run(t.Context(), f.read, client.Feed{Entries: o.Entries}, sink)
	must(t, sink.Close())
	for line := range strings.Lines(out.String()) {
		if _, id, ok := strings.Cut(line, "id-0"); ok {
			line = strings.TrimRight(line, "\"}\n")
			ids, cursors = append(ids, "id-0"+id[:3]), append(cursors, line[strings.LastIndexAny(line, "\",")+1:])
		} else if !strings.HasSuffix(line, ",cursor\n") || !strings.Contains(line, ",payout_request_id,") {
			t.Fatalf("it wrote %q", line)
		}
	}
	return ids, cursors, err
}

func TestAReaderThatDiesAtAnyLineGoesOnWithNoGapOrRepeat(t *testing.T) {
	for seed := range uint64(40) {
		f, o := newShuffledFeed(seed), PipeOptions{Format: []Format{JSON, CSV}[seed%2], Entries: seed%4 >= 2}
		var published []string
		for {
			ids, cursors, err := f.export(t, o)
			if must(t, err); len(ids) == 0 {
				break
			}
			finished := min(len(ids), 1+f.random.IntN(6))
			published, o.After = append(published, ids[:finished]...), cursors[finished-1]
		}
		if slices.Sort(published); !slices.Equal(published, f.ids) {
			t.Fatalf("with seed %d it published %v, of %d", seed, published, len(f.ids))
		}
	}
}

func TestTheCursorOfALineThatWasGivenUpIsRefused(t *testing.T) {
	for _, newBatches := range []int{0, 100} {
		f := newShuffledFeed(1)
		_, cursors, err := f.export(t, PipeOptions{Format: JSON})
		must(t, err)
		after := cursors[slices.IndexFunc(cursors, func(c string) bool { return strings.Contains(c, ".") })]
		for cut := strings.Index(after, ".") + 1; cut < len(after); cut++ {
			if _, err := parsePlace(after[:cut]); err == nil {
				t.Errorf("%s passes for a cursor", after[:cut])
			}
		}
		if CheckCursor(after) == nil {
			t.Error("a file may begin inside a page")
		}
		clear(f.logs[:])
		f.grow(newBatches)
		if ids, _, err := f.export(t, PipeOptions{Format: JSON, After: after}); len(ids) > 0 || !errors.Is(err, client.ErrCursorRefused) {
			t.Errorf("it wrote %d lines, and says %v", len(ids), err)
		}
	}
}

func TestAReaderFromNowHasACursorBeforeItsFirstLine(t *testing.T) {
	f, told := newShuffledFeed(1), ""
	old := len(f.ids)
	sink := toPipe(t, t.Context(), new(strings.Builder), PipeOptions{Format: JSON, Tell: func(cursor string) { told = cursor }})
	_, err := Run(t.Context(), f.read, client.Feed{FromNow: true, Follow: true}, sink)
	must(t, errors.Join(err, sink.Close()))
	ids, _, err := f.export(t, PipeOptions{Format: JSON, After: told})
	if slices.Sort(ids); err != nil || !slices.Equal(ids, f.ids[old:]) {
		t.Errorf("after %q it gets %v, and %v", told, ids, err)
	}
}
