package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// QuotaPrediction is what the quota would do with the next attempt of an operation.
type QuotaPrediction uint8

const (
	// QuotaDecides means that the operation would pass the quota, or fail.
	QuotaDecides QuotaPrediction = iota
	// QuotaRecordsDemand means that it would be blocked, and record a demand that the tenant's row lacks.
	QuotaRecordsDemand
	// QuotaBlocks means that it would be blocked, and change nothing.
	QuotaBlocks
)

// QuotaForecast holds, by label, the rows as the operations of earlier predictions would leave them.
// So room for one operation does not make all that wait for it due.
type QuotaForecast map[uint64]*metapb.TenantRow

// Predict is a dry run of the quota's check of operation. It changes only forecast.
func (forecast QuotaForecast) Predict(ctx *Context, store kv.Writer, operation *metapb.NamespaceOperation) QuotaPrediction {
	m := newMutation(ctx, store)
	if operation == nil || m.Tenants.IsEmpty() || m.checkScope(operation) != 0 {
		return QuotaDecides
	}
	// Only its first operation can block a batch.
	if nested := operation.GetBatch().GetOperations(); len(nested) > 0 {
		operation = nested[0]
	}
	added := m.estimateGrowth(operation)
	row := forecast[added.label]
	if row == nil {
		if row = m.Tenants.GetRow(added.label).CloneVT(); row == nil {
			return QuotaDecides
		}
		forecast[added.label] = row
	}
	byteErrno, inodeErrno := m.checkGrowth(row, added)
	byteDemand, inodeDemand := getDemands(row, added, byteErrno, inodeErrno)
	switch {
	case byteErrno == 0 && inodeErrno == 0:
		row.ByteCount, row.InodeCount = row.ByteCount+added.byteCount, row.InodeCount+added.inodeCount
		return QuotaDecides
	case byteErrno == syscall.EDQUOT || inodeErrno == syscall.EDQUOT:
		return QuotaDecides
	case byteDemand == row.ByteDemand && inodeDemand == row.InodeDemand:
		return QuotaBlocks
	}
	row.ByteDemand, row.InodeDemand = byteDemand, inodeDemand
	return QuotaRecordsDemand
}
