package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// State is the content of a state file, which exists while a mount is ready.
type State struct {
	SupervisorPID int `json:"supervisor_pid"`
	DaemonPID     int `json:"daemon_pid"`
	// The other fields are for a [Standby], and are absent unless the mount is resumable.
	// The first descriptor is the FUSE device.
	SupervisorIdentity uint64 `json:"supervisor_identity,omitempty,string"`
	DeviceNumber       uint64 `json:"device_number,omitempty"`
	Descriptors        []int  `json:"descriptors,omitempty"`
}

// ReadState reads a state file. The error matches fs.ErrNotExist until the mount is ready.
func ReadState(path string) (State, error) {
	var state State
	data, err := os.ReadFile(path)
	if err != nil {
		return state, err
	}
	if err := json.Unmarshal(data, &state); err != nil {
		return state, fmt.Errorf("parse state file %s: %w", path, err)
	}
	return state, nil
}

func (supervisor *supervisor) publishState(daemonPID int) error {
	state := State{SupervisorPID: os.Getpid(), DaemonPID: daemonPID, SupervisorIdentity: uint64(supervisor.identity)}
	if mount, table := supervisor.mount, supervisor.table; supervisor.options.IsResumable {
		state.DeviceNumber = mount.deviceNumber
		state.Descriptors = []int{int(mount.device.Fd()), int(mount.daemonDevice.Fd()), int(table.file.Fd()), int(table.Locks.file.Fd())}
	}
	if err := writeState(supervisor.options.StateFile, state); err != nil {
		return fmt.Errorf("write the state file: %w", err)
	}
	return nil
}

func writeState(path string, state State) error {
	if path == "" {
		return nil
	}
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// removeState leaves the state of a successor, which may have started while this supervisor was exiting.
func removeState(path string) error {
	if state, err := ReadState(path); err == nil && state.SupervisorPID != os.Getpid() {
		return nil
	}
	if err := os.Remove(path); path != "" && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
