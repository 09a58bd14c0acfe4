package bench

// This file has the workloads in which each region deploys trees, and scans the other regions' as soon as they appear.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	firstScanOperation  operation = "first-scan"
	deployOperation     operation = "deploy"
	removeTreeOperation operation = "remove-tree"
)

const (
	// A client looks for new trees in each request, and deploys one in every requestsPerDeployment.
	requestsPerDeployment = 30
	// keptReleaseCount releases of a client stay, and it removes the older ones.
	keptReleaseCount          = 2
	defaultTreeDirectoryCount = 9
	treeWidth                 = 4
	filesPerTreeDirectory     = 4
	// The directories of a site, below the run's. A name in releaseDirectory that starts with a period is not published.
	releaseDirectory, linkDirectory = "shared/site/releases", "shared/site/current"
)

// deployer is the state of one client. A request that finds a mutex locked leaves that work to the earlier one.
type deployer struct {
	scanMutex, deployMutex sync.Mutex
	// releases holds the published trees of this client, oldest first.
	releases []string
}

// deployment is one way to publish a tree.
type deployment struct{ isByLink bool }

func newDeploymentWorkload(kind deployment) workload {
	created := newCase(firstScanOperation, 10, kind.runRequest, releaseDirectory, linkDirectory)
	created.defaults.DirectoryCount = defaultTreeDirectoryCount
	return created
}

// listTree returns the directories of a release, each after its parent, and its files.
// The root has no file, so the directories spread over the shards.
func listTree(config *Config, release string) (directories, files []string) {
	directories = []string{"."}
	for index := 1; index < max(2, config.DirectoryCount); index++ {
		directory := path.Join(directories[(index-1)/treeWidth], fmt.Sprint("part", index))
		directories = append(directories, directory)
		for number := range filesPerTreeDirectory {
			files = append(files, fmt.Sprintf("%s/%s-%d-%d.%d", directory, release, index, number, cmp.Or(config.FileSize, caseFileSize)))
		}
	}
	return directories, files
}

func (kind deployment) runRequest(r *request) {
	if r.isMissed {
		return
	}
	if r.sequence%requestsPerDeployment == 0 && r.deployer.deployMutex.TryLock() {
		defer r.deployer.deployMutex.Unlock()
		kind.deployRelease(r)
	} else if r.deployer.scanMutex.TryLock() {
		defer r.deployer.scanMutex.Unlock()
		if err := kind.scanNewReleases(r); err != nil {
			r.report(firstScanOperation, 0, err)
		}
	}
}

// deployRelease builds and publishes a tree, and then removes the client's oldest.
func (kind deployment) deployRelease(r *request) {
	release := path.Join(releaseDirectory, r.id)
	if !r.measure(deployOperation, 0, func() error { return requireExistence(kind.publishTree(r, r.getPath(release))) }) {
		return
	}
	// This save shows whether the scans delay writers outside the trees.
	r.saveAndKeep(saveOperation, path.Join(r.ownDirectory, r.generateName(caseFileSize)))
	if r.deployer.releases = append(r.deployer.releases, release); len(r.deployer.releases) > keptReleaseCount {
		oldest := r.deployer.releases[0]
		r.deployer.releases = r.deployer.releases[1:]
		r.measure(removeTreeOperation, 0, func() error { return requireExistence(removeRelease(r, r.getPath(oldest))) })
	}
}

func getHiddenPath(name string) string { return path.Join(path.Dir(name), "."+path.Base(name)) }

func (kind deployment) publishTree(r *request, release string) error {
	root := release
	if !kind.isByLink {
		root = getHiddenPath(release)
	}
	directories, files := listTree(r.config, r.id)
	for _, directory := range directories {
		if err := r.volume.MkdirAll(path.Join(root, directory)); err != nil {
			return err
		}
	}
	if err := forEachName(root, files, func(name string) error { return saveFile(r.volume, name, os.O_TRUNC) }); err != nil {
		return err
	}
	if !kind.isByLink {
		return r.volume.Rename(root, release)
	}
	link := r.getPath(path.Join(linkDirectory, r.name))
	if err := r.volume.Symlink("../releases/"+r.id, getHiddenPath(link)); err != nil {
		return err
	}
	return r.volume.Rename(getHiddenPath(link), link)
}

func forEachName(root string, names []string, run func(name string) error) error {
	var group errgroup.Group
	group.SetLimit(prepareWorkers)
	for _, name := range names {
		group.Go(func() error { return run(path.Join(root, name)) })
	}
	return group.Wait()
}

// removeRelease withdraws the name first, by which a late scanner tells the removal from a lost file.
func removeRelease(r *request, release string) error {
	root := getHiddenPath(release)
	directories, files := listTree(r.config, path.Base(release))
	err := r.volume.Rename(release, root)
	if err == nil {
		err = forEachName(root, files, r.volume.Remove)
	}
	for index := len(directories) - 1; index >= 0 && err == nil; index-- {
		err = r.volume.Remove(path.Join(root, directories[index]))
	}
	return err
}

// scanNewReleases times each scan from the first use of the published name. No scan can be due before its tree has been found.
func (kind deployment) scanNewReleases(r *request) error {
	directory := releaseDirectory
	if kind.isByLink {
		directory = linkDirectory
	}
	entries, err := r.volume.ListNames(r.getPath(directory))
	for _, release := range entries {
		if strings.HasPrefix(release, ".") || strings.HasPrefix(release, r.config.Host+"-"+r.target.Region+"-") {
			continue
		}
		if r.due = time.Now(); kind.isByLink {
			target, err := r.volume.Readlink(r.getPath(path.Join(directory, release)))
			if err != nil {
				return requireExistence(err)
			}
			release = path.Base(target)
		}
		if r.seen.addName(release) {
			scanRelease(r, r.getPath(path.Join(releaseDirectory, release)))
		}
	}
	return err
}

// scanRelease checks a missing name beside each file, and reads the file.
func scanRelease(r *request, root string) {
	_, files := listTree(r.config, path.Base(root))
	for _, file := range files {
		name := path.Join(root, file)
		if err := errors.Join(verifyAbsence(r.volume, name+".gz"), verifyFile(r.volume, name)); err != nil {
			if _, rootErr := r.volume.Stat(root); errors.Is(rootErr, fs.ErrNotExist) {
				err = nil // The scan has outlasted the release, and counts with its time so far.
			}
			r.report(firstScanOperation, 0, err)
			return
		}
	}
	r.report(firstScanOperation, 0, nil)
}
