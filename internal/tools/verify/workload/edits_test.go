package workload

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveAndReturnEndsAStepAfterEachCall(t *testing.T) {
	for kind, expected := range map[editKind][][]string{
		editRename: {{"temporary"}, {"name"}},
		editRelink: {{"name", "temporary"}, {"temporary"}, {"name", "temporary"}, {"name"}},
	} {
		directory := t.TempDir()
		name := filepath.Join(directory, "name")
		require.NoError(t, os.WriteFile(name, nil, 0o644))
		var listings [][]string
		require.NoError(t, moveAndReturn(kind, name, filepath.Join(directory, "temporary"), func() {
			names, err := fs.Glob(os.DirFS(directory), "*")
			require.NoError(t, err)
			listings = append(listings, names)
		}))
		require.Equal(t, expected, listings, kind)
	}
}
