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

	promises     = "docs/promises.md"
	knownIssues  = "docs/known-issues.md"
	bugLink      = bugs + `/([^)]+)\.md\)`
	testName     = "`(Test\\w+)`"
	issueHeading = `(?m)^### \[.+\]\(\.\./` + bugs + `/(.+)\.md\)$`
)

var project = os.DirFS("../..")

func TestTheIndexListsEveryBug(t *testing.T) {
	pages := bugPages(t)
	const entry = `(?m)^- \[.*\]\((.+)\.md\)$`
	for heading, state := range map[string]string{"Open": open, "Limits": limit, "Requirements": requirement} {
		part, _ := section(t, index, heading)
		wantSame(t, "the pages that say "+state, pages[state], heading+" in "+index, findAll(entry, part))
	}
	_, mendedPart := section(t, index, "Requirements")
	wantSame(t, "the Mended pages", pages[mended], "the mended bugs in "+index, findAll(entry, mendedPart))
}

func TestEveryOpenBugIsAKnownIssueAndHasATestThatFails(t *testing.T) {
	pages, page := bugPages(t)[open], read(t, knownIssues)
	wantSame(t, "the Open pages", pages, "those in "+knownIssues, findAll(issueHeading, page))

	var tests []string
	for _, source := range files(t, "_test.go") {
		tests = append(tests, findAll(`(?m)^func (Test\w+)`, source)...)
	}
	for _, test := range findAll(testName, page) {
		if !slices.Contains(tests, test) {
			t.Errorf("%s names %s, which does not exist", knownIssues, test)
		}
	}
	// A failure that only the matrix can show needs no mark, if its section says so.
	marked := slices.AppendSeq(findAll(issueHeading+`[^#]*\.ci/known-misses`, page), maps.Keys(marks(t, "Open")))
	slices.Sort(marked)
	wantSame(t, "the Open pages", pages, "the names given to knownissue.Open", slices.Compact(marked))
}

func TestTheREADMELinksToTheKnownIssues(t *testing.T) {
	if !strings.Contains(read(t, "README.md"), "]("+knownIssues+")") {
		t.Errorf("the README has no link to %s", knownIssues)
	}
}

func TestEveryRequirementIsStatedAndHasATestThatFails(t *testing.T) {
	pages := bugPages(t)[requirement]
	table, _ := section(t, "docs/operating.md", "What the hardware must do")
	wantSame(t, "the pages of requirements", pages, "those that docs/operating.md states", findAll(bugLink, table))
	wantSame(t, "the pages of requirements", pages, "the names given to knownissue.Requirement", slices.Collect(maps.Keys(marks(t, "Requirement"))))
}

func TestEveryLimitIsStatedAndHasATestThatFails(t *testing.T) {
	pages, marked := bugPages(t)[limit], marks(t, "Limit")
	table, _ := section(t, promises, "The limits of the fault model")
	wantSame(t, "the pages of limits", pages, "those that "+promises+" states", findAll(bugLink, table))
	wantSame(t, "the pages of limits", pages, "the names given to knownissue.Limit", slices.Collect(maps.Keys(marked)))
	for row := range strings.Lines(table) {
		for _, page := range findAll(bugLink, row) {
			wantSame(t, "the tests that are marked "+page, marked[page], "those in its row", findAll(testName, row))
		}
	}
	if limits, _ := section(t, "README.md", "Limits"); !strings.Contains(limits, "("+promises+"#the-limits-of-the-fault-model)") {
		t.Errorf("the README's Limits have no link to those in %s", promises)
	}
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

// What a page in the journal of bugs may open with.
const (
	open        = "**Open.**"
	mended      = "**Mended.**"
	requirement = "**A requirement.**" // Only enough hardware can prevent it.
	limit       = "**A limit.**"       // No rule of the nodes can.
)

// bugPages returns the names of the pages in the journal of bugs, by what they open with.
func bugPages(t *testing.T) map[string][]string {
	states, pages := []string{requirement, limit, open, mended}, map[string][]string{}
	for file, text := range files(t, ".md") {
		if path.Dir(file) != bugs || file == index {
			continue
		}
		if i := slices.IndexFunc(states, func(state string) bool { return strings.Contains(text, "\n\n"+state+" ") }); i >= 0 {
			pages[states[i]] = append(pages[states[i]], strings.TrimSuffix(path.Base(file), ".md"))
		} else {
			t.Errorf("%s says none of %v", file, states)
		}
	}
	return pages
}

// marks returns each name that is given to a function of knownissue, with the functions that give it.
func marks(t *testing.T, function string) map[string][]string {
	marked := map[string][]string{}
	for _, source := range files(t, "_test.go") {
		for declaration := range strings.SplitSeq(source, "\nfunc ") {
			caller, _, _ := strings.Cut(declaration, "(")
			for _, page := range findAll(`knownissue\.`+function+`\(t, "([^"]+)"`, declaration) {
				marked[page] = append(marked[page], caller)
			}
		}
	}
	return marked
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
