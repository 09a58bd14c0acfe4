package bench

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	codeDirectoryCount   = 20
	codeFileCount        = 400
	renderDirectoryCount = 64
	// sessionsPerClient sets the number of session files, which all clients of a region share.
	sessionsPerClient = 100
	sessionSize       = 512
	recentImageCount  = 5000
	prepareWorkers    = 64
)

// publisherWorkload is the traffic of a web publisher. Code, rendered images,
// sessions and fsyncs stay in one region. Uploads and the spool are shared.
var publisherWorkload = workload{
	headline: saveOperation,
	prepare:  preparePublisher,
	requests: []weightedRequest{
		{25, statCode}, {15, readCode}, {15, statMissing}, {25, readImage},
		{8, renderImage}, {3, updateSession}, {4.5, syncBlock},
		{0.02, saveBulkFile},
	},
	spoolRequests: []weightedRequest{{2, publishUpload}, {2.5, consumeUpload}},
}

// drawRank draws a Zipf-distributed index below count.
func drawRank(random *rand.Rand, count int) int {
	return int(rand.NewZipf(random, 1.1, 4, uint64(count-1)).Uint64())
}

func getCodeName(index int) string {
	size := 500 + rand.New(rand.NewPCG(uint64(index), 0)).IntN(30_000)
	return fmt.Sprintf("code/%d/file%d.%d", index%codeDirectoryCount, index, size)
}

func getRenderDirectory(region string, index int) string {
	return fmt.Sprintf("%s/render/%02x", region, index)
}

func preparePublisher(volume fileSystem, root, region string) error {
	directories := []string{path.Join(region, "sessions")}
	for index := range renderDirectoryCount {
		directories = append(directories, getRenderDirectory(region, index))
	}
	if err := createDirectories(volume, root, directories); err != nil {
		return err
	}
	names := make([]string, codeFileCount)
	for index := range names {
		names[index] = getCodeName(index)
	}
	return createSharedFiles(volume, root, names)
}

// createSharedFiles saves the files that no other host has saved yet, with their directories.
func createSharedFiles(volume fileSystem, root string, names []string) error {
	var directories []string
	for _, name := range names {
		directories = append(directories, path.Dir(name))
	}
	slices.Sort(directories)
	if err := createDirectories(volume, root, slices.Compact(directories)); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(prepareWorkers)
	for _, index := range rand.Perm(len(names)) { // In different orders, hosts rarely save the same file.
		group.Go(func() error {
			name := path.Join(root, names[index])
			if info, err := volume.Stat(name); err == nil && info.Size() == getFileSize(name) {
				return nil
			}
			// Hosts that race to save a file write the same bytes, and none truncates.
			return saveFile(volume, name, 0)
		})
	}
	return group.Wait()
}

func createDirectories(volume fileSystem, root string, directories []string) error {
	var group errgroup.Group
	group.SetLimit(prepareWorkers)
	for _, directory := range directories {
		group.Go(func() error { return volume.MkdirAll(path.Join(root, directory)) })
	}
	return group.Wait()
}

// drawCodeName draws half of the names from the library, if there is one.
func (r *request) drawCodeName() string {
	if count := r.config.CachedFileCount; count > 0 && r.random.IntN(2) == 0 {
		return getLibraryName(r.random.IntN(count))
	}
	return getCodeName(drawRank(r.random, codeFileCount))
}

func statCode(r *request) {
	name := r.drawCodeName()
	r.measure(statCodeOperation, 0, func() error { return verifySize(r.volume, r.getPath(name)) })
}

func readCode(r *request) { r.read(readCodeOperation, r.drawCodeName()) }

func (r *request) read(kind operation, name string) bool {
	return r.measure(kind, getFileSize(name), func() error { return verifyFile(r.volume, r.getPath(name)) })
}

func statMissing(r *request) {
	name := r.drawCodeName() + ".override"
	r.measure(statMissingOperation, 0, func() error { return verifyAbsence(r.volume, r.getPath(name)) })
}

// imageList holds the images that the clients of one process most recently saved or were notified of.
type imageList struct {
	mu    sync.Mutex
	names [recentImageCount]string
	count int
}

func (l *imageList) addImage(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.names[l.count%recentImageCount] = name
	l.count++
}

// drawImage prefers recent images. It returns "" if there is none.
func (l *imageList) drawImage(random *rand.Rand) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count == 0 {
		return ""
	}
	return l.names[(l.count-1-drawRank(random, min(l.count, recentImageCount)))%recentImageCount]
}

func readImage(r *request) {
	if name := r.images.drawImage(r.random); name != "" {
		r.read(readImageOperation, name)
	} else {
		readCode(r)
	}
}

// publishImage makes name a recent image for this process and for some others, which have not cached it.
func (r *request) publishImage(name string) {
	r.images.addImage(name)
	r.reporter.addImage(name)
}

func renderImage(r *request) {
	directory := getRenderDirectory(r.target.Region, r.random.IntN(renderDirectoryCount))
	if name := path.Join(directory, r.generateName(drawFileSize(r.random))); r.saveAndKeep(saveOperation, name) {
		r.publishImage(name)
	}
}

// publishUpload saves an upload and announces it with a job that is named after it.
func publishUpload(r *request) {
	if name, isKept := saveUpload(r); isKept {
		r.publishImage(name)
		deliverJob(r, fmt.Sprintf("%s+.%d", path.Base(name), jobSize))
	}
}

// consumeUpload claims a job, usually from another region, and reads the upload that it announces.
func consumeUpload(r *request) {
	if job, isClaimed := claimJob(r); isClaimed {
		upload, _, _ := strings.Cut(job, "+")
		if name := path.Join(getUploadDirectory(r.config, r.spool), upload); r.read(readUploadOperation, name) {
			r.images.addImage(name)
		}
	}
}

// updateSession increments the counter in a locked file, as PHP rewrites a session.
func updateSession(r *request) {
	// Sessions belong to different users, so they are far less skewed than code and images.
	count := sessionsPerClient * r.config.ClientCount
	index := rand.NewZipf(r.random, 1.1, float64(count)/4, uint64(count-1)).Uint64()
	r.incrementCounter(sessionOperation, fmt.Sprintf("%s/sessions/%s-%d", r.target.Region, r.config.Host, index))
}

func (r *request) incrementCounter(kind operation, name string) {
	updated := receipt{Kind: incrementedCounter, Name: name}
	if r.measure(kind, sessionSize, func() error {
		return useFile(r.volume, r.getPath(updated.Name), os.O_RDWR|os.O_CREATE, func(opened file) error {
			if err := opened.Lock(true); err != nil {
				return err
			}
			counter, err := readCounter(opened)
			if err != nil {
				return err
			}
			updated.Offset = counter + 1
			_, err = opened.WriteAt(binary.LittleEndian.AppendUint64(make([]byte, 0, sessionSize), uint64(counter+1))[:sessionSize], 0)
			return err
		})
	}) {
		r.reporter.addReceipt(updated)
	}
}

// readCounter returns the counter of a session file, which is 0 if the file is empty.
func readCounter(opened file) (int64, error) {
	var content [sessionSize]byte
	if _, err := opened.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	return int64(binary.LittleEndian.Uint64(content[:])), nil
}
