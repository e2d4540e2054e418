package segment

import (
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// An fsync that extends a file must also write its metadata, and takes twice as long as
// one that does not. So the tail preallocates, by writing zeros ahead of small frames.
// Every byte is then written twice. That is cheap while frames are small, and the disk has
// bandwidth to spare, but would halve the throughput of large ones.
const (
	blockBytes          = 4 << 10
	maxPreallocateBytes = 128 << 10
	smallFrameBytes     = maxPreallocateBytes / 4 // At the peak, a beat's frame is about 12 KB.
	// sizeMemory is roughly how many frames the typical size is averaged over.
	sizeMemory = 64
)

var zeros [maxPreallocateBytes]byte

// tail writes the frames of the newest segment.
type tail struct {
	*segment
	file          files.File
	manifestBytes int64
	frames        uint32 // How many have been written, the manifest among them.
	length        int64  // Of the file.
	typical       int64  // The size of recent frames.
}

// beginSegment writes a manifest to an empty file, and syncs it.
func beginSegment(f files.File, nodeHash, number uint64, h manifest) (*tail, error) {
	frame := finishFrame(appendManifest(beginFrame(nil), h), manifestSalt(nodeHash, number), manifestFrame)
	size := int64(len(frame))
	t := &tail{segment: &segment{number: number, salt: h.salt, end: size}, file: f, manifestBytes: size, frames: 1, length: size}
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
	if end > t.length && t.typical < smallFrameBytes {
		block := min(blockBytes, preallocate)
		t.length = (end + preallocate) / block * block
		if _, err := t.file.WriteAt(zeros[:t.length-end], end); err != nil {
			return 0, err
		}
	}
	t.length = max(t.length, end)
	return end, t.file.SyncData()
}
