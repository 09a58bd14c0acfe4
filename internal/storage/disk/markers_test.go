package disk_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/disk"
)

// markerObserver calls onMarker after each marker is created.
type markerObserver struct {
	vfs.FS
	onMarker func()
}

func (observer markerObserver) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "marker.") {
		defer observer.onMarker()
	}
	return observer.FS.Create(name, category)
}

func TestDatabaseOpensAfterPowerLossDuringAManifestChange(t *testing.T) {
	const crashCount = 32
	memory, key := vfs.NewCrashableMem(), []byte("key")
	open := func(fileSystem vfs.FS) *pebble.DB {
		database, err := pebble.Open("/database", &pebble.Options{FS: fileSystem})
		require.NoError(t, err)
		return database
	}
	database := open(memory)
	require.NoError(t, database.Set(key, nil, pebble.Sync))
	require.NoError(t, database.Close())

	// Each start writes a new manifest.
	var crashedDisks []vfs.FS
	require.NoError(t, open(disk.OrderMarkers(markerObserver{memory, func() {
		for seed := range uint64(crashCount) {
			crashedDisks = append(crashedDisks, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
		}
	}})).Close())
	require.NotEmpty(t, crashedDisks)
	for _, crashed := range crashedDisks {
		recovered := open(crashed)
		_, closer, err := recovered.Get(key)
		require.NoError(t, err)
		require.NoError(t, closer.Close())
		require.NoError(t, recovered.Close())
	}
}
