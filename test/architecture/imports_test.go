// Package architecture tests the dependency rules of docs/design/architecture.md on non-test code.
package architecture

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const module = "github.com/jinhae-cloud/volease"

// goPackage is the part of the output of `go list -json` that the rules need.
type goPackage struct {
	Dir     string
	GoFiles []string
	Deps    []string
}

func loadPackage(t *testing.T, directory string) goPackage {
	t.Helper()
	command := exec.Command("go", "list", "-json=Dir,GoFiles,Deps", "./"+directory)
	command.Dir = testenv.FindModuleRoot(t)
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v", command, err)
	}
	var result goPackage
	if err := json.Unmarshal(output, &result); err != nil {
		t.Fatal(err)
	}
	return result
}

// isWithin reports whether importPath is one of the roots or below one.
func isWithin(importPath string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool {
		return importPath == root || strings.HasPrefix(importPath, root+"/")
	})
}

func isStandardLibrary(importPath string) bool {
	firstElement, _, _ := strings.Cut(importPath, "/")
	return !strings.Contains(firstElement, ".")
}

func TestLibraryHasNoCommandLineOrRPCDependency(t *testing.T) {
	for _, dependency := range loadPackage(t, ".").Deps {
		if !isStandardLibrary(dependency) && !isWithin(dependency, module+"/internal", "golang.org/x", "go.yaml.in/yaml") {
			t.Errorf("package volease depends on %s", dependency)
		}
	}
}

func TestProductionCodeLinksNoFaultInjection(t *testing.T) {
	for _, directory := range []string{".", "cmd/volease"} {
		for _, dependency := range loadPackage(t, directory).Deps {
			if isWithin(dependency, module+"/bench", module+"/internal/testsupport") {
				t.Errorf("./%s depends on %s", directory, dependency)
			}
		}
	}
}

func TestCheckerImportsNoProtocolCode(t *testing.T) {
	for _, dependency := range loadPackage(t, "bench/checker").Deps {
		if isWithin(dependency, module) && !isWithin(dependency, module+"/bench/checker", module+"/bench/history") {
			t.Errorf("the checker depends on %s", dependency)
		}
	}
}

func readsWallClock(use string) bool {
	return slices.Contains([]string{"time.Now", "time.Since", "time.Until", "unix.Time", "syscall.Time"}, use) ||
		strings.HasSuffix(use, ".Gettimeofday") || strings.Contains(use, ".CLOCK_REALTIME") || strings.HasSuffix(use, ".CLOCK_TAI")
}

func isImpure(use string) bool {
	packageName, name, _ := strings.Cut(use, ".")
	switch packageName {
	case "go", "net", "http", "syscall", "unix":
		return true
	case "time":
		return readsWallClock(use) || slices.Contains([]string{"Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}, name)
	case "clock", "transport":
		return name == "Listen" || strings.HasSuffix(name, "Clock")
	case "rand": // Seeded generators and their types are deterministic.
		return !strings.HasPrefix(name, "New") && !slices.Contains([]string{"Rand", "Source", "PCG", "ChaCha8"}, name)
	default:
		return false
	}
}

// listUses returns "go" for each go statement of a file, and "package.Name" for each reference
// to an imported name.
func listUses(t *testing.T, filename string, source any) []string {
	t.Helper()
	file, err := parser.ParseFile(token.NewFileSet(), filename, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	packageNames := map[string]string{} // by the name that the file uses
	for _, specification := range file.Imports {
		importPath, _ := strconv.Unquote(specification.Path.Value)
		name := path.Base(strings.TrimSuffix(importPath, "/v2"))
		if specification.Name != nil {
			packageNames[specification.Name.Name] = name
		} else {
			packageNames[name] = name
		}
	}
	var uses []string
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			uses = append(uses, "go")
		case *ast.SelectorExpr:
			if identifier, ok := node.X.(*ast.Ident); ok && packageNames[identifier.Name] != "" {
				uses = append(uses, packageNames[identifier.Name]+"."+node.Sel.Name)
			}
		}
	}
	return uses
}

func forbidUses(t *testing.T, isForbidden func(use string) bool, directories ...string) {
	t.Helper()
	for _, directory := range directories {
		loaded := loadPackage(t, directory)
		for _, filename := range loaded.GoFiles {
			for _, use := range listUses(t, filepath.Join(loaded.Dir, filename), nil) {
				if isForbidden(use) {
					t.Errorf("%s/%s uses %s", directory, filename, use)
				}
			}
		}
	}
}

func TestStateMachinesArePure(t *testing.T) {
	forbidUses(t, isImpure, "internal/engine/paxoslease", "internal/membership/placement", "internal/membership/consensus", "internal/membership/controller",
		"internal/engine/tokenfloor", "internal/engine/monitor", "internal/engine/liveness",
		"internal/engine/wire", "internal/engine/acceptor", "internal/engine/proposer", "internal/membership/mapfetch", "internal/engine/channel", "internal/engine/session",
		"internal/engine/lookup", "internal/engine/handover", "internal/engine/clientengine", "internal/support/timer", "internal/engine/timing")
}

func TestEngineLayersDependOnlyOnLowerLayers(t *testing.T) {
	for layer, forbidden := range map[string][]string{
		"channel":  {"session", "proposer", "acceptor", "lookup"},
		"liveness": {"channel", "session", "proposer", "acceptor", "lookup"},
		"session":  {"proposer", "acceptor", "lookup"},
		"lookup":   {"session", "proposer", "acceptor"},
		"proposer": {"lookup", "acceptor"},
		"acceptor": {"session", "proposer"},
		"monitor":  {"session", "proposer", "acceptor", "lookup"},
	} {
		for _, dependency := range loadPackage(t, "internal/engine/"+layer).Deps {
			if isWithin(strings.TrimPrefix(dependency, module+"/internal/engine/"), forbidden...) {
				t.Errorf("package %s depends on %s", layer, dependency)
			}
		}
	}
}

// Package wire depends on these packages, so only direct uses can be forbidden.
func TestChannelUsesNoProtocolState(t *testing.T) {
	forbidUses(t, func(use string) bool {
		return strings.HasPrefix(use, "paxoslease.") || strings.HasPrefix(use, "placement.")
	}, "internal/engine/channel")
}

// P8. The pure packages are covered by TestStateMachinesArePure.
func TestLeasePathDoesNotReadWallClock(t *testing.T) {
	forbidUses(t, readsWallClock, ".", "internal/node/clock", "internal/node/transport")
}

func TestImpureUsesAreDetected(t *testing.T) {
	const source = `package example
import (
	"math/rand/v2"
	"net"
	renamed "time"
)
func run(generator *rand.Rand, duration renamed.Duration) {
	go net.Dial("udp", "")
	_, _, _ = renamed.Now(), rand.Int(), rand.NewPCG(1, 2)
}`
	actual := slices.DeleteFunc(listUses(t, "example.go", source), func(use string) bool { return !isImpure(use) })
	if difference := cmp.Diff([]string{"go", "net.Dial", "time.Now", "rand.Int"}, actual); difference != "" {
		t.Errorf("impure uses (-expected +actual):\n%s", difference)
	}
}
