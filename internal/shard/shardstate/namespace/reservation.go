package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// reserveNames keeps the names of reservation unchanged while its client plans a transaction from what they hold.
// Without that, a near client could replace a name before each attempt of a far one.
func (m *mutation) reserveNames(reservation *metapb.Transaction, result *metapb.NamespaceResult) syscall.Errno {
	var claims []claim
	for _, step := range reservation.Entries {
		if !m.isLocal(volume.InodeID(step.Directory)) || step.Inode != 0 || step.ExpectedInode != 0 {
			return syscall.EINVAL
		}
		claims = append(claims, claim{key: volume.NameKey(volume.InodeID(step.Directory), string(step.Name))})
	}
	if errno := m.checkNewIntent(reservation.Id); errno != 0 {
		return errno
	}
	if errno := m.checkClaims(&metapb.Claimant{IsReservation: true}, claims...); errno != 0 {
		return errno
	}
	for _, reserved := range claims {
		directory, _ := GetAttributes(m.store, reserved.key.Inode)
		result.Entries = append(result.Entries, &metapb.ObservedEntry{
			Directory: uint64(reserved.key.Inode), Entry: loadEntry(m.store, reserved.key.Inode, reserved.key.Name),
			RequiresOwnership: posix.RequiresOwnership(reservation.Caller, directory),
		})
	}
	m.addIntent(reservation, claims)
	return 0
}
