package export

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// output is a file that an export appends to. Any other program may rotate, replace or add to it at any
// moment, so it is opened by name for each write, and held to the bookmark both before and after.
type output struct {
	path, bookmarkPath string
	settled            int64 // Its length in the bookmark that was last saved.
}

// extent is what a bookmark says of an output.
type extent struct {
	Bytes int64 `json:"bytes"`
	// Ending is the SHA-256 of the endingBytes before Bytes. The bookmarks of earlier releases have none.
	Ending string `json:"ending"`
	// Sum is the CRC-32 of all that is before Bytes. Those of earlier releases lack this too.
	Sum *uint32 `json:"sum,omitempty"`
	// Writing is the length of a write that may have begun at Bytes.
	Writing int64 `json:"writing,omitempty"`
	// Text is that write, compressed, in base64. It tells half of the write from what another program has added since. Earlier releases gave none.
	Text string `json:"text,omitempty"`

	modified int64 // The output's time when it last had this Sum, in Unix nanoseconds.
}

// announce says that text is about to be written.
func (e *extent) announce(text []byte) error {
	if e.Writing, e.Text = int64(len(text)), ""; len(text) == 0 {
		return nil
	}
	const bytesPerTask = 1 << 20
	blocks := slices.Collect(slices.Chunk(text, bytesPerTask))
	var tasks sync.WaitGroup
	for i := range blocks {
		tasks.Go(func() { blocks[i] = s2.Encode(nil, blocks[i]) })
	}
	tasks.Wait()
	whole, err := s2.ConcatBlocks(nil, blocks...)
	e.Text = base64.StdEncoding.EncodeToString(whole)
	return err
}

// wrote reports whether all that follows Bytes, in a file of this size, is from the write that was announced.
func (e extent) wrote(out *os.File, size int64) (bool, error) {
	if size > e.Bytes+e.Writing {
		return false, nil
	} else if size == e.Bytes || e.Text == "" {
		return true, nil
	}
	text, err := base64.StdEncoding.DecodeString(e.Text)
	if err == nil {
		text, err = s2.Decode(nil, text)
	}
	if err != nil || int64(len(text)) != e.Writing {
		return false, nil
	}
	found := make([]byte, size-e.Bytes)
	if _, err := out.ReadAt(found, e.Bytes); err != nil {
		return false, err
	}
	// A loss of power can leave zeros where a write had yet to reach the disk.
	return slices.EqualFunc(found, text[:len(found)], func(is, meant byte) bool { return is == meant || is == 0 }), nil
}

// endingBytes covers several records, whose times tell this file from any other.
// Each write checks those. The whole is read at the start of a run, and again if its time has changed.
const endingBytes = 4096

// create takes a file that is new or empty.
func (o output) create() (extent, error) {
	out, err := os.OpenFile(o.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return extent{}, err
	}
	defer out.Close()
	switch info, err := out.Stat(); {
	case err != nil:
		return extent{}, err
	case !info.Mode().IsRegular():
		return extent{}, fmt.Errorf("%s is not a plain file: leave out --out to write to standard output", o.path)
	case info.Size() > 0:
		return extent{}, fmt.Errorf("%s is not empty, and no %s says how far it reaches: choose another file", o.path, o.bookmarkPath)
	}
	return o.measure(out, 0, 0)
}

// cutBack checks the whole output, and drops what a crash may have left half written.
func (o output) cutBack(to extent) (extent, error) {
	out, err := o.open(to)
	if err != nil {
		return to, err
	}
	defer out.Close()
	sum, err := o.verify(out, to)
	if err != nil {
		return to, err
	}
	if err := errors.Join(out.Truncate(to.Bytes), out.Sync()); err != nil {
		return to, err
	}
	return o.measure(out, to.Bytes, sum)
}

// verify reads all that an extent covers, and returns its sum.
func (o output) verify(out *os.File, at extent) (uint32, error) {
	sum := crc32.NewIEEE()
	_, err := io.Copy(sum, io.NewSectionReader(out, 0, at.Bytes))
	if err == nil && at.Sum != nil && *at.Sum != sum.Sum32() {
		err = o.disturbed(changed)
	}
	return sum.Sum32(), err
}

// check fails unless the output is as at describes it.
func (o output) check(at extent) (extent, error) {
	out, err := o.open(at)
	if err != nil {
		return at, err
	}
	defer out.Close()
	return o.verifyIfTouched(out, at)
}

func (o output) verifyIfTouched(out *os.File, at extent) (extent, error) {
	info, err := out.Stat()
	if err != nil {
		return at, err
	}
	if at.modified != 0 && at.modified != info.ModTime().UnixNano() {
		_, err = o.verify(out, at)
	}
	at.modified = info.ModTime().UnixNano()
	return at, err
}

// add appends text to an output that ends at an extent, and syncs it.
func (o output) add(at extent, text []byte) (extent, error) {
	out, err := o.open(at)
	if err != nil {
		return at, err
	}
	defer out.Close() // Sync has reported whatever this could.

	// The write would hide the time of an edit.
	if _, err := o.verifyIfTouched(out, at); err != nil {
		return at, err
	}
	_, err = out.Write(text)
	if err := errors.Join(err, out.Sync()); err != nil {
		return at, err
	}
	return o.measure(out, at.Bytes+int64(len(text)), crc32.Update(*at.Sum, crc32.IEEETable, text))
}

// measure returns an extent with no write under way, if the file of that name is still out and has this size.
func (o output) measure(out *os.File, size int64, sum uint32) (at extent, err error) {
	at.Bytes, at.Sum = size, &sum
	if at.Ending, err = endingOf(out, size); err != nil {
		return at, err
	}
	return o.check(at)
}

// open returns the output if it is as b describes it. It is open for appending, so that a write leaves
// no hole in a file that has just been truncated, and covers nothing that has just been added.
func (o output) open(b extent) (*os.File, error) {
	out, err := os.OpenFile(o.path, os.O_RDWR|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, o.disturbed("has been moved or removed")
	} else if err != nil {
		return nil, err
	}
	if err := o.compare(out, b); err != nil {
		return nil, errors.Join(err, out.Close())
	}
	return out, nil
}

func (o output) compare(out *os.File, b extent) error {
	info, err := out.Stat()
	if err != nil {
		return err
	}
	if info.Size() < b.Bytes {
		return o.disturbed("is shorter than the last export left it")
	}
	if b.Ending == "" {
		return nil // An earlier release announced no write, so whatever follows Bytes counts as half of one.
	}
	switch ending, err := endingOf(out, b.Bytes); {
	case err != nil:
		return err
	case ending != b.Ending:
		return o.disturbed(changed)
	}
	if own, err := b.wrote(out, info.Size()); err != nil || own {
		return err
	}
	return fmt.Errorf("another program has added to %s: take out what follows its first %d bytes, and export again", o.path, o.settled)
}

const changed = "has been changed or replaced since the export wrote it"

func (o output) disturbed(how string) error {
	return fmt.Errorf("%s %s: put it back, or move it and %s away to begin again", o.path, how, o.bookmarkPath)
}

func endingOf(out *os.File, size int64) (string, error) {
	sum, length := sha256.New(), min(size, endingBytes)
	_, err := io.Copy(sum, io.NewSectionReader(out, size-length, length))
	return hex.EncodeToString(sum.Sum(nil)), err
}
