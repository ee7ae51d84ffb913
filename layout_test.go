package lanternpost_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "lanternpost.org/lanternpost/"

// layers is the table at the end of docs/design.md, from the top down.
var layers = [][]string{
	{"e2e", "packaging"},
	{"cmd/lanternlab", "internal/lab"},
	{"cmd/lanternpost", "cmd/lanternpost-s3", "internal/app"},
	{"archive", "client"},
	{"internal/peer", "internal/steward"},
	{"internal/protocol/peer", "internal/protocol/steward"},
	{"internal/protocol/client"},
	{"internal/protocol"},
	{"internal/transport"},
	{"internal/flow"},
	{"internal/storage"},
	{"internal/wire"},
	{"proof"},
	{"internal/base"},
}

func within(dir string, parents ...string) bool {
	return slices.ContainsFunc(parents, func(parent string) bool { return strings.HasPrefix(dir+"/", parent+"/") })
}

func layerOf(dir string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return within(dir, layer...) })
}

// eachSource parses every Go file that is not a test.
func eachSource(t *testing.T, visit func(name string, imports []string, file *ast.File)) {
	err := filepath.WalkDir(".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		var imports []string
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			imports = append(imports, imported)
		}
		visit(filepath.ToSlash(name), imports, file)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportsPointDown(t *testing.T) {
	if entries, _ := os.ReadDir("internal"); len(entries) > 12 {
		t.Errorf("internal has %d entries, which is too many to show the architecture", len(entries))
	}
	eachSource(t, func(name string, imports []string, _ *ast.File) {
		from := layerOf(path.Dir(name))
		if from < 0 {
			t.Errorf("%s is in no layer", name)
		}
		for _, imported := range imports {
			if dir, ours := strings.CutPrefix(imported, module); ours && layerOf(dir) < from {
				t.Errorf("%s imports %s, which is in a higher layer", name, dir)
			}
		}
	})
}

// The simulator can replay only code that takes time, chance and the world from its caller.
func TestTheProtocolHasNoClocksGoroutinesFilesOrSockets(t *testing.T) {
	forbiddenImports := []string{
		"os", "os/exec", "io/fs", "syscall", "net", "net/http",
		module + "internal/transport", module + "internal/base/durable", module + "internal/base/uptime",
		module + "internal/storage/home", module + "internal/storage/routefile", module + "internal/storage/floors",
	}
	forbiddenCalls := map[string][]string{
		"time":    {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
		"context": {"WithTimeout", "WithDeadline", "AfterFunc"},
		"rand":    {"N", "IntN", "Int64N", "Uint64", "Uint64N", "Float64", "Perm", "Shuffle"},
		"rpc":     {"NewLink", "Run"},
		"store":   {"Open"},
		"sync":    {"WaitGroup"},
	}
	eachSource(t, func(name string, imports []string, file *ast.File) {
		if !within(path.Dir(name), "internal/protocol", "internal/flow") {
			return
		}
		for _, imported := range imports {
			if slices.Contains(forbiddenImports, imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch n := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(forbiddenCalls[pkg.Name], n.Sel.Name) {
					t.Errorf("%s uses %s.%s", name, pkg.Name, n.Sel.Name)
				}
			}
			return true
		})
	})
}
