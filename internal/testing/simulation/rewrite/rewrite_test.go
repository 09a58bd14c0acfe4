package rewrite_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/simulation/rewrite"
)

func TestRewrittenProgramKeepsGoSemanticsAndFollowsItsSeed(t *testing.T) {
	if testing.Short() {
		t.Skip("builds a program")
	}
	executable := filepath.Join(t.TempDir(), "program")
	require.NoError(t, rewrite.Build(t.Context(), "github.com/kivane/kivo/internal/testing/simulation/rewrite/testdata/program", t.TempDir(), executable))
	runSeed := func(seed string) (choices []string) {
		output, err := exec.CommandContext(t.Context(), executable, seed).CombinedOutput()
		require.NoError(t, err, "%s", output)
		lines := strings.Split(strings.TrimSpace(string(output)), "\n")
		require.Equal(t, []string{
			"go evaluates its arguments at once: 1 2",
			"a send waits for its receiver: 1s",
			"range ends at close: [1 2 3] 0 false",
			"select: 7 true 2",
			"a nil channel is never ready",
			"stop: true false",
			"contexts: context deadline exceeded context canceled cause value",
			"locks: 5 6s",
			"a slow clock: 1s 2s",
			"a paused process: 6s",
			"Stop discards an unreceived value: true 0",
		}, lines[:len(lines)-1])
		return strings.Split(lines[len(lines)-1], ";")
	}
	first, other := runSeed("1"), runSeed("2")
	require.Equal(t, first, runSeed("1"))
	for index, choice := range []string{"order of tasks", "order of pointer keys", "order of string keys", "random number"} {
		assert.NotEqual(t, first[index], other[index], choice)
	}
}
