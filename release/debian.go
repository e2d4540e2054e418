package main

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

const description = summary + `
Homeward runs in two regions with a small witness site, and commits every bet
exactly once, even while a whole region dies.

Installing or upgrading this package starts and restarts nothing. Nodes must be
restarted one at a time, which "homeward node restart --all" does.`

func writePackage(w io.Writer, b build) error {
	contents, err := packageContents(b)
	if err != nil {
		return err
	}
	info := nfpm.WithDefaults(&nfpm.Info{
		Name:            "homeward",
		Arch:            b.arch,
		Version:         b.version,
		Section:         "database",
		Priority:        "optional",
		Maintainer:      "Kestrel Odds <homeward@kestrel-odds.example>",
		Description:     description,
		Homepage:        homepage,
		License:         "Apache-2.0",
		MTime:           b.time,
		DisableGlobbing: true,
		Overridables: nfpm.Overridables{
			Depends:  []string{"passwd"},
			Contents: contents,
			Scripts: nfpm.Scripts{
				PostInstall: b.path("release/debian/postinst"),
				PreRemove:   b.path("release/debian/prerm"),
				PostRemove:  b.path("release/debian/postrm"),
			},
		},
	})
	return deb.Default.Package(info, w)
}

func packageContents(b build) (contents files.Contents, err error) {
	add := func(from, to string, mode fs.FileMode) {
		contents = append(contents, &files.Content{Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: b.time}})
	}
	unit, err := packagedUnit(b)
	if err != nil {
		return nil, err
	}
	add(b.program, "/usr/bin/homeward", 0o755)
	add(unit, "/lib/systemd/system/homeward@.service", 0o644)
	add(b.path("LICENSE"), "/usr/share/doc/homeward/copyright", 0o644)
	for _, name := range b.manuals {
		add(filepath.Join(b.staged, name), path.Join("/usr/share/doc/homeward", name), 0o644)
	}
	return contents, nil
}

// packagedUnit writes the unit beside the program, and returns its path. The one in deploy/ is for
// a program that was installed by hand, and /usr/local is not a package's to use.
func packagedUnit(b build) (string, error) {
	text, err := os.ReadFile(b.path("deploy/homeward@.service"))
	if err != nil {
		return "", err
	}
	unit := filepath.Join(filepath.Dir(b.program), "homeward@.service")
	return unit, os.WriteFile(unit, bytes.ReplaceAll(text, []byte("/usr/local/bin/homeward"), []byte("/usr/bin/homeward")), 0o644)
}
