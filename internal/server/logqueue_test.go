package server

import (
	"io"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestALogThatIsNotReadHoldsNobodyUpAndCountsWhatItDrops(t *testing.T) {
	reader, writer := io.Pipe()
	q, line := &logQueue{out: writer}, strings.Repeat("x", 1023)+"\n"
	const lines = 3 * maxQueuedLog / 1024
	for range lines {
		_, _ = q.Write([]byte(line))
	}
	q.flush(time.Millisecond)

	go func() {
		q.flush(time.Hour)
		writer.Close()
	}()
	read, _ := io.ReadAll(reader)
	accounted := 0
	for got := range strings.Lines(string(read)) {
		dropped := 1
		if _, count, found := strings.Cut(got, " lines="); found {
			dropped, _ = strconv.Atoi(strings.TrimSpace(count))
		}
		accounted += dropped
	}
	if accounted != lines || len(read) > 2*maxQueuedLog+1024 {
		t.Errorf("%d bytes account for %d of %d lines", len(read), accounted, lines)
	}
}

// fickleLog fails every write while it has no reader, as a named pipe does.
type fickleLog struct {
	strings.Builder
	hasReader bool
}

func (l *fickleLog) Write(b []byte) (int, error) {
	if !l.hasReader {
		return 0, io.ErrClosedPipe
	}
	return l.Builder.Write(b)
}

func TestAReaderThatReturnsIsToldWhatItMissed(t *testing.T) {
	log := new(fickleLog)
	q := &logQueue{out: log}
	for _, line := range []string{"one\n", "two\n", "three\n"} {
		log.hasReader = line == "three\n"
		_, _ = q.Write([]byte(line))
		q.flush(time.Hour)
	}
	if got := log.String(); !strings.HasPrefix(got, "three\n") || !strings.HasSuffix(got, " lines=2\n") {
		t.Errorf("it read %q", got)
	}
}
