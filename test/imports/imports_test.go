// Package imports keeps the layers apart. Imports run down the table in
// docs/code.md, and never up. The simulator can stand for the server only
// while the core does no I/O, and takes its time and randomness from its driver.
package imports

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	module = "github.com/kestrel-odds/homeward/"
	root   = "../.."
	tour   = "docs/code.md"
)

func TestImportsRunDownTheTable(t *testing.T) {
	rows, all := tableRows(t), packages(t)
	for dir := range rows {
		if !slices.Contains(all, dir) {
			t.Errorf("%s lists %s, which is not a package", tour, dir)
		}
	}
	for _, dir := range all {
		if rows[dir] == 0 {
			t.Errorf("%s is in no layer: give it a place in the table in %s", dir, tour)
			continue
		}
		for name, file := range parse(t, dir) {
			for _, path := range importsOf(file) {
				if other, ours := strings.CutPrefix(path, module); ours && rows[other] != 0 && rows[other] < rows[dir] {
					t.Errorf("%s imports %s, which is above it in %s", name, other, tour)
				}
			}
		}
	}
}

// tableRows returns the row of each package in the table, counting from 1 at the top.
func tableRows(t *testing.T) map[string]int {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(root, tour))
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "| Layer | Package | Owns |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows, quoted := map[string]int{}, regexp.MustCompile("`([^`]+)`")
	for i, line := range strings.Split(table, "\n") {
		cells := strings.Split(line, "|")
		if len(cells) != 5 {
			t.Fatalf("%s: want a layer, packages and what they own, got %q", tour, line)
		}
		for _, name := range quoted.FindAllStringSubmatch(cells[2], -1) {
			if rows[name[1]] != 0 {
				t.Errorf("%s lists %s twice", tour, name[1])
			}
			rows[name[1]] = i
		}
	}
	return rows
}

// packages lists the folders that hold more Go than tests, in the server's module and the SDK's two.
func packages(t *testing.T) (dirs []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if name := entry.Name(); path == "bench" || path == "release" || path == "test/integration" || path == "test/promises" || name[0] == '.' || name == "testdata" || name == "node_modules" {
			return fs.SkipDir
		}
		if len(sources(path)) > 0 {
			dirs = append(dirs, path)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return dirs
}

// sources lists a package's files for every platform, without its tests.
func sources(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(root, dir, "*.go")) // It fails only on a bad pattern.
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
}

func parse(t *testing.T, dir string) map[string]*ast.File {
	t.Helper()
	files := make(map[string]*ast.File)
	for _, path := range sources(dir) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files[dir+"/"+filepath.Base(path)] = file
	}
	if len(files) == 0 {
		t.Fatalf("found no Go files in %s", dir)
	}
	return files
}

func importsOf(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}
