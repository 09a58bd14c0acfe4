package threadinfo

import (
	"os"
	"strconv"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

// The system calls here bypass the scheduler, since an ordinary one wakes the runtime's monitor thread, which costs more than the read.
// They could stall a daemon with one processor, so they are only for a thread that waits for a reply. Such a thread cannot exit, which
// would leave the reader to tear down its mappings, and its process cannot get as far in an execve as to lock these files.

// callerFile names a file in /proc/TID whose content is generated anew for each read at offset 0. The ID maps are bound at their open.
type callerFile string

const (
	statusFile     callerFile = "status"
	systemCallFile callerFile = "syscall"
	stackFile      callerFile = "stack"
)

const (
	// maxIdleFileCount bounds the descriptors that stay open between reads. Each holds a page of kernel memory.
	maxIdleFileCount = 128
	// callerFileSize holds all but a status with hundreds of groups, and a very deep stack.
	callerFileSize = 4096
)

type callerFileKey struct {
	threadID uint32
	name     callerFile
}

// idleFiles holds descriptors, because an open and a close cost twice as much as a read.
// A descriptor refers to its thread and not to the ID, so its reads fail with ESRCH once that thread has exited.
var idleFiles = newDescriptorCache(maxIdleFileCount)

// descriptorCache owns the descriptors that no goroutine is using.
type descriptorCache struct {
	capacity    int
	mu          sync.Mutex
	descriptors *simplelru.LRU[callerFileKey, uintptr]
}

func newDescriptorCache(capacity int) *descriptorCache {
	descriptors, _ := simplelru.NewLRU[callerFileKey, uintptr](capacity, nil) // It fails only for a capacity below 1.
	return &descriptorCache{capacity: capacity, descriptors: descriptors}
}

func (cache *descriptorCache) takeDescriptor(key callerFileKey) (descriptor uintptr, isCached bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	descriptor, isCached = cache.descriptors.Peek(key)
	cache.descriptors.Remove(key)
	return descriptor, isCached
}

func (cache *descriptorCache) putDescriptor(key callerFileKey, descriptor uintptr) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if replaced, isCached := cache.descriptors.Peek(key); isCached {
		closeDescriptor(replaced)
	} else if cache.descriptors.Len() == cache.capacity {
		_, oldest, _ := cache.descriptors.RemoveOldest()
		closeDescriptor(oldest)
	}
	cache.descriptors.Add(key, descriptor)
}

func closeDescriptor(descriptor uintptr) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, descriptor, 0, 0) }

// formatThreadPath returns a string that ends in a zero byte.
func formatThreadPath(threadID uint32, name string) *byte {
	return unsafe.StringData("/proc/" + strconv.FormatUint(uint64(threadID), 10) + "/" + name + "\x00")
}

// readCallerFile is [readThreadFile] for a thread that waits for a reply.
func readCallerFile(threadID uint32, name callerFile) string {
	if threadID == 0 || !isProcOwn() {
		return ""
	}
	key := callerFileKey{threadID, name}
	if descriptor, isCached := idleFiles.takeDescriptor(key); isCached {
		if content, isRead := readAndKeepFile(key, descriptor); isRead {
			return content
		}
	}
	// openat and readlinkat ignore the directory descriptor for an absolute path.
	path := formatThreadPath(threadID, string(name))
	descriptor, _, errno := unix.RawSyscall(unix.SYS_OPENAT, 0, uintptr(unsafe.Pointer(path)), unix.O_RDONLY|unix.O_CLOEXEC)
	if errno != 0 {
		return ""
	}
	content, _ := readAndKeepFile(key, descriptor)
	return content
}

// readAndKeepFile owns descriptor.
func readAndKeepFile(key callerFileKey, descriptor uintptr) (content string, isRead bool) {
	var buffer [callerFileSize]byte
	size, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, descriptor, uintptr(unsafe.Pointer(&buffer)), callerFileSize, 0, 0, 0)
	if errno != 0 {
		closeDescriptor(descriptor)
		return "", false
	}
	idleFiles.putDescriptor(key, descriptor)
	if size == callerFileSize {
		return readThreadFile(key.threadID, string(key.name)), true
	}
	return string(buffer[:size]), true
}

// readCapabilities returns the effective capabilities of a thread in its own user namespace, or 0.
func readCapabilities(threadID uint32) uint64 {
	// For the ID 0 the call describes the daemon.
	if threadID == 0 {
		return 0
	}
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(threadID)}
	var halves [2]unix.CapUserData
	if _, _, errno := unix.RawSyscall(unix.SYS_CAPGET, uintptr(unsafe.Pointer(&header)), uintptr(unsafe.Pointer(&halves)), 0); errno != 0 {
		return 0
	}
	return uint64(halves[1].Effective)<<32 | uint64(halves[0].Effective)
}

var getOwnUserNamespace = sync.OnceValues(func() (string, error) { return os.Readlink("/proc/self/ns/user") })

// isInOwnUserNamespace reports false if the namespace of the thread is another one than the daemon's, or unknown.
func isInOwnUserNamespace(threadID uint32) bool {
	own, err := getOwnUserNamespace()
	if err != nil || !isProcOwn() {
		return false
	}
	var target [64]byte
	path := formatThreadPath(threadID, "ns/user")
	size, _, errno := unix.RawSyscall6(unix.SYS_READLINKAT, 0, uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&target)), uintptr(len(target)), 0, 0)
	return errno == 0 && string(target[:size]) == own
}
