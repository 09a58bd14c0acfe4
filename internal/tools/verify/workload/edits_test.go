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
		require.NoError(t, (&client{worker: &worker{}}).moveAndReturn(kind, name, filepath.Join(directory, "temporary"), func() {
			names, err := fs.Glob(os.DirFS(directory), "*")
			require.NoError(t, err)
			listings = append(listings, names)
		}))
		require.Equal(t, expected, listings, kind)
	}
}

func TestOnlyRenamesBetweenDirectoriesAreRecorded(t *testing.T) {
	c := &client{worker: &worker{}, directory: t.TempDir()}
	require.NoError(t, os.Mkdir(c.getPath("other"), 0o755))
	require.NoError(t, os.WriteFile(c.getPath("first"), nil, 0o644))
	require.NoError(t, c.renamePath(c.getPath("first"), c.getPath("second"), 0))
	require.Empty(t, c.renames)
	require.NoError(t, c.renamePath(c.getPath("second"), c.getPath("other", "second"), 0))
	require.ErrorIs(t, c.renamePath(c.getPath("second"), c.getPath("other", "second"), 0), fs.ErrNotExist)
	require.Len(t, c.renames, 2)
	require.True(t, c.renames[0].IsSuccessful)
	require.False(t, c.renames[1].IsSuccessful)
}
