package objectstore

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPausedHolderOfTheLockFailsAReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := directoryStore(t.TempDir())
		holder, err := os.Create(store.getPath(lockName))
		require.NoError(t, err)
		require.NoError(t, syscall.Flock(int(holder.Fd()), syscall.LOCK_EX))
		require.ErrorContains(t, store.Replace(t.Context(), "catalog", nil, ""), "another command has held it")
		require.NoError(t, holder.Close())
		require.NoError(t, store.Replace(t.Context(), "catalog", nil, ""))
	})
}
