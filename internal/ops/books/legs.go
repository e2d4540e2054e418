package books

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	// logBytesPerFile bounds the legs that are matched at once, to about half a million.
	logBytesPerFile = 32 << 20
	// maxFiles stays under the usual limit on open files. Beyond 16 GiB of logs, each file grows instead.
	maxFiles = 512
)

// legs is what the accepted records with one market, account and request id have moved, by their kind.
type legs [ledger.Credit + 1]struct {
	count  int
	amount int64
}

// legFiles is a hash join on disk. The halves of a transfer are in different shards, which a
// long history reads hours apart, so they cannot wait for each other in memory.
type legFiles struct {
	files  []*os.File
	out    []*bufio.Writer
	buffer []byte
	err    error // The first failure to write.
}

func createLegs(scratch string, logBytes int64) (*legFiles, error) {
	f := new(legFiles)
	for range min(1+logBytes/logBytesPerFile, maxFiles) {
		file, err := os.CreateTemp(scratch, "legs-")
		if err != nil {
			f.discard()
			return nil, err
		}
		f.files = append(f.files, file)
		f.out = append(f.out, bufio.NewWriterSize(file, 32<<10))
	}
	return f, nil
}

func (f *legFiles) add(key *ledger.Key, amount int64) {
	b := wire.Bytes(f.buffer[:0], key.Market)
	b = wire.Bytes(b, key.Account)
	b = wire.Bytes(b, key.RequestID)
	out := f.out[xxh3.Hash(b)%uint64(len(f.out))]
	b = wire.Uint(b, key.Kind)
	b = wire.Uint(b, amount)
	_, err := out.Write(b)
	f.err = cmp.Or(f.err, err)
	f.buffer = b
}

// eachKey visits every key once, in no order. The keys have no Kind.
func (f *legFiles) eachKey(ctx context.Context, visit func(ledger.Key, *legs)) error {
	for i := range f.files {
		byKey, err := f.read(i)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", f.files[i].Name(), err)
		}
		for key, l := range byKey {
			visit(key, l)
		}
	}
	return nil
}

func (f *legFiles) read(i int) (map[ledger.Key]*legs, error) {
	if err := f.out[i].Flush(); err != nil {
		return nil, err
	}
	if _, err := f.files[i].Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f.files[i])
	if err != nil {
		return nil, err
	}
	byKey := map[ledger.Key]*legs{}
	r := wire.NewReader(data)
	for r.Len() > 0 {
		key := ledger.Key{Market: r.String(), Account: r.String(), RequestID: r.String()}
		l := byKey[key]
		if l == nil {
			l = new(legs)
			byKey[key] = l
		}
		leg := &l[r.UintUpTo(uint64(ledger.Credit))]
		leg.count++
		leg.amount += int64(r.Uint())
	}
	return byKey, r.Close()
}

func (f *legFiles) discard() {
	for _, file := range f.files {
		_ = file.Close() // Nothing in it is wanted any more.
		_ = os.Remove(file.Name())
	}
}
