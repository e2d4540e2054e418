// Command release writes what operators install: for each architecture an archive, a Debian
// package and a container image, and one file of checksums. `make release` runs it.
//
// It is a module of its own, so that the server does not depend on what packages it. It needs
// neither root nor a container engine, and the same commit and Go give the same bytes.
package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	module   = "github.com/kestrel-odds/homeward"
	homepage = "https://" + module
	summary  = "Bet acceptance for a betting exchange, exactly once across two regions"

	checksumsFile = "SHA256SUMS"
)

var architectures = []string{"amd64", "arm64"}

// build is the program for one architecture.
type build struct {
	source
	arch    string
	program string   // Its path.
	staged  string   // The folder that has the manuals.
	manuals []string // Their names in it.
}

// formats maps the end of a file's name, given the architecture, to what writes it.
var formats = []struct {
	name  string
	write func(io.Writer, build) error
}{
	{"linux_%s.tar.gz", writeArchive},
	{"%s.deb", writePackage},
	{"image_%s.tar", writeImage},
}

func main() {
	log.SetFlags(0)
	root := flag.String("root", "..", "the repository")
	out := flag.String("out", "../dist", "the `folder` to write to, in place of any earlier release")
	version := flag.String("version", "", "such as v1.2.0 (default from git's tags)")
	flag.Parse()
	src, err := describe(*root, *version)
	if err == nil {
		err = release(src, *out)
	}
	if err != nil {
		log.Fatal("release: ", err)
	}
}

func release(src source, out string) error {
	scratch, err := os.MkdirTemp("", "homeward-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := prepare(out); err != nil {
		return err
	}
	staged := filepath.Join(scratch, "manuals")
	names, err := stageManuals(src, staged)
	if err != nil {
		return err
	}
	var checksums strings.Builder
	for _, arch := range architectures {
		b, err := compile(src, arch, scratch)
		if err != nil {
			return err
		}
		b.staged, b.manuals = staged, names
		for _, format := range formats {
			name := "homeward_" + src.version + "_" + fmt.Sprintf(format.name, arch)
			sum, err := create(filepath.Join(out, name), func(w io.Writer) error { return format.write(w, b) })
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			fmt.Fprintf(&checksums, "%x  %s\n", sum, name)
			fmt.Println(name)
		}
	}
	return os.WriteFile(filepath.Join(out, checksumsFile), []byte(checksums.String()), 0o644)
}

// prepare removes an earlier release from the folder, and nothing else.
func prepare(out string) error {
	earlier, _ := filepath.Glob(filepath.Join(out, "homeward_*")) // It fails only on a bad pattern.
	for _, path := range append(earlier, filepath.Join(out, checksumsFile)) {
		if err := os.Remove(path); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return os.MkdirAll(out, 0o755)
}

func compile(src source, arch, scratch string) (build, error) {
	b := build{source: src, arch: arch, program: filepath.Join(scratch, "homeward-"+arch)}
	flags := "-s -w -X " + module + "/internal/base/version.commit=v" + src.version
	cmd := exec.Command("go", "build", "-C", src.root, "-trimpath", "-buildvcs=false", "-ldflags", flags, "-o", b.program, "./cmd/homeward")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch)
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		return b, fmt.Errorf("build for %s: %w", arch, err)
	}
	return b, nil
}

// create writes a file, and returns its SHA-256.
func create(path string, write func(io.Writer) error) ([]byte, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	if err := write(io.MultiWriter(file, hash)); err != nil {
		return nil, err
	}
	return hash.Sum(nil), file.Close()
}
