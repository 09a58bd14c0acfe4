package workload

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// ReadSnapshot fills snapshot from runDirectory, which is the run's directory in a mount of that snapshot.
func ReadSnapshot(snapshot *history.Snapshot, runDirectory string) error {
	snapshot.Saves, snapshot.JobDirectories = map[string]history.Result{}, map[history.Value][]string{}
	for _, directory := range spoolDefinition.directories {
		names, err := listNames(filepath.Join(runDirectory, string(history.Spool), directory))
		if err != nil {
			return err
		}
		for _, name := range names {
			job, err := strconv.ParseUint(strings.TrimRight(name, "_"), 16, 64)
			if err != nil {
				return fmt.Errorf("the spool directory %s has the unknown name %q", directory, name)
			}
			snapshot.JobDirectories[history.Value(job)] = append(snapshot.JobDirectories[history.Value(job)], directory)
		}
	}
	snapshot.ReplacedFiles = map[string]history.Result{}
	for _, key := range replaceKeys {
		var result history.Result
		if err := inspectFile(&result, filepath.Join(runDirectory, string(history.Replace), key), MethodRead); err != nil {
			return err
		}
		snapshot.ReplacedFiles[key] = result
	}
	saveDirectory := filepath.Join(runDirectory, string(history.Save))
	writers, err := os.ReadDir(saveDirectory)
	var reads errgroup.Group
	var mu sync.Mutex
	reads.SetLimit(auditConcurrency)
	for index := 0; index < len(writers) && err == nil; index++ {
		var names []string
		names, err = listNames(filepath.Join(saveDirectory, writers[index].Name()))
		for _, name := range names {
			reads.Go(func() error {
				key, result := path.Join(writers[index].Name(), name), history.Result{}
				err := inspectFile(&result, filepath.Join(saveDirectory, key), MethodRead)
				mu.Lock()
				defer mu.Unlock()
				snapshot.Saves[key] = result
				return err
			})
		}
	}
	return errors.Join(err, reads.Wait())
}
