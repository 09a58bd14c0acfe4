package namespace

import "github.com/kivane/kivo/internal/pb/metapb"

// Layers make it cheap to erase a range that holds many extents. Each byte
// offset of a file belongs to one layer, 0 unless InodeRecord.layers says
// otherwise, and only the extents stored under that layer are visible there.
// Moving a range to a higher layer hides its extents at once; a queue deletes
// them later. An offset's layer only rises (a rollback aside, which precedes
// the queueing), so a hidden range is never used again. No extent crosses a
// boundary between layers.

// splitByLayer partitions [start, end) into ranges of one layer each.
func splitByLayer(layers []*metapb.LayerRange, start, end uint64) []*metapb.LayerRange {
	var ranges []*metapb.LayerRange
	advance := func(layer, limit uint64) {
		if limit = min(limit, end); start < limit {
			ranges = append(ranges, &metapb.LayerRange{Layer: layer, Start: start, End: limit})
			start = limit
		}
	}
	for _, layerRange := range layers {
		advance(0, layerRange.Start)
		advance(layerRange.Layer, layerRange.End)
	}
	advance(0, end)
	return ranges
}

// raiseLayer returns a copy of layers in which [start, end) belongs to a layer that it never had.
func raiseLayer(layers []*metapb.LayerRange, start, end uint64) []*metapb.LayerRange {
	raised := &metapb.LayerRange{Start: start, End: end}
	for _, layerRange := range splitByLayer(layers, start, end) {
		raised.Layer = max(raised.Layer, layerRange.Layer+1)
	}
	ranges := append(splitByLayer(layers, 0, start), raised)
	ranges = append(ranges, splitByLayer(layers, end, ^uint64(0))...)

	var merged []*metapb.LayerRange
	for _, layerRange := range ranges {
		last := len(merged) - 1
		switch {
		case layerRange.Layer == 0:
		case last >= 0 && merged[last].Layer == layerRange.Layer && merged[last].End == layerRange.Start:
			merged[last].End = layerRange.End
		default:
			merged = append(merged, layerRange)
		}
	}
	return merged
}
