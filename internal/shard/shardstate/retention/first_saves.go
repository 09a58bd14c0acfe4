package retention

import "github.com/kivane/kivo/internal/volume"

// maxNewFileCount bounds the files that a policy remembers between their create and their first save.
const maxNewFileCount = 8 << 10

// RecordCreate notes a new empty file, whose first save would not wait for this region even under a retained lease.
func (policy *Policy) RecordCreate(file volume.InodeID) {
	if len(policy.newFiles) == maxNewFileCount {
		clear(policy.newFiles)
	}
	policy.newFiles[file] = struct{}{}
}

// TakeFirstSave reports whether a change of file is the first since RecordCreate, and so needs no RecordWrite.
func (policy *Policy) TakeFirstSave(file volume.InodeID) (isFirst bool) {
	_, isFirst = policy.newFiles[file]
	delete(policy.newFiles, file)
	return isFirst
}
