package segment

import (
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// A sync that lengthens a file must also write where its new blocks are, and
// takes twice as long as one that does not. So zeros are written ahead of small
// frames. That writes every byte twice, which is cheap beside the whole blocks
// that small frames rewrite anyway, but would halve the disk for large ones.
const (
	blockBytes          = 4 << 10
	maxPreallocateBytes = 128 << 10
	// sizeMemory is roughly how many frames the typical size is averaged over.
	sizeMemory = 64
)

var zeros [maxPreallocateBytes]byte

// tail writes the frames of the newest segment.
type tail struct {
	*segment
	file      files.File
	headBytes int64
	frames    uint32 // How many have been written, the head among them.
	length    int64  // Of the file.
	typical   int64  // The size of recent frames.
}

// beginSegment writes a head to an empty file, and syncs it.
func beginSegment(f files.File, stamp, number uint64, h head) (*tail, error) {
	frame := finishFrame(appendHead(beginFrame(nil), h), headSalt(stamp, number), headFrame)
	size := int64(len(frame))
	t := &tail{segment: &segment{number: number, salt: h.salt, end: size}, file: f, headBytes: size, frames: 1, length: size}
	return t, writeAndSync(f, frame, 0)
}

// append finishes a frame, writes it and syncs. It returns the segment's new
// end, which the caller must record.
func (t *tail) append(frame []byte, preallocate int64) (end int64, err error) {
	if _, err := t.file.WriteAt(finishFrame(frame, t.salt, t.frames), t.end); err != nil {
		return 0, err
	}
	end = t.end + int64(len(frame))
	t.frames++
	t.typical += (int64(len(frame)) - t.typical) / sizeMemory
	if end > t.length && t.typical < blockBytes {
		block := min(blockBytes, preallocate)
		t.length = (end + preallocate) / block * block
		if _, err := t.file.WriteAt(zeros[:t.length-end], end); err != nil {
			return 0, err
		}
	}
	t.length = max(t.length, end)
	return end, t.file.SyncData()
}
