package content

// Access describes an open file.
type Access struct {
	IsReadable, IsWritable bool
	// UsesKernelSize is set if the kernel's size can limit a read, or become the offset of a write, without a request.
	UsesKernelSize bool
	// IsDirect is set for a file that was opened for direct I/O, until it fills a page.
	IsDirect bool
}

// FileCounts counts the open files of an inode.
type FileCounts struct {
	Total, Readers, Writers, SizeUsers int
	// cachedReaders counts the readers that are not direct.
	cachedReaders int
}

func (counts *FileCounts) add(access Access, change int) {
	counts.Total += change
	if access.IsReadable {
		counts.Readers += change
	}
	if access.IsReadable && !access.IsDirect {
		counts.cachedReaders += change
	}
	if access.IsWritable {
		counts.Writers += change
	}
	if access.UsesKernelSize {
		counts.SizeUsers += change
	}
}

// GetFileCounts returns the current counts.
func (inode *Inode) GetFileCounts() FileCounts {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.files
}

// Opening describes an open for [Inode.PrepareOpen].
type Opening struct {
	IsReadable, IsTruncating bool
	// IsMappable is set if the file allows a shared writable mapping.
	IsMappable bool
}

// OpenDecision says what the kernel does with its pages before an open returns.
type OpenDecision struct {
	KeepsPages bool
	// NeedsConfirmation is set if [Inode.ConfirmOpen] must follow the first request on the file.
	NeedsConfirmation bool
}

// PrepareOpen follows ConfirmVersion, and precedes AddFile.
func (inode *Inode) PrepareOpen(opening Opening) (decision OpenDecision, actions Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages := &inode.pages
	// A drop would detach the pages that a direct read has pinned as its buffer. The lease's eviction drops them.
	keepsMappedPages := !opening.IsTruncating && pages.isTracked && pages.drop == nil && inode.lease.coversAllPagesLocked() && !inode.lease.isEvicting
	isReused := !opening.IsReadable || pages.isReusable() || keepsMappedPages
	switch {
	case isReused:
	case inode.files.Readers == 0:
		// The kernel drops the pages before open returns. Until that is confirmed, other opens must do so too.
		pages.isTracked, pages.hasPages, pages.isWritten = false, false, false
		inode.size.padding = padding{}
	case pages.hasPages && pages.isWritten:
		actions.Drop = inode.beginDropLocked()
	}
	// Pages that were filled without the write lease must not become dirty.
	return OpenDecision{KeepsPages: isReused && (!opening.IsMappable || keepsMappedPages), NeedsConfirmation: !isReused}, actions
}

// ConfirmOpen notes that an open which drops the pages has returned.
func (inode *Inode) ConfirmOpen() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.pages.isTracked = true
}

// PrepareAdoption precedes AddFile for a file that a previous daemon opened. Its pages, its size and its last reply are unknown.
func (inode *Inode) PrepareAdoption() (actions Actions) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.files.Total == 0 {
		inode.size.noteSize(unknownSize)
		inode.endErasureLocked()
		inode.erasure = &Erasure{finished: make(chan struct{}), isAnswered: true}
		actions.Drop = inode.beginDropLocked()
	}
	return actions
}

// AddFile counts an open file.
func (inode *Inode) AddFile(access Access) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.files.Total == 0 {
		inode.rollback.lowestSize = inode.size.knownSize
	}
	inode.files.add(access, 1)
	inode.size.hasKnownSize = true
}

// RemoveFile returns the counts of the remaining files.
func (inode *Inode) RemoveFile(access Access) FileCounts {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.files.add(access, -1)
	return inode.files
}

// AddCachedReader notes that a direct reader fills pages, as sendfile and mappings do. Its [Access] is no longer direct.
func (inode *Inode) AddCachedReader() {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.files.cachedReaders++
}
