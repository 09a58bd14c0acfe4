package posix

// MaxBatchOperationCount bounds the operations of one Batch.
const MaxBatchOperationCount = 1024

// MaxDirectoryDepth bounds the ancestors that a directory move checks.
const MaxDirectoryDepth = 4096

// MaxDescribedNameCount bounds the names of one bulk read.
const MaxDescribedNameCount = 256
