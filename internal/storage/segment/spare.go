package segment

import (
	"bytes"
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// A footer that rots can be made again from its segment's frames, unless those are bad too: one sector
// holds the end of the frames and the start of the footer, and healing does not bring frames back. So a
// segment keeps a spare footer, in the blocks after the first. Nothing depends on the spare being
// there: a build that knows nothing of it ignores it, and the scrub writes one that is missing.

// nextBlock rounds an offset up to the start of a block.
func nextBlock(offset int64) int64 { return (offset + blockBytes - 1) / blockBytes * blockBytes }

// spareSalt keeps a spare from being taken for that of a segment which a repair has since cut shorter.
func spareSalt(s *segment) uint64 { return s.salt + uint64(s.end) }

// resalted returns a copy of a sound footer, whose summary has another salt.
func resalted(footer []byte, salt uint64) []byte {
	footer = bytes.Clone(footer)
	size, _, _ := parseFrameHeader(footer)
	finishFrame(footer[:frameHeaderBytes+size], salt, summaryFrame)
	return footer
}

// keepSpareFooter only warns if it fails, since the segment is sound without one.
func (l *Log) keepSpareFooter(s *segment) {
	if err := l.dir.copyFooterToSpare(s); err != nil && l.keeps(s) {
		l.dir.Log.Warn("cannot write a segment's spare footer, and will try again", "segment", s.number, "err", err)
	}
}

// copyFooterToSpare does nothing if the spare is sound.
func (d directory) copyFooterToSpare(s *segment) error {
	disk, err := d.FS.OpenUncached(d.path(s.number))
	if err != nil {
		return err
	}
	defer disk.Close()
	_, stop, err := readFooter(disk, s)
	if err != nil {
		return err
	}
	if verifyFooter(disk, &segment{salt: spareSalt(s), end: nextBlock(stop)}) == nil {
		return nil
	}
	footer := make([]byte, stop-s.end)
	if _, err := disk.ReadAt(footer, s.end); err != nil {
		return err
	}
	if err := verifyFooter(&fileImage{data: footer}, &segment{salt: s.salt}); err != nil {
		return err
	}
	return d.change(s.number, func(f files.File) error { return d.writeSpare(f, s, footer) })
}

// writeSpare does nothing on a disk that is short of room.
func (d directory) writeSpare(f files.File, s *segment, footer []byte) error {
	size := int64(len(footer))
	if !d.space().Fits(size + 2*blockBytes) {
		return nil
	}
	blocks := make([]byte, nextBlock(size)) // Whole ones, so that a bad sector is remapped.
	copy(blocks, resalted(footer, spareSalt(s)))
	offset := nextBlock(s.end + size)
	for step := range slices.Chunk(blocks, footerStepBytes) {
		if err := writeAndSync(f, step, offset); err != nil {
			return err
		}
		offset += footerStepBytes
	}
	return nil
}

// useSpareFooter puts the spare in place of an image's footer, and reports whether there was a sound one.
func useSpareFooter(im *fileImage, s *segment) bool {
	for at := nextBlock(s.end + 1); at < int64(len(im.data)); at += blockBytes {
		spare := &segment{salt: spareSalt(s), end: at}
		if _, stop, err := readFooter(im, spare); err == nil && verifyFooter(im, spare) == nil {
			im.put(resalted(im.data[at:stop], s.salt), s.end)
			return true
		}
	}
	return false
}

// restoreFooter is for a log that is being opened. It tries the frames first: to use the spare
// is to store an image, which gives up the whole of each block that has a bad sector.
func (d directory) restoreFooter(s *segment) error {
	framesErr := d.refinalize(s)
	if !errors.Is(framesErr, ErrDamaged) {
		return framesErr
	}
	im, err := d.readImage(s.number)
	if err != nil {
		return err
	}
	if !useSpareFooter(im, s) {
		return framesErr
	}
	return d.store(im, "")
}
