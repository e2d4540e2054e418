// Package pages keeps the pages true to each other and to the tests.
package pages

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	bugs  = "journal/bugs"
	index = bugs + "/README.md"

	// earlierBuilds is where the changelog sends an operator who wants to check a ledger.
	earlierBuilds = "journal/earlier-builds.md"

	knownIssues  = "docs/known-issues.md"
	issueHeading = `(?m)^### \[.+\]\(\.\./` + bugs + `/(.+)\.md\)$`
)

var project = os.DirFS("../..")

func TestTheIndexListsEveryBug(t *testing.T) {
	open, mended := bugPages(t)
	openPart, _ := section(t, index, "Open")
	requiredPart, mendedPart := section(t, index, "Requirements")
	const entry = `(?m)^- \[.*\]\((.+)\.md\)$`
	wantSame(t, "the Open pages", open, "the open bugs in "+index, findAll(entry, openPart))
	wantSame(t, "the pages of requirements", requirementPages(t), "the requirements in "+index, findAll(entry, requiredPart))
	wantSame(t, "the Mended pages", mended, "the mended bugs in "+index, findAll(entry, mendedPart))
}

func TestEveryOpenBugIsAKnownIssueAndHasATestThatFails(t *testing.T) {
	open, _ := bugPages(t)
	page := read(t, knownIssues)
	wantSame(t, "the Open pages", open, "those in "+knownIssues, findAll(issueHeading, page))

	var tests, marked []string
	for _, source := range files(t, "_test.go") {
		tests = append(tests, findAll(`(?m)^func (Test\w+)`, source)...)
		marked = append(marked, findAll(`knownissue\.StillFails\(t, "([^"]+)"`, source)...)
	}
	for _, test := range findAll("`(Test\\w+)`", page) {
		if !slices.Contains(tests, test) {
			t.Errorf("%s names %s, which does not exist", knownIssues, test)
		}
	}
	// A failure that only the matrix can show needs no mark, if its section says so.
	marked = append(marked, findAll(issueHeading+`[^#]*\.ci/known-misses`, page)...)
	slices.Sort(marked)
	wantSame(t, "the Open pages", open, "the names given to knownissue.StillFails", slices.Compact(marked))
}

func TestTheREADMETellsOfEveryKnownIssue(t *testing.T) {
	linked := findAll(bugs+`/([^)]+)\.md\)`, read(t, "README.md"))
	wantSame(t, "the known issues", findAll(issueHeading, read(t, knownIssues)), "the bugs in the README", linked)
}

func TestEveryRequirementIsStatedAndHasATestThatFails(t *testing.T) {
	table, _ := section(t, "docs/operating.md", "What the hardware must do")
	wantSame(t, "the pages of requirements", requirementPages(t), "those that docs/operating.md states", findAll(bugs+`/([^)]+)\.md\)`, table))

	var marked []string
	for _, source := range files(t, "_test.go") {
		marked = append(marked, findAll(`knownissue\.BelowRequirement\(t, "([^"]+)"`, source)...)
	}
	slices.Sort(marked)
	wantSame(t, "the pages of requirements", requirementPages(t), "the names given to knownissue.BelowRequirement", slices.Compact(marked))
}

func TestOperatorsAreToldOfEachBugThatCouldHaveHarmedALedger(t *testing.T) {
	harmful, _ := section(t, index, "Lost data and wrong answers")
	told := read(t, earlierBuilds)
	for _, page := range findAll(`(?m)^- \[.*\]\((.+\.md)\)$`, harmful) {
		if !strings.Contains(told, "(bugs/"+page+")") {
			t.Errorf("%s has no link to %s: say what could happen, and how to find out whether it did", earlierBuilds, page)
		}
	}
}

func TestNoLinkIsBroken(t *testing.T) {
	pages := files(t, ".md")
	for _, page := range slices.Sorted(maps.Keys(pages)) {
		for _, link := range findAll(`\]\(([^):\s]+)\)`, withoutCode(pages[page])) {
			file, anchor, _ := strings.Cut(link, "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(project, target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link)
			} else if text, isPage := pages[target]; isPage && anchor != "" && !slices.Contains(anchors(text), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, link)
			}
		}
	}
}

// bugPages returns the names of the pages in the journal of bugs.
func bugPages(t *testing.T) (open, mended []string) {
	for file, text := range files(t, ".md") {
		name := strings.TrimSuffix(path.Base(file), ".md")
		switch {
		case path.Dir(file) != bugs || file == index || strings.Contains(text, requirement):
		case strings.Contains(text, "\n\n**Open.** "):
			open = append(open, name)
		case strings.Contains(text, "\n\n**Mended.** "):
			mended = append(mended, name)
		default:
			t.Errorf("%s says neither **Open.**, **Mended.** nor **A requirement.**", file)
		}
	}
	return open, mended
}

// requirement opens the page of a failure that only enough hardware can prevent.
const requirement = "\n\n**A requirement.** "

func requirementPages(t *testing.T) (names []string) {
	for file, text := range files(t, ".md") {
		if path.Dir(file) == bugs && strings.Contains(text, requirement) {
			names = append(names, strings.TrimSuffix(path.Base(file), ".md"))
		}
	}
	return names
}

// wantSame takes a name that is in the second list twice for a mistake too.
func wantSame(t *testing.T, first string, want []string, second string, got []string) {
	t.Helper()
	for _, name := range want {
		if !slices.Contains(got, name) {
			t.Errorf("%s is among %s, but not among %s", name, first, second)
		}
	}
	for i, name := range got {
		if !slices.Contains(want, name) {
			t.Errorf("%s is among %s, but not among %s", name, second, first)
		} else if slices.Index(got, name) < i {
			t.Errorf("%s is among %s twice", name, second)
		}
	}
}

// section returns the text under one heading of a page, and all that follows it.
func section(t *testing.T, page, heading string) (text, rest string) {
	_, text, found := strings.Cut(read(t, page), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no heading %q", page, heading)
	}
	text, rest, _ = strings.Cut(text, "\n## ")
	return text, rest
}

func read(t *testing.T, page string) string {
	text, err := fs.ReadFile(project, page)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files returns the text of each of the project's own files whose name has that end.
func files(t *testing.T, suffix string) map[string]string {
	found := map[string]string{}
	err := fs.WalkDir(project, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && file != "." && (entry.Name()[0] == '.' || entry.Name() == "node_modules" || file == "dist"):
			return fs.SkipDir
		case strings.HasSuffix(file, suffix):
			text, err := fs.ReadFile(project, file)
			found[file] = string(text)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

// anchors returns the names that GitHub gives to a page's headings.
func anchors(page string) (names []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range findAll(`(?m)^#+ (.*)`, withoutCode(page)) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}

func withoutCode(page string) string {
	return regexp.MustCompile("(?s)```.*?```").ReplaceAllString(page, "")
}

// findAll returns the first group of each match.
func findAll(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}
