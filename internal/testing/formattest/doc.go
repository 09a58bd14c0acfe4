// Package formattest checks that this build reads the data directories that earlier builds wrote.
//
// testdata/version-1.tar.gz holds the three nodes of a cluster in stored format 1. It is never replaced: a change
// that fails the test needs a new format version, which can read this archive too, and an additional archive.
//
// Packages shardstate and control use Step to check in the same way that recorded logs still apply as they did.
package formattest
