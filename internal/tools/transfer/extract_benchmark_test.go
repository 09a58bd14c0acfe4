package transfer_test

import (
	"archive/zip"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// BenchmarkExtract reports the time of kivo extract through a mount of each region, for a zip archive
// of 2,000 files with a median size of 4 KiB, in 200 directories of up to 7 levels. Run it with -benchtime 1x.
func BenchmarkExtract(b *testing.B) {
	const fileCount, directoryCount, maxDepth = 2000, 200, 7
	cluster, random := devtest.Start(b), rand.New(rand.NewPCG(1, 1))
	file, err := os.Create(filepath.Join(b.TempDir(), "plugin.zip"))
	require.NoError(b, err)
	writer, directories := zip.NewWriter(file), []string{""}
	for len(directories) < directoryCount {
		if parent := directories[random.IntN(len(directories))]; strings.Count(parent, "/") < maxDepth {
			directories = append(directories, fmt.Sprint(parent, "package-", len(directories), "/"))
		}
	}
	for number := range fileCount {
		content, err := writer.Create(fmt.Sprint(directories[random.IntN(directoryCount)], number, ".php"))
		require.NoError(b, err)
		_, err = io.CopyN(content, rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}), 256<<random.IntN(9))
		require.NoError(b, err)
	}
	require.NoError(b, writer.Close())
	require.NoError(b, file.Close())
	require.NoError(b, os.MkdirAll(filepath.Join(cluster.GetMountPath("east-0"), "site", "plugins"), 0o755))
	for _, region := range cluster.Regions {
		start := time.Now()
		for index := range b.N {
			cluster.Run("extract", "--quiet", file.Name(), filepath.Join(cluster.GetMountPath(region+"-0"), "site", "plugins", fmt.Sprint(region, index)))
		}
		b.ReportMetric(time.Since(start).Seconds()/float64(b.N), region+"-s")
	}
}
