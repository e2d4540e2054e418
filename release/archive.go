package main

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"time"
)

// writeArchive lays the files out as in a checkout after `make build`, so the README's commands
// and the pages' links work in both.
func writeArchive(w io.Writer, b build) error {
	top := "homeward_" + b.version + "_linux_" + b.arch
	compressed := gzip.NewWriter(w)
	t := newTarball(compressed, b.time)
	t.copy(path.Join(top, "bin/homeward"), 0o755, b.program)
	for _, name := range b.manuals {
		t.copy(path.Join(top, name), 0o644, filepath.Join(b.staged, name))
	}
	return errors.Join(t.close(), compressed.Close())
}

// tarball writes nothing that depends on who builds it, or when. It keeps its first error for close.
type tarball struct {
	w    *tar.Writer
	time time.Time
	err  error
}

func newTarball(w io.Writer, at time.Time) *tarball { return &tarball{w: tar.NewWriter(w), time: at} }

func (t *tarball) copy(name string, mode int64, from string) {
	content, err := os.ReadFile(from)
	if t.err == nil {
		t.err = err
	}
	t.file(name, mode, content)
}

func (t *tarball) file(name string, mode int64, content []byte) {
	t.add(&tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: mode, Size: int64(len(content))}, content)
}

func (t *tarball) folder(name string, mode int64, owner int) {
	t.add(&tar.Header{Typeflag: tar.TypeDir, Name: name + "/", Mode: mode, Uid: owner, Gid: owner}, nil)
}

func (t *tarball) add(header *tar.Header, content []byte) {
	header.ModTime = t.time
	if t.err == nil {
		t.err = t.w.WriteHeader(header)
	}
	if t.err == nil {
		_, t.err = t.w.Write(content)
	}
}

func (t *tarball) close() error { return errors.Join(t.err, t.w.Close()) }
