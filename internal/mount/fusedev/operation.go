package fusedev

// Opcodes of linux/fuse.h that are handled outside go-fuse.
const (
	OpcodeLookup      = 1
	OpcodeGetAttr     = 3
	OpcodeSetAttr     = 4
	OpcodeUnlink      = 10
	OpcodeRename      = 12
	OpcodeLink        = 13
	OpcodeOpen        = 14
	OpcodeRead        = 15
	OpcodeWrite       = 16
	OpcodeStatFS      = 17
	OpcodeRelease     = 18
	OpcodeFsync       = 20
	OpcodeSetXattr    = 21
	OpcodeGetXattr    = 22
	OpcodeRemoveXattr = 24
	OpcodeFlush       = 25
	OpcodeInit        = 26
	OpcodeReleaseDir  = 29
	OpcodeFsyncDir    = 30
	OpcodeCreate      = 35
	OpcodeInterrupt   = 36
	OpcodeNotifyReply = 41
	OpcodeReadDirPlus = 44
	OpcodeSyncFS      = 50
)

// OperationClass decides how a request reacts to signals.
type OperationClass uint8

const (
	// ClassMutation must not report EINTR, because it may have taken effect or the caller cannot repeat it.
	ClassMutation OperationClass = iota
	// ClassQuery reveals the state of its node, and can be given up and repeated without harm.
	ClassQuery
	// ClassLockWait waits for a lock.
	ClassLockWait
	// ClassRelease has no caller, and must be served without a session too.
	ClassRelease
	// ClassLocal needs no session and never waits.
	ClassLocal
)

// Operation describes the requests of one opcode.
type Operation struct {
	Name  string
	Class OperationClass
}

func (operation Operation) CanBlock() bool { return operation.Class != ClassLocal }

func (operation Operation) NeedsSession() bool {
	return operation.Class != ClassLocal && operation.Class != ClassRelease
}

// Operations is indexed by opcode. The gaps are operations that the mount does not support. A worker answers
// those without leaving another one to read the device, so every method of the mount's handler needs an entry.
var Operations = [...]Operation{
	OpcodeLookup:      {"lookup", ClassQuery},
	2:                 {"forget", ClassLocal},
	OpcodeGetAttr:     {"getattr", ClassQuery},
	OpcodeSetAttr:     {"setattr", ClassMutation},
	5:                 {"readlink", ClassQuery},
	6:                 {"symlink", ClassMutation},
	8:                 {"mknod", ClassMutation},
	9:                 {"mkdir", ClassMutation},
	OpcodeUnlink:      {"unlink", ClassMutation},
	11:                {"rmdir", ClassMutation},
	OpcodeRename:      {"rename", ClassMutation},
	OpcodeLink:        {"link", ClassMutation},
	OpcodeOpen:        {"open", ClassQuery},
	OpcodeRead:        {"read", ClassQuery},
	OpcodeWrite:       {"write", ClassMutation},
	OpcodeStatFS:      {"statfs", ClassQuery},
	OpcodeRelease:     {"release", ClassRelease},
	OpcodeFsync:       {"fsync", ClassMutation},
	OpcodeSetXattr:    {"setxattr", ClassMutation},
	OpcodeGetXattr:    {"getxattr", ClassQuery},
	23:                {"listxattr", ClassQuery},
	OpcodeRemoveXattr: {"removexattr", ClassMutation},
	OpcodeFlush:       {"flush", ClassMutation},
	OpcodeInit:        {"init", ClassLocal},
	27:                {"opendir", ClassQuery},
	28:                {"readdir", ClassQuery},
	OpcodeReleaseDir:  {"releasedir", ClassLocal},
	OpcodeFsyncDir:    {"fsyncdir", ClassMutation},
	31:                {"getlk", ClassQuery},
	32:                {"setlk", ClassMutation},
	33:                {"setlkw", ClassLockWait},
	OpcodeCreate:      {"create", ClassMutation},
	OpcodeInterrupt:   {"interrupt", ClassLocal},
	42:                {"batch_forget", ClassLocal},
	43:                {"fallocate", ClassMutation},
	OpcodeReadDirPlus: {"readdirplus", ClassQuery},
	45:                {"rename2", ClassMutation},
	46:                {"lseek", ClassQuery},
	OpcodeSyncFS:      {"syncfs", ClassMutation},
}

// GetOperation returns the operation "unsupported" for an opcode that the mount does not serve.
func GetOperation(opcode uint32) Operation {
	if int(opcode) >= len(Operations) || Operations[opcode].Name == "" {
		return Operation{"unsupported", ClassLocal}
	}
	return Operations[opcode]
}
