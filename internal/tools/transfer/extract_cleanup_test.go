package transfer_test

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/transfer"
)

func TestExtractRemovesOnlyAbandonedStagingDirectories(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx, stem := t.Context(), fmt.Sprintf(".kivo-partial-%08x-", crc32.ChecksumIEEE([]byte("site")))
		f.writeFile("index", 1)
		require.NoError(t, f.writer.MkdirAll(ctx, stem+"ABANDONED/nested", 0o755))
		time.Sleep(transfer.AbandonedStagingAge)
		require.NoError(t, f.writer.MkdirAll(ctx, stem+"RUNNING/nested", 0o755))
		require.NoError(t, f.extractArchive(ctx, f.buildArchive(), transfer.Options{}))
		entries, err := f.writer.ReadDir(ctx, "/")
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.Equal(t, stem+"RUNNING", entries[0].Name())
	})
}
