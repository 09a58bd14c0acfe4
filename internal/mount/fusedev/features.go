package fusedev

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

// PageLimitPath holds the largest number of pages in a request. Before Linux 6.13 that is 256, and the file is absent.
const PageLimitPath = "/proc/sys/fs/fuse/max_pages_limit"

// requiredFeatures holds the INIT flags without which the mount would be wrong.
var requiredFeatures = [...]struct {
	flag uint64
	name string
}{
	{fuse.CAP_POSIX_LOCKS, "FUSE_POSIX_LOCKS"},
	{fuse.CAP_FLOCK_LOCKS, "FUSE_FLOCK_LOCKS"},
	{fuse.CAP_ATOMIC_O_TRUNC, "FUSE_ATOMIC_O_TRUNC"},
	// A cached read asks for expired attributes only with this flag.
	{fuse.CAP_AUTO_INVAL_DATA, "FUSE_AUTO_INVAL_DATA"},
	{fuse.CAP_MAX_PAGES, "FUSE_MAX_PAGES"},
	{fuse.CAP_HANDLE_KILLPRIV_V2, "FUSE_HANDLE_KILLPRIV_V2"},
}

// CheckFeatures takes the flags of the INIT reply.
func CheckFeatures(flags uint64) error {
	var missing []string
	for _, feature := range requiredFeatures {
		if flags&feature.flag == 0 {
			missing = append(missing, feature.name)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("the kernel lacks %s; a mount needs Linux 5.11 or later", strings.Join(missing, ", "))
	}
	return nil
}

// CheckPageLimit fails if the kernel would split an append of supervisor.MaxTransferSize bytes.
func CheckPageLimit(path string) error {
	content, _ := os.ReadFile(path)
	required := supervisor.MaxTransferSize / uint64(os.Getpagesize())
	if limit, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil && limit < required {
		return fmt.Errorf("%s is %d, expected at least %d: the kernel would split appends", path, limit, required)
	}
	return nil
}
