package workload

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	// claimedDirectoryCount is large enough for some of the directories to lie in other shards.
	claimedDirectoryCount = 12
	// spoolBacklog jobs with padded names make a listing span several kernel requests.
	spoolBacklog   = 24
	jobNamePadding = 200
)

// In the spool workload workers deliver jobs from tmp to new, list new, and race
// to claim the same job by renaming it into one of the claimed directories.
var spoolDefinition = definition{
	directories: append([]string{history.SpoolStaging, history.SpoolQueue}, listClaimedDirectories()...),
	newSteps:    listSteps(deliverJob, consumeJob),
	audit: func(c *client) {
		c.auditEach(append(listClaimedDirectories(), history.SpoolQueue), func(c *client, directory string) { c.listJobs(directory) })
	},
}

func listClaimedDirectories() (directories []string) {
	for index := range claimedDirectoryCount {
		directories = append(directories, getClaimedDirectory(history.Value(index)))
	}
	return directories
}

func getClaimedDirectory(job history.Value) string {
	return fmt.Sprintf("claimed/%d", job%claimedDirectoryCount)
}

func getJobPath(directory string, job history.Value) string {
	return path.Join(directory, job.String()+strings.Repeat("_", jobNamePadding))
}

func deliverJob(c *client) {
	c.sleepUpTo(time.Second)
	job := c.generateValue()
	temporaryName := getJobPath(history.SpoolStaging, job)
	if c.stageFile(temporaryName, func(path string) error { return saveFile(path, os.O_CREATE, generateContent(job, blockSize)) }) {
		c.call(history.Operation{Kind: history.Write, Key: history.SpoolQueue, Value: job}, func(*history.Result) error {
			return c.renamePath(c.getPath(temporaryName), c.getPath(getJobPath(history.SpoolQueue, job)), 0)
		})
	}
}

func (c *client) listJobs(directory string) []history.Value {
	return c.call(history.Operation{Kind: history.List, Key: directory}, func(result *history.Result) error {
		names, err := listNames(c.getPath(directory))
		for _, name := range names {
			job, parseErr := strconv.ParseUint(strings.TrimRight(name, "_"), 16, 64)
			if parseErr != nil {
				result.Damage = fmt.Sprintf("unknown name %q", name)
			}
			result.Values = append(result.Values, history.Value(job))
		}
		return err
	}).Result.Values
}

func consumeJob(c *client) {
	c.sleepUpTo(200 * time.Millisecond)
	jobs := c.listJobs(history.SpoolQueue)
	if len(jobs) == 0 || len(jobs) < spoolBacklog && c.drawChance(0.9) {
		return
	}
	job := slices.Min(jobs)
	source, destination := c.getPath(getJobPath(history.SpoolQueue, job)), c.getPath(getJobPath(getClaimedDirectory(job), job))
	if c.drawChance(0.4) {
		c.call(history.Operation{Kind: history.Locate, Key: history.SpoolQueue, Value: job}, func(result *history.Result) error {
			return locateJob(result, source, destination)
		})
		return
	}
	c.call(history.Operation{Kind: history.Claim, Key: history.SpoolQueue, Value: job}, func(result *history.Result) error {
		return expectErrno(result, c.renamePath(source, destination, 0), unix.ENOENT)
	})
}

// locateJob looks for a moment at which a job has neither or both of its names.
func locateJob(result *history.Result, source, destination string) error {
	var before, claimed, after history.Result
	err := errors.Join(inspectName(&before, source), inspectName(&claimed, destination), inspectName(&after, source))
	switch {
	case before.Errno != "" && claimed.Errno != "":
		result.Damage = "the old name was missing, and then the new name was missing"
	case claimed.Errno == "" && after.Errno == "":
		result.Damage = "the new name existed, and then the old name existed"
	}
	return err
}
