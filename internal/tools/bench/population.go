package bench

import (
	"context"
	"encoding/base32"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
)

// Limits of a Population.
const (
	MaxPopulatedFileSize   = 64 << 10
	MaxPopulatedFileCount  = 1 << 40
	maxPopulationCount     = 1000
	populationVersion      = 1
	maxPopulationFileSize  = 8 << 10
	populationManifestName = "population.json"

	directoriesPerParent = 256
	// populateBatchSize bounds the files of one log entry, which other operations of the shard wait for.
	populateBatchSize = 256
	// populateParallelism keeps a few batches in flight for each shard.
	populateParallelism = 128
)

// Population is a synthetic tree with two hashed levels. Its fields determine every name and byte, so any client can verify a file.
type Population struct {
	Version int `json:"version"`
	// Root is a directory in the volume.
	Root              string `json:"root"`
	FileCount         int64  `json:"file_count"`
	FilesPerDirectory int64  `json:"files_per_directory"`
	// FileSize is in bytes.
	FileSize int `json:"file_size"`
}

func (p *Population) validate() error {
	switch {
	case p.FileCount < 1 || p.FileCount > MaxPopulatedFileCount:
		return fmt.Errorf("file count is %d: expected 1 to %d", p.FileCount, MaxPopulatedFileCount)
	case p.FilesPerDirectory < 1 || p.FilesPerDirectory > MaxPopulatedFileCount:
		return fmt.Errorf("files per directory are %d: expected 1 to %d", p.FilesPerDirectory, MaxPopulatedFileCount)
	case p.FileSize < 0 || p.FileSize > MaxPopulatedFileSize:
		return fmt.Errorf("file size is %d: expected 0 to %d", p.FileSize, MaxPopulatedFileSize)
	}
	return nil
}

// getDirectory returns the directory of the file with this index.
func (p *Population) getDirectory(index int64) string {
	number := index / p.FilesPerDirectory
	return fmt.Sprintf("%s/%02x/%02x", p.Root, number/directoriesPerParent, number%directoriesPerParent)
}

// getName returns 26 pseudorandom characters and the size.
func (p *Population) getName(index int64) string {
	hash := xxh3.HashString128Seed(p.Root, uint64(index)).Bytes()
	return fmt.Sprintf("%.26s.%d", base32.StdEncoding.EncodeToString(hash[:]), p.FileSize)
}

// Populate creates the tree through the same batches as an import, and counts its files in createdCount.
// The root must not exist. A manifest in it marks the tree as complete.
func Populate(ctx context.Context, connection *client.Client, population Population, createdCount *atomic.Int64) error {
	if err := population.validate(); err != nil {
		return err
	}
	if err := connection.Mkdir(ctx, population.Root, 0o755); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(populateParallelism)
	for start := int64(0); start < population.FileCount && groupCtx.Err() == nil; start += population.FilesPerDirectory {
		group.Go(func() error { return population.fillDirectory(groupCtx, connection, start, createdCount) })
	}
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	population.Version = populationVersion
	manifest, err := json.Marshal(population)
	if err != nil {
		return err
	}
	return connection.WriteFile(ctx, path.Join(population.Root, populationManifestName), manifest, 0o644)
}

// fillDirectory creates the directory whose first file has the index start.
func (p *Population) fillDirectory(ctx context.Context, connection *client.Client, start int64, createdCount *atomic.Int64) error {
	name, end := p.getDirectory(start), min(start+p.FilesPerDirectory, p.FileCount)
	if err := connection.MkdirAll(ctx, name, 0o755); err != nil {
		return err
	}
	directory, err := connection.Resolve(ctx, name)
	if err != nil {
		return err
	}
	for ; start < end; start += populateBatchSize {
		files, now := make([]client.NewFile, min(end-start, populateBatchSize)), time.Now()
		for offset := range files {
			files[offset] = client.NewFile{Name: p.getName(start + int64(offset)), Data: make([]byte, p.FileSize), Mode: 0o644, AccessTime: now, ModifyTime: now}
			generateContent(files[offset].Data, files[offset].Name, 0)
		}
		for _, created := range connection.Inodes().CreateFiles(ctx, directory.Inode, files) {
			if created.Err != nil {
				return fmt.Errorf("creating a file in %q: %w", name, created.Err)
			}
			createdCount.Add(1)
		}
	}
	return nil
}

// loadPopulations reads the manifests below config.PopulationRoots into config.Populations.
func loadPopulations(volume fileSystem, config *Config) error {
	if count := len(config.PopulationRoots); count > maxPopulationCount || (count == 0 && config.Workload == "namespace") {
		return fmt.Errorf("%d populations: expected at most %d, and at least 1 for the namespace workload", count, maxPopulationCount)
	}
	config.Populations = make([]Population, len(config.PopulationRoots))
	for index, root := range config.PopulationRoots {
		population := &config.Populations[index]
		err := useFile(volume, path.Join(root, populationManifestName), os.O_RDONLY, func(opened file) error {
			return json.NewDecoder(io.NewSectionReader(opened, 0, maxPopulationFileSize)).Decode(population)
		})
		if err == nil && population.Version != populationVersion {
			err = fmt.Errorf("manifest version is %d: expected %d", population.Version, populationVersion)
		} else if err == nil {
			err = population.validate()
		}
		if err != nil {
			return fmt.Errorf("%q is not a complete tree of kivo populate: %w", root, err)
		}
	}
	return nil
}

const (
	readColdOperation    operation = "read-cold"
	statColdOperation    operation = "stat-cold"
	missingColdOperation operation = "missing-cold"
)

// namespaceWorkload mixes saves with reads that are uniform over the populations, so that no cache helps.
var namespaceWorkload = workload{
	headline: saveOperation,
	requests: []weightedRequest{{40, saveOwnFile}, {30, readColdFile}, {15, statColdFile}, {15, statColdMissing}},
}

// drawPopulatedName chooses a population, and then one of its files.
func (r *request) drawPopulatedName() string {
	population := &r.config.Populations[r.random.IntN(len(r.config.Populations))]
	index := r.random.Int64N(population.FileCount)
	return path.Join(population.getDirectory(index), population.getName(index))
}

func readColdFile(r *request) {
	name := r.drawPopulatedName()
	r.measure(readColdOperation, getFileSize(name), func() error { return verifyFile(r.volume, name) })
}

func statColdFile(r *request) {
	name := r.drawPopulatedName()
	r.measure(statColdOperation, 0, func() error { return verifySize(r.volume, name) })
}

func statColdMissing(r *request) {
	name := r.drawPopulatedName() + ".override"
	r.measure(missingColdOperation, 0, func() error { return verifyAbsence(r.volume, name) })
}

func verifySize(volume fileSystem, name string) error {
	info, err := volume.Stat(name)
	if err == nil && info.Size() != getFileSize(name) {
		return fmt.Errorf("%w: %s has %d bytes", errWrongAnswer, name, info.Size())
	}
	return requireExistence(err)
}

func verifyAbsence(volume fileSystem, name string) error {
	_, err := volume.Stat(name)
	if err == nil {
		return fmt.Errorf("%w: %s exists", errWrongAnswer, name)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
