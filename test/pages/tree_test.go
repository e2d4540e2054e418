package pages

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// tree is the repository, as far as a page can cite it.
type tree struct {
	paths []string          // Every file and folder.
	text  map[string]string // Of the pages, the Go files and the models.
	tests map[string]bool   // The names of the tests, fuzz targets and benchmarks.
}

// isNotSource reports whether a folder is one that building or running leaves behind.
func isNotSource(folder string) bool {
	return slices.Contains([]string{".git", ".homeward", "bin", "dist", "homeward-cluster", "node_modules", "out"}, folder)
}

var (
	function     = regexp.MustCompile(`(?m)^func (\w+)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.*)`)
	notAPath     = regexp.MustCompile(`\.\.\.|/v[0-9X]+\.`) // A pattern of packages, or a module's tag.
	notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readTree(root fs.FS) (*tree, error) {
	t := &tree{text: map[string]string{}, tests: map[string]bool{}}
	return t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && isNotSource(entry.Name()) {
			return fs.SkipDir
		}
		t.paths = append(t.paths, name)
		if !slices.Contains([]string{".md", ".go", ".pml"}, path.Ext(name)) {
			return nil
		}
		text, err := fs.ReadFile(root, name)
		t.text[name] = string(text)
		if strings.HasSuffix(name, "_test.go") {
			for _, m := range function.FindAllStringSubmatch(t.text[name], -1) {
				t.tests[m[1]] = true
			}
		}
		return err
	})
}

// endingIn returns the paths that a citation may mean. Pages leave out the first folders, as in core/shard.
func (t *tree) endingIn(cited string) (found []string) {
	for _, p := range t.paths {
		if p == cited || strings.HasSuffix(p, "/"+cited) {
			found = append(found, p)
		}
	}
	return found
}

// looksLikeOurs tells a path in the repository from net/http or /etc/homeward: it names a source
// file, or begins with one of our folders.
func (t *tree) looksLikeOurs(word string) bool {
	if !plainPath.MatchString(word) || notAPath.MatchString(word) {
		return false
	}
	if slices.ContainsFunc(strings.Split(word, "/"), isNotSource) {
		return false
	}
	if sourceFile.FindString(word) == word {
		return true
	}
	first, _, nested := strings.Cut(word, "/")
	return nested && (slices.Contains(t.paths, first) || slices.Contains(t.paths, "internal/"+first))
}

// canFollow reports whether a link on a page leads to a file, and to a heading if it names one.
func (t *tree) canFollow(page, link string) bool {
	file, anchor, _ := strings.Cut(link, "#")
	target := page
	if file != "" {
		target = path.Join(path.Dir(page), file)
	}
	if anchor == "" {
		return slices.Contains(t.paths, target)
	}
	for _, m := range heading.FindAllStringSubmatch(withoutCode(t.text[target]), -1) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(m[1]), "")
		if strings.ReplaceAll(words, " ", "-") == anchor {
			return true
		}
	}
	return false
}

// declares reports whether a cited file has a function, a method or a type of that name.
func (t *tree) declares(cited, name string) bool {
	declaration := regexp.MustCompile(`(?m)^(func|type) (\([^)]*\) )?` + name + `\b`)
	return slices.ContainsFunc(t.endingIn(cited), func(file string) bool { return declaration.MatchString(t.text[file]) })
}
