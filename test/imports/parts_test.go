package imports

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strings"
	"testing"
)

// maxMethods is about as many as a reader can hold in mind. A type with more is several things.
const maxMethods = 60

func TestNoTypeInTheCoreHasTooManyMethods(t *testing.T) {
	// Both are keyed by package and type, as in "shard.Shard".
	methods := map[string][]string{}
	embeds := map[string][]string{}
	for _, dir := range pure {
		pkg := path.Base(dir)
		for _, file := range parse(t, dir) {
			for node := range ast.Preorder(file) {
				if f, ok := node.(*ast.FuncDecl); ok && f.Recv != nil {
					name := typeName(pkg, f.Recv.List[0].Type)
					methods[name] = append(methods[name], f.Name.Name)
				}
				if spec, ok := node.(*ast.TypeSpec); ok {
					name := typeName(pkg, spec.Name)
					methods[name] = append(methods[name], declaredMethods(spec.Type)...)
					embeds[name] = embeddedTypes(pkg, spec.Type)
				}
			}
		}
	}
	var all func(name string) []string
	all = func(name string) []string {
		names := slices.Clone(methods[name])
		for _, embedded := range embeds[name] {
			promoted := all(embedded)
			if packageOf(embedded) != packageOf(name) { // Another package's unexported methods are out of reach.
				promoted = slices.DeleteFunc(promoted, func(method string) bool { return !ast.IsExported(method) })
			}
			names = append(names, promoted...)
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	for name := range methods {
		if n := len(all(name)); n > maxMethods {
			t.Errorf("%s has %d methods, embedded ones included: split it, so that each part has at most %d", name, n, maxMethods)
		}
	}
}

func packageOf(typ string) string {
	pkg, _, _ := strings.Cut(typ, ".")
	return pkg
}

type part struct{ field, typ string }

// replicaParts has each part of a replica, by the name of the fields that point to it, in the
// order of replica/doc.go.
var replicaParts = []part{
	{"log", "replicaLog"}, {"history", "history"}, {"saver", "saver"}, {"trust", "trust"}, {"group", "group"},
	{"raft", "replicator"}, {"release", "release"}, {"following", "following"}, {"election", "election"},
	{"followers", "followers"}, {"tenure", "tenure"}, {"outlook", "outlook"},
}

func partAt(field string) int {
	return slices.IndexFunc(replicaParts, func(p part) bool { return p.field == field })
}

// This goes by names alone, so it sees s.raft.committed = 7, but not a write through a local copy of s.raft.
func TestEachPartOfAReplicaIsTheOnlyWriterOfItsState(t *testing.T) {
	for name, file := range parse(t, "internal/core/replica") {
		for _, decl := range file.Decls {
			f, ok := decl.(*ast.FuncDecl)
			if !ok || f.Recv == nil {
				continue
			}
			self := slices.IndexFunc(replicaParts, func(p part) bool {
				return "replica."+p.typ == typeName("replica", f.Recv.List[0].Type)
			})
			for node := range ast.Preorder(f.Body) {
				if x, ok := node.(*ast.SelectorExpr); ok && self >= 0 && partAt(x.Sel.Name) > self {
					t.Errorf("%s: %s uses the %s, which depends on it: return what happened instead", name, f.Name, x.Sel)
				}
				for _, target := range assigned(node) {
					if part := partOf(target); part != "" {
						t.Errorf("%s: %s assigns to a field of the %s: give that a method", name, f.Name, part)
					}
				}
			}
		}
	}
}

func assigned(node ast.Node) []ast.Expr {
	switch node := node.(type) {
	case *ast.AssignStmt:
		return node.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{node.X}
	}
	return nil
}

// partOf returns the part whose field x is, if x names one on the way.
func partOf(x ast.Expr) string {
	field, _ := x.(*ast.SelectorExpr)
	for field != nil {
		field, _ = field.X.(*ast.SelectorExpr)
		if field != nil && partAt(field.Sel.Name) >= 0 {
			return field.Sel.Name
		}
	}
	return ""
}

func typeName(pkg string, x ast.Expr) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(x), "*"), "[")
	if strings.Contains(name, ".") {
		return name
	}
	return pkg + "." + name
}

func fieldsOf(x ast.Expr) []*ast.Field {
	switch x := x.(type) {
	case *ast.StructType:
		return x.Fields.List
	case *ast.InterfaceType:
		return x.Methods.List
	}
	return nil
}

func declaredMethods(x ast.Expr) (names []string) {
	if _, ok := x.(*ast.InterfaceType); !ok {
		return nil
	}
	for _, method := range fieldsOf(x) {
		for _, name := range method.Names {
			names = append(names, name.Name)
		}
	}
	return names
}

func embeddedTypes(pkg string, x ast.Expr) (names []string) {
	for _, field := range fieldsOf(x) {
		if len(field.Names) == 0 {
			names = append(names, typeName(pkg, field.Type))
		}
	}
	return names
}
