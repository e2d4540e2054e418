package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// source is the checkout that a release is made from.
type source struct {
	root    string
	version string    // Semantic, with no v: 1.2.0, or 1.2.0+3.g26e6541 three commits later.
	commit  string    // Empty without git.
	time    time.Time // Of the commit. Every file gets it, so that builds can be compared.
}

var (
	semantic = regexp.MustCompile(`^v?(\d+\.\d+\.\d+(-[0-9A-Za-z.]+)?(\+[0-9A-Za-z.]+)?)$`)
	afterTag = regexp.MustCompile(`-(\d+)-(g[0-9a-f]+)$`)
)

// describe works without git too, as in an export of the source.
func describe(root, version string) (src source, err error) {
	if src.root, err = filepath.Abs(root); err != nil {
		return src, err
	}
	if version == "" {
		version = src.versionInGit()
	}
	parts := semantic.FindStringSubmatch(version)
	if parts == nil {
		return src, fmt.Errorf("the version is %q: use one such as v1.2.0 or v1.2.0-rc.1", version)
	}
	src.version = parts[1]
	src.commit = src.git("rev-parse", "HEAD")
	src.time = time.Now()
	if seconds, err := strconv.ParseInt(src.git("log", "-1", "--format=%ct"), 10, 64); err == nil {
		src.time = time.Unix(seconds, 0).UTC()
	}
	return src, nil
}

func (s source) versionInGit() string {
	commit := s.git("rev-parse", "--short", "HEAD")
	if commit == "" {
		return "v0.0.0+unknown"
	}
	described := s.git("describe", "--tags", "--match", "v[0-9]*") // The SDK's tags begin with their folder.
	if described == "" {
		described = "v0.0.0-" + s.git("rev-list", "--count", "HEAD") + "-g" + commit
	}
	return semanticOf(described, s.git("status", "--porcelain", "--untracked-files=no") != "")
}

// semanticOf moves the commits since the tag into the version's metadata. As git writes them they
// would mark a pre-release, and a package manager would take a later commit for an older one.
func semanticOf(described string, dirty bool) string {
	version := afterTag.ReplaceAllString(described, "+$1.$2")
	switch {
	case !dirty:
		return version
	case strings.Contains(version, "+"):
		return version + ".dirty"
	}
	return version + "+dirty"
}

// git returns the empty string if there is no git, no repository or no answer.
func (s source) git(args ...string) string {
	out, _ := exec.Command("git", append([]string{"-C", s.root}, args...)...).Output()
	return strings.TrimSpace(string(out))
}

func (s source) path(name string) string { return filepath.Join(s.root, name) }
