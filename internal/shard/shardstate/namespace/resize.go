package namespace

import "github.com/kivane/kivo/internal/pb/metapb"

// markResize sets Attributes.is_resized. It precedes write's change of file and of its fence.
//
// A file that is written once can grow in many Writes. They are buffered under one write lease, or are not buffered.
func (m *mutation) markResize(file *inodeRecord, write *metapb.Write) {
	if !m.Version.MarksResizedFiles() {
		return
	}
	size := file.Attributes.Size
	end := write.GetTruncateSize()
	for _, extent := range write.Extents {
		end = max(end, extent.GetEnd())
	}
	isShortened := write.TruncateSize != nil && *write.TruncateSize < size
	isLaterWriter := write.Fence.GetIsBuffered() && file.LastChange != nil && file.LastChange.Token != write.Fence.Token
	if len(write.Appends) > 0 || isShortened || isLaterWriter && size > 0 && end > size {
		file.Attributes.IsResized = true
	}
}
