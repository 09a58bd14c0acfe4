// Package model holds Promela models of Kivo's protocols, and the test that checks them with spin.
//
// Each rule of a model has a macro BREAK_<RULE> that removes it. The model must
// hold with no macro defined, and must fail with any one.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	rulePattern       = regexp.MustCompile(`BREAK_[A-Z_]+`)
	stateCountPattern = regexp.MustCompile(`\S+ states, stored`)
)

func runCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
	return string(output)
}

// searchStates returns the output of an exhaustive search that stops at the first failed assertion.
func searchStates(t *testing.T, source []byte, optimization string, macros ...string) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), source, 0o644))
	runCommand(t, directory, "spin", append(macros, "-a", "model.pml")...)
	runCommand(t, directory, "gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c")
	return runCommand(t, directory, "./pan", "-n", "-m100000", "-w22")
}

func TestModels(t *testing.T) {
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			require.Empty(t, os.Getenv("KIVO_REQUIRE_TOOLS"), "%s is required: %v", program, err)
			t.Skipf("checking the models needs %s", program)
		}
	}
	paths, err := filepath.Glob("*.pml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		name := strings.TrimSuffix(path, ".pml")
		t.Run(name+"/holds", func(t *testing.T) {
			t.Parallel()
			output := searchStates(t, source, "-O1")
			require.Contains(t, output, "errors: 0")
			require.NotContains(t, output, "max search depth too small")
			require.NotContains(t, output, "Search not completed")
			t.Log(stateCountPattern.FindString(output))
		})
		rules := slices.Compact(slices.Sorted(slices.Values(rulePattern.FindAllString(string(source), -1))))
		require.NotEmpty(t, rules, "%s has no broken variant", path)
		for _, rule := range rules {
			t.Run(name+"/"+rule, func(t *testing.T) {
				t.Parallel()
				require.Contains(t, searchStates(t, source, "-O0", "-D"+rule), "pan:1: assertion violated")
			})
		}
	}
}
