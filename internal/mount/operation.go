package mount

// Opcodes of linux/fuse.h that are handled outside go-fuse.
const (
	opcodeLookup      = 1
	opcodeGetAttr     = 3
	opcodeSetAttr     = 4
	opcodeUnlink      = 10
	opcodeRename      = 12
	opcodeLink        = 13
	opcodeOpen        = 14
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeRelease     = 18
	opcodeFsync       = 20
	opcodeSetXattr    = 21
	opcodeGetXattr    = 22
	opcodeRemoveXattr = 24
	opcodeInit        = 26
	opcodeCreate      = 35
	opcodeInterrupt   = 36
	opcodeReadDirPlus = 44
	opcodeSyncFS      = 50
)

// operationClass decides how a request reacts to signals; see [interruptibleCall].
type operationClass uint8

const (
	// classMutation must not report EINTR, because it may have taken effect or the caller cannot repeat it.
	classMutation operationClass = iota
	// classQuery reveals the state of its node, and can be given up and repeated without harm.
	classQuery
	// classLockWait waits for a lock.
	classLockWait
	// classRelease has no caller, and must be served without a session too.
	classRelease
	// classLocal needs no session and never waits.
	classLocal
)

type operation struct {
	name  string
	class operationClass
}

func (operation operation) canBlock() bool { return operation.class != classLocal }

func (operation operation) needsSession() bool {
	return operation.class != classLocal && operation.class != classRelease
}

// operations is indexed by opcode. The gaps are operations that the mount does not support. A worker answers
// those without leaving another one to read the device, so every method of [handler] needs an entry.
var operations = [...]operation{
	opcodeLookup:      {"lookup", classQuery},
	2:                 {"forget", classLocal},
	opcodeGetAttr:     {"getattr", classQuery},
	opcodeSetAttr:     {"setattr", classMutation},
	5:                 {"readlink", classQuery},
	6:                 {"symlink", classMutation},
	8:                 {"mknod", classMutation},
	9:                 {"mkdir", classMutation},
	opcodeUnlink:      {"unlink", classMutation},
	11:                {"rmdir", classMutation},
	opcodeRename:      {"rename", classMutation},
	opcodeLink:        {"link", classMutation},
	opcodeOpen:        {"open", classQuery},
	opcodeRead:        {"read", classQuery},
	opcodeWrite:       {"write", classMutation},
	17:                {"statfs", classQuery},
	opcodeRelease:     {"release", classRelease},
	opcodeFsync:       {"fsync", classMutation},
	opcodeSetXattr:    {"setxattr", classMutation},
	opcodeGetXattr:    {"getxattr", classQuery},
	23:                {"listxattr", classQuery},
	opcodeRemoveXattr: {"removexattr", classMutation},
	25:                {"flush", classMutation},
	opcodeInit:        {"init", classLocal},
	27:                {"opendir", classQuery},
	28:                {"readdir", classQuery},
	29:                {"releasedir", classLocal},
	30:                {"fsyncdir", classMutation},
	31:                {"getlk", classQuery},
	32:                {"setlk", classMutation},
	33:                {"setlkw", classLockWait},
	opcodeCreate:      {"create", classMutation},
	opcodeInterrupt:   {"interrupt", classLocal},
	42:                {"batch_forget", classLocal},
	43:                {"fallocate", classMutation},
	opcodeReadDirPlus: {"readdirplus", classQuery},
	45:                {"rename2", classMutation},
	46:                {"lseek", classQuery},
	opcodeSyncFS:      {"syncfs", classMutation},
}

func getOperation(opcode uint32) operation {
	if int(opcode) >= len(operations) || operations[opcode].name == "" {
		return operation{"unsupported", classLocal}
	}
	return operations[opcode]
}
