package namespace

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

func TestCreatesOfTenantCertificateWaitAtInodeOverdraft(t *testing.T) {
	const label, ceiling, root = 7, 10, uint64(volume.RootInode)
	create := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: &metapb.Write{
		Inode: 100, Create: &metapb.Create{Directory: root, Name: []byte("file")},
	}}}
	for name, test := range map[string]struct {
		tenant                                   volume.TenantID
		acceptanceIndex, inodeCount, intentCount uint64
		expected                                 syscall.Errno
	}{
		"last accepted create":       {label, 1, ceiling + maxInodeOverdraft - 1, 0, 0},
		"next accepted create":       {label, 1, ceiling + maxInodeOverdraft, 0, errBlocked},
		"unrestricted certificate":   {0, 1, ceiling + maxInodeOverdraft, 0, 0},
		"create after many intents":  {label, 0, 1, ceiling + maxInodeOverdraft, errBlocked},
		"create whose call can fail": {label, 0, ceiling, 0, syscall.EDQUOT},
	} {
		t.Run(name, func(t *testing.T) {
			store := kv.NewMemory()
			Initialize(store, 0)
			settings := &metapb.TenantSettings{Id: label, IsActive: true, Inodes: &metapb.QuotaShare{Limit: ceiling, Ceiling: ceiling, Maximum: ceiling}}
			tenants := &Tenants{rows: map[uint64]*metapb.TenantRow{label: {Settings: settings, InodeCount: test.inodeCount}}}
			m := newMutation(&Context{Version: volume.LatestClusterVersion, Tenants: tenants, Tenant: test.tenant, AcceptanceIndex: test.acceptanceIndex}, store)
			directory := loadInode(store, volume.RootInode)
			directory.Attributes.Tenant = label
			m.saveInode(directory)
			m.editUsage().QueueLengths[metapb.Queue_QUEUE_INTENTS] = test.intentCount
			assert.Equal(t, test.expected, m.checkQuota(create))
		})
	}
}
