package supervisor

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// sharedMemoryDirectory holds the lock records of mounts without a state file.
	sharedMemoryDirectory = "/dev/shm"
	lockRecordName        = "kivo-locks"
	lockRecordVersion     = 1
	// A write of the header or of an entry stays within one page, so a kill cannot tear it.
	lockHeaderSize = 256
	lockEntrySize  = 64
)

// LockRecord is a file with the session of a mount's daemon, and the locks that processes believe they hold.
// It outlives the daemon, and the supervisor too, because a process can outlive both.
type LockRecord struct {
	file *os.File
}

type lockHeader struct {
	Version uint32
	// DeviceNumber is st_dev of the mount that writes the record.
	DeviceNumber uint64
	SessionSize  uint32
	Session      [lockHeaderSize - 16]byte
}

// LockEntry is one locked range. The zero value is a free entry.
type LockEntry struct {
	Inode uint64
	// FileHandle is the open file through which the owner last locked. It is 0 for a lock of an earlier mount.
	FileHandle uint64
	// DeviceNumber is st_dev of that earlier mount, and otherwise 0.
	DeviceNumber uint64
	Kind, Owner  uint64
	// End is inclusive.
	Start, End uint64
	// GrantUnique is the request that added the range, or 0. No process holds the range until that is answered.
	GrantUnique uint64
}

// GetLockRecordPath returns the file in which successive mounts at mountPoint keep their [LockRecord]. stateFile may be empty.
func GetLockRecordPath(mountPoint, stateFile string) string {
	if stateFile != "" {
		return stateFile + ".locks"
	}
	return filepath.Join(sharedMemoryDirectory, fmt.Sprintf("%s-%d-%.16x", lockRecordName, os.Geteuid(), sha256.Sum256([]byte(mountPoint))))
}

// newAnonymousLockRecord returns a record that ends with the supervisor.
func newAnonymousLockRecord() (*LockRecord, error) {
	descriptor, err := unix.MemfdCreate(lockRecordName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the lock record: %w", err)
	}
	record := &LockRecord{os.NewFile(uintptr(descriptor), lockRecordName)}
	if err := record.writeAt(0, lockHeader{Version: lockRecordVersion}); err != nil {
		return nil, errors.Join(err, record.file.Close())
	}
	return record, nil
}

// replaceLockRecord creates the record of a new mount at path, with what the previous mount has left there.
func replaceLockRecord(path string, deviceNumber uint64) (*LockRecord, error) {
	header, entries, err := inheritLockRecord(path, deviceNumber)
	if err != nil {
		return nil, err
	}
	header.Version, header.DeviceNumber = lockRecordVersion, deviceNumber
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return nil, err
	}
	record := &LockRecord{file}
	// The daemons share this flock, so it lasts for as long as a process of the mount.
	err = errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), record.writeAt(0, header), record.writeAt(lockHeaderSize, entries))
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	return record, nil
}

// inheritLockRecord returns the locks of earlier mounts, and the last one's session unless its processes still run.
func inheritLockRecord(path string, deviceNumber uint64) (header lockHeader, inherited []LockEntry, err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return header, nil, nil
	} else if err != nil {
		return header, nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return header, nil, err
	}
	if status, _ := info.Sys().(*syscall.Stat_t); status == nil || int(status.Uid) != os.Geteuid() || !info.Mode().IsRegular() {
		return header, nil, fmt.Errorf("%s is not a regular file of user %d", path, os.Geteuid())
	}
	previous := &LockRecord{file}
	if header, err = previous.readHeader(); errors.Is(err, io.EOF) || err == nil && header.Version == 0 {
		// The file is never synced. A power loss has emptied it, and has ended the processes that it described.
		return lockHeader{}, nil, nil
	} else if err != nil {
		return header, nil, err
	} else if header.Version != lockRecordVersion {
		return header, nil, fmt.Errorf("lock record %s has version %d, expected %d", path, header.Version, lockRecordVersion)
	}
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		header = lockHeader{DeviceNumber: header.DeviceNumber}
	}
	entries, err := previous.ReadEntries()
	isListed := make(map[LockEntry]bool)
	for _, entry := range entries {
		if entry.FileHandle != 0 {
			entry = LockEntry{Inode: entry.Inode, DeviceNumber: header.DeviceNumber}
		}
		// The kernel reuses a device number only after the last descriptor of its mount is closed.
		if entry.DeviceNumber != 0 && entry.DeviceNumber != deviceNumber && !isListed[entry] {
			inherited, isListed[entry] = append(inherited, entry), true
		}
	}
	return header, inherited, err
}

func (record *LockRecord) writeAt(offset int64, value any) error {
	return binary.Write(io.NewOffsetWriter(record.file, offset), binary.NativeEndian, value)
}

func (record *LockRecord) readHeader() (header lockHeader, err error) {
	err = binary.Read(io.NewSectionReader(record.file, 0, lockHeaderSize), binary.NativeEndian, &header)
	return header, err
}

// LoadSession returns the argument of the last StoreSession, which may be an earlier mount's.
func (record *LockRecord) LoadSession() ([]byte, error) {
	header, err := record.readHeader()
	return header.Session[:min(int(header.SessionSize), len(header.Session))], err
}

// StoreSession replaces the session.
func (record *LockRecord) StoreSession(session []byte) error {
	header, err := record.readHeader()
	if err != nil {
		return err
	}
	if len(session) > len(header.Session) {
		return fmt.Errorf("the session has %d bytes, more than %d", len(session), len(header.Session))
	}
	header.SessionSize = uint32(copy(header.Session[:], session))
	return record.writeAt(0, header)
}

// ReadEntries returns all entries by index, including the free ones.
func (record *LockRecord) ReadEntries() ([]LockEntry, error) {
	data, err := io.ReadAll(io.NewSectionReader(record.file, lockHeaderSize, math.MaxInt64-lockHeaderSize))
	if err != nil {
		return nil, err
	}
	entries := make([]LockEntry, len(data)/lockEntrySize)
	_, err = binary.Decode(data, binary.NativeEndian, entries)
	return entries, err
}

// WriteEntry sets the entry at index, and extends the record if necessary.
func (record *LockRecord) WriteEntry(index int, entry LockEntry) error {
	return record.writeAt(lockHeaderSize+int64(index)*lockEntrySize, entry)
}

// revokeGrants frees the entries that were added by requests which are still pending. No daemon may be running.
func (record *LockRecord) revokeGrants(isPending map[uint64]bool) error {
	entries, err := record.ReadEntries()
	for index, entry := range entries {
		if isPending[entry.GrantUnique] {
			err = errors.Join(err, record.WriteEntry(index, LockEntry{}))
		}
	}
	return err
}
