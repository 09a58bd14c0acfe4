package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
)

const (
	jobSize = 1 << 10
	// maxClaimAttempts bounds the jobs of one listing that a consumer tries to claim.
	// With a single attempt, lost races would make the queue grow however fast the volume is.
	maxClaimAttempts = 3
)

// spoolOperations are reported per second. The size of a listing is its entry count, which is the spool's backlog.
var spoolOperations = []operation{deliverOperation, listOperation, claimOperation, lostClaimOperation}

// spool is the index of a maildir below the run's directory, which all regions write.
type spool int

func (s spool) getTemporaryDirectory() string { return fmt.Sprintf("shared/spool%d/tmp", s) }
func (s spool) getQueueDirectory() string     { return fmt.Sprintf("shared/spool%d/new", s) }
func (s spool) getClaimedDirectory() string   { return fmt.Sprintf("shared/spool%d/cur", s) }

// listSpoolDirectories includes the upload directories.
func listSpoolDirectories(config *Config) (directories []string) {
	for current := range spool(config.SpoolCount) {
		directories = append(directories, current.getTemporaryDirectory(), current.getQueueDirectory(), current.getClaimedDirectory(),
			getUploadDirectory(config, current))
	}
	return directories
}

func runSpoolCycle(r *request) {
	deliverJob(r, fmt.Sprintf("%s.%d", r.id, jobSize))
	appendRecord(r)
	if job, isClaimed := claimJob(r); isClaimed {
		r.read(readUploadOperation, path.Join(r.spool.getClaimedDirectory(), job))
	}
}

// deliverJob saves a job under a temporary name and renames it into the queue.
func deliverJob(r *request, job string) {
	temporary := path.Join(r.spool.getTemporaryDirectory(), job)
	if r.save(saveSharedOperation, temporary) && r.measure(deliverOperation, 0, func() error {
		return requireExistence(r.volume.Rename(r.getPath(temporary), r.getPath(path.Join(r.spool.getQueueDirectory(), job))))
	}) {
		r.reporter.addReceipt(receipt{Kind: deliveredJob, Name: job})
	}
}

// keptListing holds the jobs of a client's last listing that it has not tried.
type keptListing struct {
	mu   sync.Mutex
	jobs []string
}

// takeJob removes a random job, and returns "" if there is none.
func (l *keptListing) takeJob(random *rand.Rand) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.jobs) == 0 {
		return ""
	}
	index := random.IntN(len(l.jobs))
	job := l.jobs[index]
	l.jobs[index], l.jobs = l.jobs[0], l.jobs[1:]
	return job
}

func (l *keptListing) replaceJobs(jobs []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.jobs = jobs
}

// claimJob lists the queue, and tries random jobs until it has claimed one. Losing a race is a valid answer.
// With Config.KeepsListing it first tries one job of the client's last listing, as a queue runner works through its scan.
func claimJob(r *request) (job string, isClaimed bool) {
	if r.isMissed {
		return "", r.measure(listOperation, 0, nil)
	}
	if job = r.lastListing.takeJob(r.random); job != "" && tryClaim(r, job) {
		return job, true
	}
	entries, err := listJobs(r.volume, r.getPath(r.spool.getQueueDirectory()))
	r.report(listOperation, int64(len(entries)), err)
	listing := keptListing{jobs: entries}
	for attempt := 0; attempt < min(maxClaimAttempts, len(entries)) && !isClaimed; attempt++ {
		job = listing.takeJob(r.random)
		isClaimed = tryClaim(r, job)
	}
	if r.config.KeepsListing {
		r.lastListing.replaceJobs(listing.jobs)
	}
	return job, isClaimed
}

func tryClaim(r *request, job string) (isClaimed bool) {
	err := r.volume.Rename(r.getPath(path.Join(r.spool.getQueueDirectory(), job)), r.getPath(path.Join(r.spool.getClaimedDirectory(), job)))
	if errors.Is(err, fs.ErrNotExist) {
		r.report(lostClaimOperation, 0, nil)
	} else if isClaimed = r.report(claimOperation, 0, err); isClaimed {
		r.reporter.addReceipt(receipt{Kind: claimedJob, Name: job})
	}
	return isClaimed
}

func listJobs(volume fileSystem, directory string) ([]string, error) {
	entries, err := volume.ListNames(directory)
	for index := 1; index < len(entries); index++ {
		if entries[index] == entries[index-1] {
			return nil, fmt.Errorf("%w: a listing has job %s twice", errWrongAnswer, entries[index])
		}
	}
	return entries, requireExistence(err)
}
