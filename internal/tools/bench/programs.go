package bench

// This file has the call sequences of real programs, as scripts/trace records them.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"time"
)

const (
	wordPressOperation  operation = "wordpress-upload"
	phpSessionOperation operation = "php-session"
	tempnamOperation    operation = "tempnam"
	maildirOperation    operation = "maildir"
	logOperation        operation = "log"
	untarOperation      operation = "untar-file"
	rsyncOperation      operation = "rsync-file"
)

// imageSizeCount is the number of files of one WordPress upload: the original and four smaller sizes.
const imageSizeCount = 5

// programRequest is a request whose program works below root.
type programRequest struct {
	*request
	root string
}

var programs = map[string]func(programRequest){
	"uploads": uploadImage, "sessions": startSession, "cache": replaceCacheFile, "mail": deliverMail,
	"logs": appendLogLine, "extracted": extractFile, "synchronized": synchronizeFile,
}

// newProgramsWorkload gives each program a directory below the root of a region.
func newProgramsWorkload(getRoot func(region string) string) workload {
	created := workload{headline: wordPressOperation, defaults: Defaults{Rate: 5}}
	directories := []string{"mail/tmp", "mail/new", "mail/cur"}
	for _, directory := range slices.Sorted(maps.Keys(programs)) {
		directories = append(directories, directory)
		created.requests = append(created.requests, weightedRequest{1, func(r *request) {
			programs[directory](programRequest{r, path.Join(getRoot(r.target.Region), directory)})
		}})
	}
	created.prepare = func(volume fileSystem, root, region string) error {
		return createDirectories(volume, path.Join(root, getRoot(region)), directories)
	}
	return created
}

// generatePath returns the name of a new file in directory, relative to the run's root.
func (r programRequest) generatePath(directory string) string {
	return path.Join(r.root, directory, r.generateName(drawFileSize(r.random)))
}

// measureSaves times steps, which stop at the first error, and has the files at names audited.
func (r programRequest) measureSaves(kind operation, names []string, steps ...func() error) {
	var byteCount int64
	for _, name := range names {
		byteCount += getFileSize(name)
	}
	if r.measure(kind, byteCount, func() (err error) {
		for _, step := range steps {
			if err = step(); err != nil {
				break
			}
		}
		return requireExistence(err)
	}) {
		for _, name := range names {
			r.reporter.addReceipt(receipt{Kind: savedFile, Name: name})
		}
	}
}

// saveTemporary saves the content of name under temporary, which must exist unless flags has O_EXCL.
func (r programRequest) saveTemporary(temporary, name string, flags int) error {
	return saveContent(r.volume, r.getPath(temporary), name, flags)
}

func (r programRequest) renameFile(oldName, newName string) error {
	return r.volume.Rename(r.getPath(oldName), r.getPath(newName))
}

// uploadImage makes the name unique by a listing, and gives each file the mode that it already has.
func uploadImage(r programRequest) {
	steps := []func() error{func() error {
		_, err := r.volume.ListNames(r.getPath(r.root))
		return err
	}}
	var names []string
	for index := range imageSizeCount {
		name := path.Join(r.root, fmt.Sprintf("%d-%s", index, r.generateName(drawFileSize(r.random))))
		names, steps = append(names, name), append(steps,
			func() error { return verifyAbsence(r.volume, r.getPath(name)) },
			func() error { return saveFile(r.volume, r.getPath(name), os.O_TRUNC) },
			func() error {
				_, err := r.volume.Stat(r.getPath(r.root))
				return errors.Join(err, r.volume.Chmod(r.getPath(name), 0o644), verifySize(r.volume, r.getPath(name)))
			})
	}
	r.measureSaves(wordPressOperation, names, steps...)
}

// startSession is the first request of a visitor. The publisher workload has the later ones.
func startSession(r programRequest) {
	name := path.Join(r.root, fmt.Sprintf("%s.%d", r.id, sessionSize))
	r.measureSaves(phpSessionOperation, []string{name},
		func() error { return verifyAbsence(r.volume, r.getPath(name)) },
		func() error {
			return useFile(r.volume, r.getPath(name), os.O_RDWR|os.O_CREATE, func(opened file) error {
				if err := opened.Lock(true); err != nil {
					return err
				}
				return writeContent(opened, name)
			})
		})
}

// replaceCacheFile is tempnam, file_put_contents, chmod and rename.
func replaceCacheFile(r programRequest) {
	name, temporary := r.generatePath(""), path.Join(r.root, r.id)
	r.measureSaves(tempnamOperation, []string{name},
		func() error { return r.saveTemporary(temporary, "empty.0", os.O_EXCL) },
		func() error { return r.saveTemporary(temporary, name, os.O_TRUNC) },
		func() error { return r.volume.Chmod(r.getPath(temporary), 0o664) },
		func() error { return r.renameFile(temporary, name) })
}

// deliverMail publishes a message by link and unlink, and then lists, reads and moves it as its recipient.
func deliverMail(r programRequest) {
	temporary := r.generatePath("tmp")
	delivered, seen := path.Join(r.root, "new", path.Base(temporary)), path.Join(r.root, "cur", path.Base(temporary))
	r.measureSaves(maildirOperation, []string{seen},
		func() error { return saveFile(r.volume, r.getPath(temporary), os.O_EXCL) },
		func() error { return r.volume.Link(r.getPath(temporary), r.getPath(delivered)) },
		func() error { return r.volume.Remove(r.getPath(temporary)) },
		func() error {
			entries, err := listJobs(r.volume, r.getPath(path.Dir(delivered)))
			if err == nil && !slices.Contains(entries, path.Base(delivered)) {
				return fmt.Errorf("%w: a listing lacks %s", errWrongAnswer, delivered)
			}
			return err
		},
		func() error { return verifyFile(r.volume, r.getPath(delivered)) },
		func() error { return r.renameFile(delivered, seen) })
}

// appendLogLine opens and closes the log for one record, as PHP's error_log does.
func appendLogLine(r programRequest) { r.appendAndClose(logOperation, path.Join(r.root, "log")) }

func (r *request) appendAndClose(kind operation, name string) {
	if r.measure(kind, recordSize, func() error {
		return useFile(r.volume, r.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, func(opened file) error {
			_, err := opened.Write(encodeRecord(r.id))
			return err
		})
	}) {
		r.reporter.addReceipt(receipt{Kind: appendedRecord, Name: name, Key: r.id})
	}
}

// extractFile is one file of tar -x or git checkout.
func extractFile(r programRequest) {
	name := r.generatePath("")
	r.measureSaves(untarOperation, []string{name}, func() error { return saveFile(r.volume, r.getPath(name), os.O_EXCL) })
}

// synchronizeFile is one new file of rsync -a.
func synchronizeFile(r programRequest) {
	name, temporary := r.generatePath(""), path.Join(r.root, "."+r.id)
	r.measureSaves(rsyncOperation, []string{name},
		func() error { return verifyAbsence(r.volume, r.getPath(name)) },
		func() error { return r.saveTemporary(temporary, name, os.O_EXCL) },
		func() error { return r.volume.SetTimes(r.getPath(temporary), time.Unix(1e9, 0)) },
		func() error { return r.volume.Chmod(r.getPath(temporary), 0o664) },
		func() error { return r.renameFile(temporary, name) })
}
