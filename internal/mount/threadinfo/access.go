package threadinfo

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// initialUserNamespaceInode is PROC_USER_INIT_INO.
const initialUserNamespaceInode = 0xEFFFFFFD

// requiredCapabilities let a process read the files stack, syscall and mem of any user's threads.
var requiredCapabilities = []struct {
	number uint
	name   string
}{{unix.CAP_SYS_ADMIN, "CAP_SYS_ADMIN"}, {unix.CAP_SYS_PTRACE, "CAP_SYS_PTRACE"}, {unix.CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"}}

// CheckAccess fails unless this process may read the state of every thread in its PID namespace.
func CheckAccess() error {
	if !isProcOwn() {
		return errors.New("/proc is absent or belongs to another PID namespace")
	}
	capabilities, err := ReadStatus(uint32(os.Getpid())).GetCapabilities()
	if err != nil {
		return fmt.Errorf("read the capabilities of the process: %w", err)
	}
	var missingNames []string
	for _, required := range requiredCapabilities {
		if capabilities&(1<<required.number) == 0 {
			missingNames = append(missingNames, required.name)
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("the process lacks %s", strings.Join(missingNames, ", "))
	}
	// A kernel without user namespaces has no such file.
	var namespace unix.Stat_t
	if unix.Stat("/proc/self/ns/user", &namespace) == nil && namespace.Ino != initialUserNamespaceInode {
		return errors.New("the process is outside the initial user namespace")
	}
	return nil
}
