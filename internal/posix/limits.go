package posix

// MaxBatchOperationCount bounds the operations of one Batch.
const MaxBatchOperationCount = 1024

// MaxDirectoryDepth bounds the ancestors that a directory move checks.
const MaxDirectoryDepth = 4096

// MaxAncestryDepth bounds the levels that the ancestry checks of one change cover in a shard.
const MaxAncestryDepth = 64 << 10

// MaxDescribedNameCount bounds the names of one bulk read.
const MaxDescribedNameCount = 256
