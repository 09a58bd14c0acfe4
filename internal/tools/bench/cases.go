package bench

// This file has the latency cases: short call sequences, each at a rate that leaves it alone on its mount.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"sync"
)

const (
	overwriteOperation      operation = "overwrite"
	firstReadOperation      operation = "first-read"
	lockedUpdateOperation   operation = "locked-update"
	appendAndReadOperation  operation = "append-and-read"
	readAmidSavesOperation  operation = "read-amid-saves"
	listGalleryOperation    operation = "list-gallery"
	checkAndSaveOperation   operation = "check-and-save"
	appendAndCloseOperation operation = "append-and-close"
)

const (
	// caseFileSize is the size of the cases' files. It is near the median of saves, and needs no transfer time.
	caseFileSize = 9000
	// These directories are below the run's, and all regions use them.
	galleryDirectory, cartDirectory = "shared/gallery", "shared/carts"
	cartsPerClient                  = 10
	oldUploadCount                  = 100
)

// newCase returns a workload of one client per region, whose requests are evenly spaced.
func newCase(headline operation, rate float64, run func(*request), sharedDirectories ...string) workload {
	return workload{
		headline: headline, requests: []weightedRequest{{1, run}}, isPaced: true, defaults: Defaults{Rate: rate, ClientCount: 1},
		prepare: func(volume fileSystem, root, _ string) error {
			return createDirectories(volume, root, sharedDirectories)
		},
	}
}

// seenNames holds the names that one client has met in listings.
type seenNames struct{ names sync.Map }

func (s *seenNames) addName(name string) (isNew bool) {
	_, isSeen := s.names.LoadOrStore(name, true)
	return !isSeen
}

// runPrivateWrites makes each kind of durable change of a file once, in the client's own directory.
func runPrivateWrites(r *request) {
	name := path.Join(r.ownDirectory, r.generateName(caseFileSize))
	// The first content is that of another name, so the audit finds an overwrite that was lost.
	saveFirst := func() error { return saveContent(r.volume, r.getPath(name), "first-"+path.Base(name), os.O_TRUNC) }
	if r.measure(saveOperation, getFileSize(name), saveFirst) &&
		r.measure(overwriteOperation, getFileSize(name), func() error { return saveFile(r.volume, r.getPath(name), os.O_TRUNC) }) {
		r.reporter.addReceipt(receipt{Kind: savedFile, Name: name})
	}
	r.appendAndClose(appendAndCloseOperation, path.Join(r.ownDirectory, "log"))
	syncBlock(r)
}

// runPrivateLog appends a record without a sync, and reads it through a second descriptor.
func runPrivateLog(r *request) {
	r.measure(appendAndReadOperation, recordSize, func() error {
		log, err := r.takeOpenFile(path.Join(r.ownDirectory, r.id), os.O_APPEND)
		if err != nil {
			return err
		}
		if err = appendAndRead(r, log); err != nil {
			return errors.Join(err, log.Close())
		}
		log.size, log.unsyncedKeys = log.size+recordSize, append(log.unsyncedKeys, r.id)
		r.idleFiles <- log
		return nil
	})
}

func appendAndRead(r *request, log *openFile) (err error) {
	if log.reader == nil {
		if log.reader, err = r.volume.OpenFile(r.getPath(log.name), os.O_RDONLY); err != nil {
			log.reader = nil
			return err
		}
	}
	if _, err = log.Write(encodeRecord(r.id)); err != nil {
		return err
	}
	actual := make([]byte, recordSize)
	_, err = log.reader.ReadAt(actual, log.size)
	if key, isIntact := decodeRecord(actual); (err == nil || errors.Is(err, io.EOF)) && (!isIntact || key != r.id) {
		return fmt.Errorf("%w: %s lacks the record %s at offset %d", errWrongAnswer, log.name, r.id, log.size)
	}
	return err
}

// runSharedGallery lists a directory that all regions use, reads the files that are new in it, and adds one.
func runSharedGallery(r *request) {
	var entries []string
	r.measure(listGalleryOperation, 0, func() (err error) {
		entries, err = listJobs(r.volume, r.getPath(galleryDirectory))
		return err
	})
	for _, entry := range entries {
		if name := path.Join(galleryDirectory, entry); r.seen.addName(name) {
			r.measure(firstReadOperation, getFileSize(name), func() error { return verifyFileIfSaved(r.volume, r.getPath(name)) })
		}
	}
	name := path.Join(galleryDirectory, r.generateName(caseFileSize))
	r.seen.addName(name)
	if r.measure(checkAndSaveOperation, getFileSize(name), func() error {
		return errors.Join(verifyAbsence(r.volume, r.getPath(name)), saveFile(r.volume, r.getPath(name), os.O_TRUNC))
	}) {
		r.reporter.addReceipt(receipt{Kind: savedFile, Name: name})
	}
}

// verifyFileIfSaved accepts a file that is shorter than its name says, because its writer may not have closed it.
func verifyFileIfSaved(volume fileSystem, name string) error {
	if info, err := volume.Stat(name); err != nil || info.Size() < getFileSize(name) {
		return requireExistence(err)
	}
	return verifyFile(volume, name)
}

// runSharedLock updates a locked file that only this client uses, in a directory that all regions use.
func runSharedLock(r *request) {
	r.incrementCounter(lockedUpdateOperation, fmt.Sprintf("%s/%s-%d", cartDirectory, r.name, r.sequence%cartsPerClient))
}

func getOldUploadName(region string, index int) string {
	return fmt.Sprintf("%s/uploads/old%d.%d", region, index, caseFileSize)
}

// readsAmidSavesWorkload has 110 saves and 50 reads per second in one directory of each region.
var readsAmidSavesWorkload = workload{
	headline: readAmidSavesOperation,
	defaults: Defaults{Rate: 160},
	prepare: func(volume fileSystem, root, region string) error {
		names := make([]string, oldUploadCount)
		for index := range names {
			names[index] = getOldUploadName(region, index)
		}
		return createSharedFiles(volume, root, names)
	},
	requests: []weightedRequest{
		{110, func(r *request) {
			r.saveAndKeep(saveOperation, path.Join(r.target.Region, "uploads", r.generateName(caseFileSize)))
		}},
		{50, func(r *request) {
			// The kernel has cached the old name. Like a first read, the new one needs the directory's lock, which a create holds.
			name := r.getPath(getOldUploadName(r.target.Region, r.random.IntN(oldUploadCount)))
			r.measure(readAmidSavesOperation, caseFileSize, func() error {
				return errors.Join(verifyAbsence(r.volume, name+"-"+r.id), verifyFile(r.volume, name))
			})
		}},
	},
}
