package main

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestNoLinkInAReleaseIsDead(t *testing.T) {
	code, links := regexp.MustCompile("(?s)```.*?```"), regexp.MustCompile(`\]\(([^)#\s]+)`)
	repository := homepage + "/blob/" + strings.TrimSpace(run(t, "", "git", "rev-parse", "HEAD")) + "/"
	for format, root := range map[string]string{
		"archive": unpackArchive(t, "amd64"),
		"package": filepath.Join(unpackPackage(t, "amd64"), "usr/share/doc/homeward"),
	} {
		checked := 0
		must(t, fs.WalkDir(os.DirFS(root), ".", func(page string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(page) != ".md" {
				return err
			}
			for _, match := range links.FindAllSubmatch(code.ReplaceAll(read(t, filepath.Join(root, page)), nil), -1) {
				link := string(match[1])
				target := filepath.Join(root, path.Dir(page), link)
				if file, ok := strings.CutPrefix(link, repository); ok {
					target = filepath.Join("..", file)
				} else if strings.Contains(link, ":") && !strings.HasPrefix(link, homepage+"/blob/") {
					continue
				}
				checked++
				if _, err := os.Stat(target); err != nil {
					t.Errorf("in the %s, %s links to %s: %v", format, page, link, err)
				}
			}
			return nil
		}))
		t.Logf("the %s has %d links", format, checked)
		if checked == 0 {
			t.Error("want some")
		}
	}
}
