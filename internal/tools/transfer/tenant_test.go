package transfer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/tools/transfer"
)

func (f *fixture) createTenant(path string, quota client.Quota) {
	options := testclient.GetOptions(f.cluster, f.cluster.Admin())
	options.Region = "east"
	_, err := testclient.ConnectWithOptions(f.t, options).CreateTenant(f.t.Context(), "site", path, quota)
	require.NoError(f.t, err)
}

func TestRestoreNeedsQuotaOnlyForItsResult(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		const smallFileCount, smallSize, largeSize = 40, 100 << 10, 10 << 20
		ctx := t.Context()
		f.writeFile("large", largeSize)
		for number := range smallFileCount {
			f.writeFile(fmt.Sprint("small", number), smallSize)
		}
		require.NoError(t, transfer.Import(ctx, f.source, destination, f.getOptions(transfer.Options{}), &transfer.Progress{}))
		f.createTenant(destination, client.Quota{Size: 15 << 20})
		testclient.CreateSnapshot(t, f.cluster, "before")
		damageFiles := func(extraSize int) {
			require.NoError(t, f.writer.Truncate(ctx, destination+"/large", largeSize-4<<20))
			for number := range smallFileCount {
				require.NoError(t, f.writer.WriteFile(ctx, fmt.Sprint(destination, "/small", number), make([]byte, smallSize), 0))
			}
			time.Sleep(time.Minute)
			require.NoError(t, f.writer.WriteFile(ctx, destination+"/extra", make([]byte, extraSize), 0o644))
		}
		damageFiles(4 << 20)
		_, err := f.restore(destination, "", transfer.Options{})
		require.Error(t, err)
		require.Equal(t, []string{"before:" + destination + "/large"}, f.failures, "its growth does not fit beside the extra file")
		large, err := f.writer.Resolve(ctx, destination+"/large")
		require.NoError(t, err)
		require.EqualValues(t, largeSize-4<<20, large.Size)

		_, err = f.restore(destination, "", transfer.Options{DeletesExtras: true})
		require.NoError(t, err)
		require.Equal(t, f.summarizeSource(), f.summarizeDestination())
	})
}

func TestRestoreFreesAHardLinkedFileOnlyWithAllItsNames(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		for _, name := range []string{"/first", "/second"} {
			require.NoError(t, f.writer.MkdirAll(ctx, destination+name, 0o755))
		}
		require.NoError(t, f.writer.WriteFile(ctx, destination+"/first/video", make([]byte, 10<<20), 0o644))
		require.NoError(t, f.writer.Link(ctx, destination+"/first/video", destination+"/second/video"))
		f.createTenant(destination, client.Quota{Size: 16 << 20})
		testclient.CreateSnapshot(t, f.cluster, "before")
		require.NoError(t, f.writer.Truncate(ctx, destination+"/first/video", 9<<20))
		for _, path := range []string{"/first/video", "/first"} {
			_, err := f.restore(destination+path, "", transfer.Options{})
			require.Error(t, err, "the name in /second keeps the replaced file")
		}
		_, err := f.restore(destination, "", transfer.Options{})
		require.NoError(t, err)
		video, err := f.writer.Resolve(ctx, destination+"/second/video")
		require.NoError(t, err)
		require.EqualValues(t, 10<<20, video.Size)
	})
}

func TestRestoreCountsTheNamesThatItDeletes(t *testing.T) {
	for name, addedPaths := range map[string][]string{"file": {"/added"}, "tree": {"/extra/inner/first", "/extra/inner/second"}} {
		t.Run(name, func(t *testing.T) {
			runEmptyFixture(t, func(t *testing.T, f *fixture) {
				ctx := t.Context()
				require.NoError(t, f.writer.MkdirAll(ctx, destination, 0o755))
				require.NoError(t, f.writer.WriteFile(ctx, destination+"/video", make([]byte, 10<<20), 0o644))
				f.createTenant(destination, client.Quota{Size: 16 << 20})
				testclient.CreateSnapshot(t, f.cluster, "before")
				require.NoError(t, f.writer.Truncate(ctx, destination+"/video", 9<<20))
				require.NoError(t, f.writer.MkdirAll(ctx, destination+"/extra/inner", 0o755))
				for _, path := range addedPaths {
					require.NoError(t, f.writer.Link(ctx, destination+"/video", destination+path))
				}
				_, err := f.restore(destination, "", transfer.Options{})
				require.Error(t, err, "without DeletesExtras, the added names keep the replaced file")
				_, err = f.restore(destination, "", transfer.Options{DeletesExtras: true})
				require.NoError(t, err)
				video, err := f.writer.Resolve(ctx, destination+"/video")
				require.NoError(t, err)
				require.EqualValues(t, 10<<20, video.Size)
			})
		})
	}
}

func TestReplacedTreeKeepsTheFilesOfItsTenant(t *testing.T) {
	runEmptyFixture(t, func(t *testing.T, f *fixture) {
		ctx := t.Context()
		f.writeFile("index", 1)
		require.NoError(t, errors.Join(f.writer.MkdirAll(ctx, "sites/blog/inner", 0o755), f.writer.WriteFile(ctx, "sites/blog/index", nil, 0o644)))
		f.createTenant("sites/blog", client.Quota{})
		options := f.getOptions(transfer.Options{DeletesExtras: true})
		require.Error(t, transfer.Sync(ctx, f.source, "kivo:/sites", options, &transfer.Progress{}))
		require.Equal(t, []string{"kivo:/sites/blog"}, f.failures)
		entries, err := f.writer.ReadDir(ctx, "sites/blog")
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.NoError(t, transfer.Sync(ctx, f.source, "kivo:/sites/blog", options, &transfer.Progress{}), "a directory inside a tenant is removable")
	})
}
