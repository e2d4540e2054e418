package main

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	layers "github.com/google/go-containerregistry/pkg/v1/tarball"
)

// imageUser is the number that images without a distribution commonly give their one user. It is
// stated as a number so that an orchestrator can see that it is not root.
const imageUser = 65532

// writeImage writes what `podman load` and `docker load` take. The image has no shell and no
// libraries, and so nothing to patch but Homeward.
func writeImage(w io.Writer, b build) error {
	layer, err := imageLayer(b)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, imageConfig(b))
	if err != nil {
		return err
	}
	image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: b.time}, CreatedBy: "make release"}})
	if err != nil {
		return err
	}
	tag, err := name.NewTag("homeward:" + strings.ReplaceAll(b.version, "+", "_"))
	if err != nil {
		return err
	}
	return layers.Write(tag, image, w)
}

func imageConfig(b build) *v1.ConfigFile {
	return &v1.ConfigFile{
		OS:           "linux",
		Architecture: b.arch,
		Created:      v1.Time{Time: b.time},
		RootFS:       v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         fmt.Sprintf("%d:%[1]d", imageUser),
			Entrypoint:   []string{"/usr/bin/homeward"},
			Env:          []string{"PATH=/usr/bin"},
			WorkingDir:   "/var/lib/homeward",
			ExposedPorts: map[string]struct{}{"7401/tcp": {}, "7501/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.title":       "Homeward",
				"org.opencontainers.image.description": summary,
				"org.opencontainers.image.version":     b.version,
				"org.opencontainers.image.source":      homepage,
				"org.opencontainers.image.licenses":    "Apache-2.0",
			},
		},
	}
}

func imageLayer(b build) (v1.Layer, error) {
	var content bytes.Buffer
	t := newTarball(&content, b.time)
	for _, folder := range []string{"etc", "usr", "usr/bin", "var", "var/lib"} {
		t.folder(folder, 0o755, 0)
	}
	t.folder("tmp", 0o1777, 0)
	t.folder("var/lib/homeward", 0o755, imageUser)
	t.file("etc/passwd", 0o644, fmt.Appendf(nil, "homeward:x:%d:%[1]d::/var/lib/homeward:/sbin/nologin\n", imageUser))
	t.file("etc/group", 0o644, fmt.Appendf(nil, "homeward:x:%d:\n", imageUser))
	t.copy("LICENSE", 0o644, b.path("LICENSE"))
	t.copy("usr/bin/homeward", 0o755, b.program)
	if err := t.close(); err != nil {
		return nil, err
	}
	return layers.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil })
}
