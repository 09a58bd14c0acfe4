// Package scope confines the requests of a restricted certificate to what its volume.Scope permits.
package scope

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// RefuseChange returns the response to a request that needs the right to write, or nil if request needs none.
// No operation that it refuses can have applied, so the refusal needs no log entry.
func RefuseChange(request *metapb.Request) *metapb.Response {
	switch kind := request.Kind.(type) {
	case *metapb.Request_Lookup, *metapb.Request_GetInode, *metapb.Request_ReadDirectory, *metapb.Request_GetExtents,
		*metapb.Request_GetXattrs, *metapb.Request_Revalidate, *metapb.Request_GetUsage, *metapb.Request_WatchDirectory:
		return nil
	case *metapb.Request_AcquireWriteLease:
		// A shared lock takes an observe lease, so that writers commit what they have buffered.
		if asked := kind.AcquireWriteLease; asked.GetMode() == metapb.WriteMode_WRITE_MODE_OBSERVE && len(asked.Name) == 0 {
			return nil
		}
		return &metapb.Response{Id: request.Id, WriteLease: &metapb.WriteLease{}}
	case *metapb.Request_Operation:
		if lock := kind.Operation.GetLock(); lock == nil {
			result := &metapb.OperationResult{Namespace: &metapb.NamespaceResult{Errno: uint32(syscall.EROFS)}}
			return &metapb.Response{Id: request.Id, Result: result}
		} else if isSharedLockOperation(lock) {
			lock.MayEnroll = false // An enrolled session locks under exclusive write leases.
			lock.IsReadOnly = true
			return nil
		}
	}
	return NewInvalidResponse(request, "a read-only certificate does not permit the request")
}

// NewInvalidResponse refuses a request that no correct client sends.
func NewInvalidResponse(request *metapb.Request, message string) *metapb.Response {
	return &metapb.Response{Id: request.Id, Status: metapb.Status_STATUS_INVALID, Message: message}
}

// isSharedLockOperation reports whether operation can gain nothing but shared advisory locks.
func isSharedLockOperation(operation *metapb.LockOperation) bool {
	isExclusive := func(bytes *metapb.LockRange) bool { return bytes.GetMode() > metapb.LockMode_LOCK_MODE_SHARED }
	return operation.Kind != metapb.LockKind_LOCK_KIND_MAPPING && operation.Claim == metapb.LockMode_LOCK_MODE_NONE &&
		!slices.ContainsFunc(operation.Reclaims, isExclusive) &&
		!slices.ContainsFunc(operation.Requests, func(request *metapb.LockRequest) bool {
			return isExclusive(request.GetRange()) && !request.IsTest
		})
}
