package imports

import (
	"go/ast"
	"path"
	"slices"
	"strings"
	"testing"
)

const commands = "cmd/homeward"

// labCommands are the files of the commands that run the lab.
var labCommands = []string{"audit.go", "demo.go", "dev.go", "drill.go", "drill_rehearsal.go", "fault.go", "load.go", "sim.go", "sim_matrix.go"}

func isLabCommand(file string) bool {
	return path.Dir(file) == commands && slices.Contains(labCommands, path.Base(file))
}

func TestOnlyTheLabsCommandsImportIt(t *testing.T) {
	for _, dir := range packages(t) {
		if strings.HasPrefix(dir, "internal/lab/") || strings.HasPrefix(dir, "test/") {
			continue
		}
		for name, file := range parse(t, dir) {
			for _, imported := range importsOf(file) {
				if strings.HasPrefix(imported, module+"internal/lab/") && !isLabCommand(name) {
					t.Errorf("%s imports %s, and is not one of the lab's commands", name, imported)
				}
			}
		}
	}
}

// The commands share a package, so one could reach the lab through another's file, with no import.
func TestOperatorsCommandsUseNothingFromTheLabsCommands(t *testing.T) {
	files, declaredIn := parse(t, commands), map[string]string{}
	for name, file := range files {
		if isLabCommand(name) {
			for _, declared := range topLevelNames(file) {
				declaredIn[declared] = name
			}
		}
	}
	if declaredIn["newDev"] == "" {
		t.Fatal("found none of the lab's commands")
	}
	for name, file := range files {
		if isLabCommand(name) || path.Base(name) == "main.go" {
			continue
		}
		for node := range ast.Preorder(file) {
			if id, ok := node.(*ast.Ident); ok && declaredIn[id.Name] != "" {
				t.Errorf("%s uses %s, from %s", name, id.Name, declaredIn[id.Name])
			}
		}
	}
}

func topLevelNames(file *ast.File) (names []string) {
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.File, *ast.GenDecl:
			return true
		case *ast.FuncDecl:
			if node.Recv == nil {
				names = append(names, node.Name.Name)
			}
		case *ast.TypeSpec:
			names = append(names, node.Name.Name)
		case *ast.ValueSpec:
			for _, name := range node.Names {
				names = append(names, name.Name)
			}
		}
		return false
	})
	return names
}
