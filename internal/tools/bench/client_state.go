package bench

// This file gives each client cached files and locks that it keeps for its whole life, which a failover has to preserve.

import (
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const (
	libraryFileSize          = 1000
	libraryFilesPerDirectory = 25
	// cacheFillWorkers bounds the reads in progress while a client fills its cache.
	cacheFillWorkers = 4
)

func getLibraryName(index int) string {
	return fmt.Sprintf("library/%d/module%d.%d", index/libraryFilesPerDirectory, index, libraryFileSize)
}

func listLibraryNames(config *Config) []string {
	names := make([]string, config.CachedFileCount)
	for index := range names {
		names[index] = getLibraryName(index)
	}
	return names
}

func prepareLibrary(volume fileSystem, config *Config) error {
	return createSharedFiles(volume, config.getRoot(), listLibraryNames(config))
}

// fillCache reads the whole library.
func (c *loadClient) fillCache() error {
	var group errgroup.Group
	group.SetLimit(cacheFillWorkers)
	for _, name := range listLibraryNames(c.config) {
		group.Go(func() error { return verifyFile(c.volume, c.getPath(name)) })
	}
	return group.Wait()
}

func getHeldLockPath(config *Config, region, clientName string, index int) string {
	return path.Join(config.getRoot(), getOwnDirectory(region, clientName), fmt.Sprintf("lock-%d", index))
}

func (c *loadClient) acquireHeldLocks() error {
	for index := range c.config.HeldLockCount {
		opened, err := c.volume.OpenFile(getHeldLockPath(c.config, c.target.Region, c.name, index), os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		}
		c.lockedFiles = append(c.lockedFiles, opened)
		if err := opened.Lock(true); err != nil {
			return err
		}
	}
	return nil
}

// releaseHeldLocks writes under each lock first, which fails if the client knows that it has lost one.
func (c *loadClient) releaseHeldLocks() {
	for _, opened := range c.lockedFiles {
		_, err := opened.WriteAt([]byte{1}, 0)
		if err := errors.Join(err, opened.Close()); err != nil {
			c.reporter.addFailure(fmt.Errorf("writing under a lock of %s: %w", c.name, err))
		}
	}
}

// checkHeldLocks fails if observer can take a lock that a client of the running process assigned holds.
func checkHeldLocks(observer fileSystem, assigned assignment) error {
	var errs []error
	for clientIndex, target := range assigned.Targets {
		for index := range assigned.Config.HeldLockCount {
			name := getHeldLockPath(assigned.Config, target.Region, assigned.getClientName(clientIndex), index)
			err := useFile(observer, name, os.O_RDWR, func(opened file) error { return opened.Lock(false) })
			if err == nil {
				errs = append(errs, fmt.Errorf("the lock on %s was lost", name))
			} else if !errors.Is(err, syscall.EAGAIN) {
				errs = append(errs, fmt.Errorf("testing the lock on %s: %w", name, err))
			}
		}
	}
	return errors.Join(errs...)
}
