package writebuffer

// GetAppendedSize returns the number of bytes of all appends.
func (batch *Batch) GetAppendedSize() uint64 { return getEnd(batch.appends) }

// AddAppends is Add for a batch that only appends, to a file whose size is offset.
func (summary *Summary) AddAppends(batch *Batch, offset uint64) {
	summary.Add(batch)
	summary.isTruncated, summary.minimumSize = true, offset+batch.GetAppendedSize()
	summary.writtenSize += batch.GetAppendedSize()
}

// OverlayAppends is Overlay for the appends of batch, which begin at offset. It reports whether the read includes any.
func (read *Read) OverlayAppends(batch *Batch, offset uint64) bool {
	var placed Batch
	for _, appended := range batch.appends {
		if appended.offset += offset; appended.offset < read.Offset+uint64(len(read.Buffer)) && appended.getEnd() > read.Offset {
			placed.writes = append(placed.writes, appended)
		}
	}
	read.Overlay(&placed)
	return len(placed.writes) > 0
}
