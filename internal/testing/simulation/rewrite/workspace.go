// Package rewrite builds a Go program so that it runs on the deterministic scheduler of package virtual.
//
// It copies the program's packages and their dependencies into a temporary workspace, and on the way redirects what the
// Go runtime would decide. Line numbers stay, so a stack trace of the result points into the original source.
package rewrite

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	virtualPath = "github.com/kivane/kivo/internal/testing/simulation/virtual"
	// movedVirtualPath is the path of that package in the workspace, where other modules must be able to import it.
	movedVirtualPath = "simulation.test/virtual"
)

// nativePrefixes are the import paths that are copied unchanged. These packages never block, and no decision depends on their clock or map order.
var nativePrefixes = []string{
	virtualPath,
	"github.com/cockroachdb/errors",
	"github.com/getsentry/",
	"github.com/gogo/",
	"github.com/prometheus/",
	"golang.org/x/sys/",
	"golang.org/x/text/",
	"google.golang.org/protobuf/",
}

// listedPackage is a package in the output of go list.
type listedPackage struct {
	ImportPath, Dir, Export string
	Standard                bool
	Module                  struct {
		Main      bool
		GoVersion string
	}
	GoFiles, SFiles, HFiles, EmbedFiles []string
}

// Build compiles the main package with this import path into the file executable. directory is an empty directory for the sources.
func Build(ctx context.Context, importPath, directory, executable string) error {
	packages, err := listPackages(ctx, importPath)
	if err != nil {
		return err
	}
	exportFiles := map[string]string{}
	for _, listed := range packages {
		exportFiles[listed.ImportPath] = listed.Export
	}
	packages = slices.DeleteFunc(packages, func(listed listedPackage) bool { return listed.Standard })
	var copies errgroup.Group
	copies.SetLimit(runtime.GOMAXPROCS(0))
	for _, listed := range packages {
		target := filepath.Join(directory, strings.Replace(listed.ImportPath, virtualPath, movedVirtualPath, 1))
		copies.Go(func() error { return copyPackage(listed, exportFiles, target) })
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	if err := writeWorkspace(directory, packages); err != nil {
		return err
	}
	_, err = runGo(ctx, directory, "build", "-trimpath", "-o", executable, importPath)
	return err
}

// listPackages returns the package importPath after all its dependencies.
func listPackages(ctx context.Context, importPath string) (packages []listedPackage, err error) {
	output, err := runGo(ctx, "", "list", "-trimpath", "-deps", "-export", "-json", importPath)
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		packages = append(packages, listedPackage{})
		err = decoder.Decode(&packages[len(packages)-1])
	}
	return packages, err
}

func runGo(ctx context.Context, directory string, arguments ...string) ([]byte, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Stderr = directory, &diagnostics
	command.Env = append(command.Environ(), "CGO_ENABLED=0", "GOWORK=")
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w\n%s", arguments[0], err, &diagnostics)
	}
	return output, nil
}

// writeWorkspace makes each host name of an import path a module. All get the main module's language version, which the replacements need.
func writeWorkspace(directory string, packages []listedPackage) error {
	version := "go " + packages[len(packages)-1].Module.GoVersion + "\n"
	hosts, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	workspace := []byte(version)
	for _, host := range hosts {
		workspace = fmt.Appendf(workspace, "use ./%s\n", host.Name())
		if err := writeFile(filepath.Join(directory, host.Name(), "go.mod"), []byte("module "+host.Name()+"\n"+version)); err != nil {
			return err
		}
	}
	return writeFile(filepath.Join(directory, "go.work"), workspace)
}

func copyPackage(listed listedPackage, exportFiles map[string]string, target string) (err error) {
	contents := map[string][]byte{}
	for _, name := range slices.Concat(listed.GoFiles, listed.SFiles, listed.HFiles, listed.EmbedFiles) {
		if contents[name], err = os.ReadFile(filepath.Join(listed.Dir, name)); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(nativePrefixes, func(prefix string) bool { return strings.HasPrefix(listed.ImportPath, prefix) }) {
		if err := rewritePackage(listed, exportFiles, contents); err != nil {
			return fmt.Errorf("rewrite package %s: %w", listed.ImportPath, err)
		}
	}
	for name, content := range contents {
		if err := writeFile(filepath.Join(target, name), content); err != nil {
			return err
		}
	}
	return nil
}

// rewritePackage replaces the Go files in contents, which is indexed by file name.
func rewritePackage(listed listedPackage, exportFiles map[string]string, contents map[string][]byte) (err error) {
	fileSet, files := token.NewFileSet(), make([]*ast.File, len(listed.GoFiles))
	for index, name := range listed.GoFiles {
		if files[index], err = parser.ParseFile(fileSet, name, contents[name], parser.SkipObjectResolution); err != nil {
			return err
		}
	}
	info := &types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Defs: map[*ast.Ident]types.Object{}, Implicits: map[ast.Node]types.Object{},
	}
	openExport := func(importPath string) (io.ReadCloser, error) { return os.Open(exportFiles[importPath]) }
	checker := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport), Sizes: types.SizesFor("gc", runtime.GOARCH)}
	if _, err := checker.Check(listed.ImportPath, fileSet, files, info); err != nil {
		return err
	}
	for index, name := range listed.GoFiles {
		contents[name] = rewriteFile(files[index], contents[name], info, listed.Module.Main)
	}
	return nil
}

func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}
