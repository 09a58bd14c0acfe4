package lockclient

// startHandoverLocked commits the changes that were buffered before table.commitCutoff, in all files, and then
// sends the deferred downgrades. Later changes are not awaited, so a continuous writer cannot delay the handover.
//
// An unlock commits those changes itself, and reports their loss. This covers the releases that no caller waits for.
// It must not cover the changes that other processes made during the unlock, or each handover on a busy mount would take two commits.
func (manager *Manager) startHandoverLocked(table *table) {
	count := len(table.log.deferredDowngrades)
	if count == 0 || table.log.isCommitting {
		return
	}
	table.log.isCommitting = true
	session, cutoff := manager.mu.session, table.commitCutoff
	go func() {
		manager.config.CommitChanges(cutoff)
		manager.mu.Lock()
		defer manager.mu.Unlock()
		// A new session has reset table.log.
		if session == manager.mu.session && manager.mu.tables[table.target] == table {
			table.log.isCommitting = false
			table.log.admitDowngrades(count)
			if len(table.log.getView().GetContenders()) > 0 && !table.hasOwners() {
				// The next holder needs the file's write lease. Without one here, the entry of the downgrade also confirms its transfer.
				manager.config.Leases.Return(table.target.Inode)
			}
			manager.reconcileLocked(table)
		}
	}()
}
