package repository

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFileMayHavePaddedLines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, WriteNewKey(path))
	expected, err := LoadKey(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("\n"), []byte(" \r\n \r\n\t")), 0o600))
	actual, err := LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
