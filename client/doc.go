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
//
// # Gateways
//
// A gateway that caches the results of the inode-based calls follows these rules:
//
//   - Attributes.ValidUntil and Entry.NameValidUntil say how long the gateway may cache a result. Zero means not at all.
//   - CacheObserver.Invalidate cancels cached results early. The writer waits until it returns, so it must not wait without limit for
//     a call to the client. ExpireLeases reports that leases ran out. A RestoreObserver also learns when a restore has made the
//     cluster refuse the client.
//   - Open sees at least what the last Lookup or GetAttributes returned. Without a lease it uses that result for up to 500 ms, so call
//     one of those first. Handle.ReadAt sees every earlier save, and takes a round trip if the file has no lease.
//   - A gateway that caches content fills it with Handle.ReadLatestAt, and calls WatchContent in Invalidate to keep a lease on a file
//     that keeps changing. PinContent does the same, and keeps a scan or other open files from evicting that lease.
//   - Create fails with EEXIST if the name exists, with or without O_EXCL. Look it up again and call Open.
//   - Listing.Read streams a directory in pages. With attributes, LookupCached then answers for the entries that are leased. ReadAfter
//     continues from a name instead of an index.
//   - Handle.Allocate, SeekData and SeekHole are fallocate and lseek.
//   - PinWriteLease and Handle.WritePinned keep a write lease for changes that the gateway holds back, such as dirty pages.
//   - GetRecentAttributes returns the state that ReadAt would read, without a round trip after a read. CommitBuffered commits all
//     files, and CommitFile one.
//   - GetPermissions and LookupPermissions may return outdated times of a directory, and so need no request while its entries change.
//     LacksTimes says whether that saves one. Attributes.PermissionsValidUntil is the end of their lease.
//   - A call can return a change before Invalidate has finished with it. While IsInvalidating reports true, drop cached attributes
//     before passing a result on.
//   - WithCaller and WithoutPrivileges make a commit check an unprivileged user, and clear set-ID bits. Under WithCaller, a path needs
//     search permission.
//   - Handle.LockMapping takes the right to a shared writable mapping. RecallWriters makes other clients commit a file's buffered
//     changes.
//   - For a gateway that restarts, Retain keeps a file that its predecessor had open, and IsSettled reports that a file has no change
//     left to lose. It keeps the result of GetInheritedState after each change, and its successor passes that to InheritFile.
//   - A gateway reports losses of its own with InodeClient.MarkLostWrites, and calls CheckFirstSave before it admits a reader.
package client
