package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"time"
)

// operation names a timed step. A request consists of one or more.
type operation string

const (
	saveOperation        operation = "save"
	saveSharedOperation  operation = "save-shared"
	bulkOperation        operation = "bulk"
	fsyncOperation       operation = "fsync"
	appendOperation      operation = "append"
	deliverOperation     operation = "deliver"
	listOperation        operation = "list"
	claimOperation       operation = "claim"
	lostClaimOperation   operation = "claim-lost"
	deleteOperation      operation = "delete"
	sessionOperation     operation = "session"
	readCodeOperation    operation = "read-code"
	statCodeOperation    operation = "stat-code"
	statMissingOperation operation = "stat-missing"
	readImageOperation   operation = "read-image"
	readUploadOperation  operation = "read-upload"
)

// floors holds the durable mutations. A save's floor leaves out the transfer time.
var floors = map[operation]floor{
	saveOperation:       {commitCount: 1, isCreate: true},
	saveSharedOperation: {commitCount: 1, isShared: true, isCreate: true},
	bulkOperation:       {commitCount: 1, isCreate: true},
	fsyncOperation:      {commitCount: 1},
	appendOperation:     {commitCount: 1},
	deliverOperation:    {commitCount: 1, isShared: true},
	claimOperation:      {commitCount: 1, isShared: true},
	deleteOperation:     {commitCount: 1},
	sessionOperation:    {commitCount: 1},
	wordPressOperation:  {commitCount: imageSizeCount},
	phpSessionOperation: {commitCount: 1},
	tempnamOperation:    {commitCount: 4},
	maildirOperation:    {commitCount: 5},
	logOperation:        {commitCount: 1},
	untarOperation:      {commitCount: 2},
	rsyncOperation:      {commitCount: 5},

	overwriteOperation:      {commitCount: 1},
	appendAndCloseOperation: {commitCount: 1},
	lockedUpdateOperation:   {commitCount: 1},
	checkAndSaveOperation:   {commitCount: 1, isShared: true, isCreate: true},
}

const (
	// smallFileSize is the largest save that is also reported apart, because its floor needs no transfer time.
	smallFileSize   = 256 << 10
	smallFileSuffix = "<=256KiB"

	defaultBulkSize = 64 << 20
	fsyncSize       = 4 << 10
	deleteDelay     = 10 * time.Second
)

// sharedAppendFile is below the run's directory. All regions write it.
const sharedAppendFile = "shared/log/records"

// getUploadDirectory returns the directory, written by all regions, of the uploads that a spool announces.
func getUploadDirectory(config *Config, announcer spool) string {
	return fmt.Sprintf("shared/uploads%d/2027/01", int(announcer)%config.UploadDirectoryCount)
}

type weightedRequest struct {
	weight float64
	run    func(*request)
}

type workload struct {
	// headline is the operation whose latency is also reported per second.
	headline operation
	// The weights of both lists share one total. Only spoolRequests are subject to Config.SpoolConcurrency.
	requests, spoolRequests []weightedRequest
	// prepare creates the files that the requests of region expect.
	prepare func(volume fileSystem, root, region string) error
	// isPaced spaces the arrivals about evenly, instead of as a Poisson process.
	isPaced bool
	// defaults has a 0 where the workload takes the common value.
	defaults Defaults
}

// serializedDefaults suit calls that Linux runs one at a time on a mount: creates in one directory, and renames between directories.
var serializedDefaults = Defaults{Rate: 2}

var workloads = map[string]workload{
	"save":        {headline: saveOperation, requests: []weightedRequest{{1, saveOwnFile}}, defaults: Defaults{DirectoryCount: 8}},
	"save-shared": {headline: saveSharedOperation, requests: []weightedRequest{{1, saveSharedFile}}, defaults: serializedDefaults},
	"bulk":        {headline: bulkOperation, requests: []weightedRequest{{1, saveBulkFile}}, defaults: Defaults{Rate: 0.5}},
	"fsync":       {headline: fsyncOperation, requests: []weightedRequest{{1, syncBlock}}},
	"append":      {headline: appendOperation, requests: []weightedRequest{{1, appendRecord}}},
	"spool":       {headline: deliverOperation, requests: []weightedRequest{{1, runSpoolCycle}}, defaults: serializedDefaults},
	"publisher":   publisherWorkload,
	"namespace":   namespaceWorkload,

	"programs":        newProgramsWorkload(func(region string) string { return region + "/programs" }),
	"programs-shared": newProgramsWorkload(func(string) string { return "shared/programs" }),

	"private-writes":     newCase(overwriteOperation, 1.5, runPrivateWrites),
	"private-log":        newCase(appendAndReadOperation, 10, runPrivateLog),
	"shared-single-save": newCase(saveSharedOperation, 3, saveSharedFile),
	"shared-gallery":     newCase(checkAndSaveOperation, 2, runSharedGallery, galleryDirectory),
	"shared-lock":        newCase(lockedUpdateOperation, 2.5, runSharedLock, cartDirectory),
	"reads-amid-saves":   readsAmidSavesWorkload,
	"published-tree":     newDeploymentWorkload(deployment{}),
	"published-link":     newDeploymentWorkload(deployment{isByLink: true}),
}

func sumWeights(requests []weightedRequest) (total float64) {
	for _, candidate := range requests {
		total += candidate.weight
	}
	return total
}

func (w workload) chooseRequest(random *rand.Rand) (run func(*request), usesSpool bool) {
	otherWeight := sumWeights(w.requests)
	candidates, remaining := w.requests, random.Float64()*(otherWeight+sumWeights(w.spoolRequests))
	if usesSpool = len(w.spoolRequests) > 0 && remaining >= otherWeight; usesSpool {
		candidates, remaining = w.spoolRequests, remaining-otherWeight
	}
	for _, candidate := range candidates {
		if remaining -= candidate.weight; remaining < 0 {
			return candidate.run, usesSpool
		}
	}
	return candidates[0].run, usesSpool
}

// drawFileSize draws from a log-normal distribution with a median of 10 KB and a p90 of 150 KB.
func drawFileSize(random *rand.Rand) int64 {
	const median, p90, normalP90 = 10e3, 150e3, 1.2815515655
	return int64(min(defaultBulkSize, math.Ceil(median*math.Exp(random.NormFloat64()*math.Log(p90/median)/normalP90))))
}

// generateName returns a new file name that encodes size, or the configured size if there is one.
func (r *request) generateName(size int64) string {
	if r.config.FileSize != 0 {
		size = r.config.FileSize
	}
	return fmt.Sprintf("%s.%d", r.id, size)
}

// save times the save of name, and reports whether it succeeded.
func (r *request) save(kind operation, name string) bool {
	flags := os.O_TRUNC
	if r.config.IsExclusive {
		flags = os.O_EXCL
	}
	return r.measure(kind, getFileSize(name), func() error { return saveFile(r.volume, r.getPath(name), flags) })
}

// saveAndKeep saves name and then either has it audited or deletes it later. It reports whether the file stays.
func (r *request) saveAndKeep(kind operation, name string) bool {
	if !r.save(kind, name) {
		return false
	}
	if r.random.Float64() < r.config.DeleteShare {
		r.runLater(deleteDelay, func(r *request) {
			r.measure(deleteOperation, 0, func() error { return requireExistence(r.volume.Remove(r.getPath(name))) })
		})
		return false
	}
	r.reporter.addReceipt(receipt{Kind: savedFile, Name: name})
	return true
}

// listSaveDirectories returns the directories in which the save workload saves in turn. Linux runs one create per directory
// and mount at a time, so with a single one the workload would measure that queue.
func listSaveDirectories(config *Config, ownDirectory string) []string {
	if config.Workload != "save" || config.DirectoryCount <= 1 {
		return []string{ownDirectory}
	}
	directories := make([]string, config.DirectoryCount)
	for index := range directories {
		directories[index] = fmt.Sprintf("%s/files%d", ownDirectory, index)
	}
	return directories
}

func saveOwnFile(r *request) {
	directory := r.saveDirectories[r.sequence%len(r.saveDirectories)]
	r.saveAndKeep(saveOperation, path.Join(directory, r.generateName(drawFileSize(r.random))))
}

func saveSharedFile(r *request) { saveUpload(r) }

func saveBulkFile(r *request) {
	r.saveAndKeep(bulkOperation, path.Join(r.ownDirectory, r.generateName(defaultBulkSize)))
}

// saveUpload returns the name of the new file, and whether it stays.
func saveUpload(r *request) (string, bool) {
	name := path.Join(getUploadDirectory(r.config, r.spool), r.generateName(drawFileSize(r.random)))
	return name, r.saveAndKeep(saveSharedOperation, name)
}

// openFile is a file that stays open between requests. One request uses it at a time.
type openFile struct {
	file
	name string
	size int64
	// reader, if not nil, is a second descriptor. unsyncedKeys are those of the records that Close will save.
	reader       file
	unsyncedKeys []string
}

func (f *openFile) Close() error {
	if f.reader == nil {
		return f.file.Close()
	}
	return errors.Join(f.file.Close(), f.reader.Close())
}

// closeIdleFiles has the unsynced records of each file audited, once it is closed.
func (c *loadClient) closeIdleFiles() (err error) {
	for len(c.idleFiles) > 0 {
		idle := <-c.idleFiles
		if closeErr := idle.Close(); closeErr != nil {
			err = errors.Join(err, closeErr)
			continue
		}
		for _, key := range idle.unsyncedKeys {
			c.reporter.addReceipt(receipt{Kind: appendedRecord, Name: idle.name, Key: key})
		}
	}
	return err
}

// takeOpenFile returns an idle file of the client. If there is none, it opens name.
func (r *request) takeOpenFile(name string, flags int) (*openFile, error) {
	select {
	case idle := <-r.idleFiles:
		return idle, nil
	default:
		opened, err := r.volume.OpenFile(r.getPath(name), os.O_WRONLY|os.O_CREATE|flags)
		return &openFile{file: opened, name: name}, err
	}
}

// useOpenFile times use and a sync on the file of takeOpenFile.
func (r *request) useOpenFile(kind operation, size int64, name string, flags int, use func(*openFile) error) bool {
	return r.measure(kind, size, func() error {
		current, err := r.takeOpenFile(name, flags)
		if err != nil {
			return err
		}
		err = use(current)
		if err == nil {
			err = current.Sync()
		}
		if err != nil {
			return errors.Join(err, current.Close())
		}
		r.idleFiles <- current
		return nil
	})
}

func syncBlock(r *request) {
	synced := receipt{Kind: syncedRange, Size: fsyncSize}
	if r.useOpenFile(fsyncOperation, fsyncSize, path.Join(r.ownDirectory, r.id), 0, func(current *openFile) error {
		block := make([]byte, fsyncSize)
		generateContent(block, getContentKey(current.name), current.size)
		synced.Name, synced.Offset = current.name, current.size
		current.size += fsyncSize
		_, err := current.WriteAt(block, synced.Offset)
		return err
	}) {
		r.reporter.addReceipt(synced)
	}
}

func appendRecord(r *request) {
	if r.useOpenFile(appendOperation, recordSize, sharedAppendFile, os.O_APPEND, func(current *openFile) error {
		_, err := current.Write(encodeRecord(r.id))
		return err
	}) {
		r.reporter.addReceipt(receipt{Kind: appendedRecord, Name: sharedAppendFile, Key: r.id})
	}
}
