package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// manuals go beside the program, in the archive and in the package. The pages often leave their reasons to the journal.
var manuals = []string{"README.md", "CHANGELOG.md", "CONTRIBUTING.md", "LICENSE", "docs", "deploy", "proto", "journal"}

// codeOrLink matches code too, so that nothing within it passes for a link. Its group is the target of a relative link.
var codeOrLink = regexp.MustCompile("(?s)```.*?```|\\]\\(([^):\\s]+)\\)")

// stageManuals copies the manuals to a folder as they are to be released, and returns their names.
func stageManuals(src source, folder string) (names []string, err error) {
	stage := func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(src.path(name))
		if err != nil {
			return err
		}
		if path.Ext(name) == ".md" {
			content = []byte(linkToRepository(name, string(content), src.commit))
		}
		names = append(names, name)
		if err := os.MkdirAll(filepath.Join(folder, path.Dir(name)), 0o755); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(folder, name), content, 0o644)
	}
	for _, top := range manuals {
		if err := fs.WalkDir(os.DirFS(src.root), top, stage); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// linkToRepository has each link to a file that is not released, such as source code, lead to that file at the release's commit.
func linkToRepository(page, text, commit string) string {
	return codeOrLink.ReplaceAllStringFunc(text, func(match string) string {
		link := codeOrLink.FindStringSubmatch(match)[1]
		file, _, _ := strings.Cut(link, "#")
		target := path.Join(path.Dir(page), file)
		top, _, _ := strings.Cut(target, "/")
		if file == "" || top == "." || slices.Contains(manuals, top) {
			return match
		}
		return fmt.Sprintf("](%s/blob/%s/%s%s)", homepage, cmp.Or(commit, "HEAD"), target, strings.TrimPrefix(link, file))
	})
}
