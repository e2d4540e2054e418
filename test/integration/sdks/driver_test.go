package sdks

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/test/harness"
)

// driver is one SDK's running driver.
type driver struct {
	t      *testing.T
	input  io.Writer
	exited chan struct{}

	mu        sync.Mutex
	listeners []func(line string) // By the id of the command.
}

// with adds to the driver's environment.
func (s sdk) with(variables ...string) sdk { return slices.Concat([]string{"env"}, variables, s) }

// start takes at most one region. The test fails unless the driver exits by itself once its client is closed.
func (s sdk) start(t *testing.T, cluster client.Cluster, region ...string) *driver {
	file := filepath.Join(t.TempDir(), "cluster.json")
	harness.Must(t, bootstrap.SaveSecret(file, cluster))
	cmd := exec.Command(s[0], slices.Concat(s[1:], []string{file}, region)...)
	cmd.Stderr = t.Output()
	input, err := cmd.StdinPipe()
	harness.Must(t, err)
	output, err := cmd.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())

	d := &driver{t: t, input: input, exited: make(chan struct{})}
	go func() {
		defer close(d.exited)
		d.listen(output)
	}()
	t.Cleanup(func() {
		defer time.AfterFunc(harness.Patience, func() { cmd.Process.Kill() }).Stop()
		input.Close()
		<-d.exited
		if err := cmd.Wait(); err != nil {
			t.Errorf("the driver did not exit cleanly: %v", err)
		}
	})
	return d
}

func (d *driver) listen(output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		word, answer, _ := strings.Cut(lines.Text(), " ")
		id, err := strconv.Atoi(word)
		if err != nil {
			d.t.Errorf("the driver said %q", lines.Text())
			continue
		}
		d.mu.Lock()
		listener := d.listeners[id]
		d.mu.Unlock()
		listener(answer)
	}
}

// send has each line of the command's answer go to listener, which must not block.
func (d *driver) send(command string, listener func(line string)) {
	d.mu.Lock()
	id := len(d.listeners)
	d.listeners = append(d.listeners, listener)
	d.mu.Unlock()
	fmt.Fprintln(d.input, id, command) // If the driver has died, its exit fails the test.
}

// begin returns what waits for the one line that answers a command.
func (d *driver) begin(command string) (await func() string) {
	answer := make(chan string, 1)
	d.send(command, func(line string) { answer <- line })
	return func() string {
		select {
		case line := <-answer:
			return line
		case <-d.exited:
			return "the driver has exited"
		case <-time.After(2 * harness.Patience):
			return "no answer"
		}
	}
}

func (d *driver) ask(command string) string { return d.begin(command)() }

// want ends the test unless the answer begins with those words.
func (d *driver) want(command, words string) string {
	d.t.Helper()
	answer := d.ask(command)
	if !strings.HasPrefix(answer, words) {
		d.t.Fatalf("%s: got %q, want %q", command, answer, words)
	}
	return answer
}

// command takes a key as MARKET/ACCOUNT/REQUEST_ID.
func command(verb, key string, stake int64, patience time.Duration) string {
	return fmt.Sprint(verb, " ", patience.Milliseconds(), " ", strings.ReplaceAll(key, "/", " "), " ", stake)
}

func place(key string, stake int64) string { return command("place", key, stake, harness.Patience) }
func resolve(key string) string            { return command("resolve", key, 0, harness.Patience) }
func get(key string) string                { return command("get", key, 0, harness.Patience) }
func create(market string) string          { return command("create", market+"//", 0, harness.Patience) }
func escrow(market string) string          { return command("escrow", market+"//", 0, harness.Patience) }

// feed is what one reader has been given so far.
type feed struct {
	t *testing.T

	mu      sync.Mutex
	records []string
	gotAt   map[string]time.Time // By record.
	cursor  string
	end     string
}

func (d *driver) openFeed(verb, cursor string) *feed {
	f := &feed{t: d.t, gotAt: map[string]time.Time{}}
	d.send(verb+" "+cursor, func(line string) {
		f.mu.Lock()
		defer f.mu.Unlock()
		switch what, rest, _ := strings.Cut(line, " "); what {
		case "record", "entry", "books":
			f.records, f.gotAt[line] = append(f.records, line), time.Now()
		case "cursor":
			f.cursor = rest
		default:
			f.end = line
		}
	})
	return f
}

// await returns the records once there are that many, or the feed has ended.
func (f *feed) await(count int) (records []string) {
	f.t.Helper()
	harness.Await(f.t, "the feed", func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		records = slices.Clone(f.records)
		return harness.Expect(len(records) >= count || f.end != "", "it has %d records, and has not ended", len(records))
	})
	return records
}

// readFeed reads to the end, and requires that it comes as wanted.
func (d *driver) readFeed(after, wantEnd string) (records []string, cursor string) {
	d.t.Helper()
	const all = 1 << 30
	f := d.openFeed("read", after)
	records = f.await(all)
	if f.end != wantEnd {
		d.t.Fatalf("the feed ended with %q, want %q", f.end, wantEnd)
	}
	return records, f.cursor
}
