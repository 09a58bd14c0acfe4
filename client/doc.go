// Package client is the Go API of a Kivo volume.
//
// A [Client] offers path-based calls modelled on package os, and [Client.FS]
// adapts it to io/fs. [Client.Inodes] offers the inode-based calls that a file
// system gateway such as a FUSE daemon needs. Both share one session, one lease
// cache and one write buffer, and all methods are safe for concurrent use.
//
// Data is durable once Sync or Close returns nil. Changes of the namespace are
// durable when they return. The client checks no permissions: its certificate
// grants access to the whole volume.
//
// # Errors and cancellation
//
// Path-based calls return a [*fs.PathError] around a [syscall.Errno]. [GetErrno]
// extracts the errno from any error of this package.
//
// Cancelling a context ends a wait with EINTR. A change of the namespace that
// was already sent ignores the cancellation and returns its outcome, or EIO if
// the session ends first. An interrupted Sync or Close continues in the background.
package client
