// Package pages holds the documents, the journal and the comments to the tree: whatever one of
// them cites must exist. A passage may cite what is gone if it gives a commit that still has it.
package pages

import (
	"fmt"
	"go/parser"
	"go/token"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func TestWhatIsCitedExists(t *testing.T) {
	tree, err := readTree(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	for _, complaint := range tree.check() {
		t.Error(complaint)
	}
}

func TestEachKindOfStaleCitationIsFound(t *testing.T) {
	for _, c := range []struct {
		file, text string
		stale      bool
	}{
		{"docs/a.md", "[b](b.md#the-lease), `core/lease.go`: `renew`, `internal/core`, `TestLease`, the script `lapse`", false},
		{"docs/a.md", "[c](c.md)", true},
		{"docs/a.md", "[b](b.md#the-epoch)", true},
		{"docs/a.md", "`core/gone.go`", true},
		{"docs/a.md", "`internal/gone`", true},
		{"docs/a.md", "`core/lease.go`: `renew`, `expire`", true},
		{"docs/a.md", "`TestGone`", true},
		{"docs/a.md", "The script `gone`", true},
		{"docs/a.md", "`4aeb1e2` still has\n`core/gone.go`.", false},
		{"docs/a.md", "- At `4aeb1e2`.\n- `core/gone.go`", true},
		{"internal/core/doc.go", "// lease.go has the rules.\npackage core", false},
		{"internal/core/doc.go", "// gone.go has the rules.\npackage core", true},
		{"internal/other/doc.go", "// lease.go has the rules.\npackage other", true},
		{"internal/other/a.go", "package other\n// See docs/c.md.", true},
		{"model/lease.pml", "/* It mirrors core/gone.go. */", true},
	} {
		tree, err := readTree(fstest.MapFS{
			"docs/b.md":                        {Data: []byte("## The `lease`")},
			"internal/core/lease.go":           {Data: []byte("package core\nfunc renew() {}")},
			"internal/core/lease_test.go":      {Data: []byte("package core\nfunc TestLease() {}")},
			"internal/core/testdata/lapse.txt": {},
			c.file:                             {Data: []byte(c.text)},
		})
		if err != nil {
			t.Fatal(err)
		}
		if complaints := tree.check(); len(complaints) > 0 != c.stale {
			t.Errorf("%s with %q: got %q", c.file, c.text, complaints)
		}
	}
}

var (
	link       = regexp.MustCompile(`\]\(([^):\s]+)\)`) // A URL has a colon.
	quoted     = regexp.MustCompile("`([^`]+)`")
	commit     = regexp.MustCompile(`\b[0-9a-f]{7}\b`)
	plainPath  = regexp.MustCompile(`^\.?\w[\w./-]*$`)
	sourceFile = regexp.MustCompile(`[\w/-]*[a-z0-9]\.(go|md|pml|proto|sh|txt)\b`)
	testName   = regexp.MustCompile(`\b(Test|Fuzz|Benchmark)[A-Z]\w+`)
	script     = regexp.MustCompile("\\bscript (?:is )?`([a-z0-9-]+)`")
	namesIn    = regexp.MustCompile("`([\\w/]+\\.go)`: (`\\w+`(?:, `\\w+`)*)") // `node.go`: `Step`, `Serve`
	newPassage = regexp.MustCompile(`\n(\n|\||\s*- |\s*\d+\. )`)               // A paragraph, a row or an item.
)

// check returns a complaint for each citation of something that does not exist.
func (t *tree) check() (complaints []string) {
	for _, file := range t.paths {
		var missing []string
		switch path.Ext(file) {
		case ".md":
			missing = t.checkPage(file)
		case ".go":
			missing = t.checkComments(file)
		case ".pml":
			missing = t.checkModel(file)
		}
		for _, what := range missing {
			complaints = append(complaints, fmt.Sprintf("%s cites %s, which does not exist", file, what))
		}
	}
	return complaints
}

func (t *tree) checkPage(page string) (missing []string) {
	prose := withoutCode(t.text[page])
	for _, m := range link.FindAllStringSubmatch(prose, -1) {
		if !t.canFollow(page, m[1]) {
			missing = append(missing, m[1])
		}
	}
	for _, passage := range newPassage.Split(prose, -1) {
		if !commit.MatchString(passage) {
			missing = append(missing, t.checkPassage(passage)...)
		}
	}
	return missing
}

func (t *tree) checkPassage(passage string) (missing []string) {
	for _, m := range quoted.FindAllStringSubmatch(passage, -1) {
		for _, word := range strings.Fields(m[1]) {
			word = strings.Trim(strings.TrimPrefix(word, "./"), "/")
			if t.looksLikeOurs(word) && len(t.endingIn(word)) == 0 {
				missing = append(missing, word)
			}
		}
	}
	for _, name := range testName.FindAllString(passage, -1) {
		if !t.tests[name] {
			missing = append(missing, name)
		}
	}
	for _, m := range script.FindAllStringSubmatch(passage, -1) {
		if len(t.endingIn(m[1]+".txt")) == 0 {
			missing = append(missing, "the script "+m[1])
		}
	}
	for _, m := range namesIn.FindAllStringSubmatch(passage, -1) {
		for _, name := range quoted.FindAllStringSubmatch(m[2], -1) {
			if !t.declares(m[1], name[1]) {
				missing = append(missing, name[1]+" in "+m[1])
			}
		}
	}
	return missing
}

// checkComments is strictest with a package's own comment, which is the map of its files: a bare
// name there must be in that package, and not merely somewhere.
func (t *tree) checkComments(file string) (missing []string) {
	parsed, err := parser.ParseFile(token.NewFileSet(), file, t.text[file], parser.ParseComments|parser.SkipObjectResolution)
	if err != nil || strings.HasPrefix(file, "test/pages/") { // The compiler reports the one, and the other has examples.
		return nil
	}
	for _, comment := range parsed.Comments {
		if commit.MatchString(comment.Text()) {
			continue
		}
		for _, name := range sourceFile.FindAllString(comment.Text(), -1) {
			found := t.endingIn(name)
			inMap := comment == parsed.Doc && path.Ext(name) == ".go" && !strings.Contains(name, "/")
			if len(found) == 0 || inMap && !slices.Contains(found, path.Join(path.Dir(file), name)) {
				missing = append(missing, name)
			}
		}
	}
	return missing
}

// checkModel checks the files that a Promela model says it mirrors.
func (t *tree) checkModel(file string) []string {
	cited := sourceFile.FindAllString(t.text[file], -1)
	return slices.DeleteFunc(cited, func(name string) bool { return len(t.endingIn(name)) > 0 })
}

// withoutCode leaves out a page's fenced blocks, whose paths are mostly the reader's own.
func withoutCode(page string) string {
	var prose []string
	for i, part := range strings.Split(page, "```") {
		if i%2 == 0 {
			prose = append(prose, part)
		}
	}
	return strings.Join(prose, "\n\n")
}
