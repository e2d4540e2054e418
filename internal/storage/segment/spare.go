package segment

import (
	"bytes"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// A footer that rots is made again from its segment's frames. A segment with bad frames has lost that
// margin, so it keeps a spare footer, in the blocks after the first. Nothing depends on the spare
// being there: a build that knows nothing of it ignores it, and the scrub writes one that is missing.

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
	if err := l.dir.writeSpareFooter(s); err != nil && l.keeps(s) {
		l.dir.Log.Warn("cannot write a mended segment's spare footer, and will try again", "segment", s.number, "err", err)
	}
}

// writeSpareFooter does nothing if the spare is sound, or the disk has no room for it.
func (d directory) writeSpareFooter(s *segment) error {
	disk, err := d.FS.OpenUncached(d.path(s.number))
	if err != nil {
		return err
	}
	defer disk.Close()
	_, stop, err := readFooter(disk, s)
	if err != nil {
		return err
	}
	at := nextBlock(stop)
	if verifyFooter(disk, &segment{salt: spareSalt(s), end: at}) == nil || !d.space().Fits(stop-s.end+2*blockBytes) {
		return nil
	}
	footer := make([]byte, nextBlock(stop-s.end)) // Whole blocks, so that a bad sector is remapped.
	if _, err := disk.ReadAt(footer[:stop-s.end], s.end); err != nil {
		return err
	}
	if err := verifyFooter(&fileImage{data: footer}, &segment{salt: s.salt}); err != nil {
		return err
	}
	return d.change(s.number, func(f files.File) error { return writeAndSync(f, resalted(footer, spareSalt(s)), at) })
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

// restoreFooter is useSpareFooter for a log that is being opened.
func (d directory) restoreFooter(s *segment) error {
	im, err := d.readImage(s.number)
	if err != nil {
		return err
	}
	if !useSpareFooter(im, s) {
		return d.refinalize(s)
	}
	return d.store(im, "")
}
