package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// helperProgram is the set-user-ID program that mounts for unprivileged users.
const helperProgram = "fusermount3"

// mountWithHelper mounts with allow_other if /etc/fuse.conf permits it, and without otherwise.
func mountWithHelper(options Options) (*os.File, error) {
	source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(options.Source)
	mountOptions := fmt.Sprintf("fsname=%s,subtype=%s,max_read=%d,default_permissions,noatime", source, subtype, MaxTransferSize)
	if options.IsReadOnly {
		mountOptions += ",ro"
	}
	if options.IsNoExec {
		mountOptions += ",noexec"
	}
	if device, err := receiveDevice(options.MountPoint, mountOptions+",allow_other"); err == nil {
		return device, nil
	}
	device, err := receiveDevice(options.MountPoint, mountOptions)
	if err != nil {
		return nil, fmt.Errorf("mount %s without CAP_SYS_ADMIN: %w", options.MountPoint, err)
	}
	options.Logger.Warn("only the mounting user can access the mount, because /etc/fuse.conf lacks user_allow_other")
	return device, nil
}

func receiveDevice(mountPoint, mountOptions string) (*os.File, error) {
	local, remote, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer local.Close()
	command := exec.Command(helperProgram, "-o", mountOptions, "--", mountPoint)
	command.Env = append(os.Environ(), "_FUSE_COMMFD=3")
	command.ExtraFiles = []*os.File{remote}
	if err := errors.Join(runHelper(command), remote.Close()); err != nil {
		return nil, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlSize, _, _, err := local.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, fmt.Errorf("receive the FUSE descriptor from %s: %w", helperProgram, err)
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(fmt.Errorf("%s sent %d control messages, expected 1", helperProgram, len(messages)), err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) != 1 {
		return nil, errors.Join(fmt.Errorf("%s sent %d descriptors, expected 1", helperProgram, len(descriptors)), err)
	}
	return os.NewFile(uintptr(descriptors[0]), devicePath), nil
}

func unmountWithHelper(path string) error {
	return runHelper(exec.Command(helperProgram, "-u", "-z", "--", path))
}

func runHelper(command *exec.Cmd) error {
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", helperProgram, err, bytes.TrimSpace(output))
	}
	return nil
}
