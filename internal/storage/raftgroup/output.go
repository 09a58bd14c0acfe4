package raftgroup

import (
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// Output is the work that a Node asks for. The fields about replicas and transfers must be handled in their order here.
type Output struct {
	Packets []Packet
	// Writes go through the LogWriter, in order.
	Writes []LogWrite

	// Each of StartedReplicas needs a state machine and an Applier, which runs its Tasks in order.
	StartedReplicas []*Handle
	Tasks           []ApplyTask
	// Each of StoppedReplicas needs Node.FinishStop once its state machine is closed.
	StoppedReplicas []*Handle

	// Each of StartedTransfers needs Node.FinishTransfer, unless it is cancelled.
	StartedTransfers, CancelledTransfers []*SnapshotTransfer

	// ClusterMaps came from peers. One that is newer than the node's needs Node.SetClusterMap.
	ClusterMaps []*clusterpb.ClusterMap
	// NeedsRestart means that the stored cluster map has replaced a newer one, and no replica runs before the next boot.
	NeedsRestart bool
	// Status is set after a maintenance round.
	Status *Status
	Counts Counts
}

// Packet is an encoded envelope. Packets may be lost, but those of one receiver and
// urgency must not be reordered. Urgent ones are small and may overtake the others.
type Packet struct {
	To       volume.NodeID
	Payload  []byte
	IsUrgent bool
}

// Counts are increments of the node's metrics.
type Counts struct {
	DroppedProposals, ElectionWins, RetiredReplicas, ChecksumMismatches int
}

func (output *Output) reset() {
	*output = Output{Packets: clearSlice(output.Packets), Writes: clearSlice(output.Writes), Tasks: clearSlice(output.Tasks)}
}

// clearSlice empties items for reuse, and drops its references.
func clearSlice[Item any](items []Item) []Item {
	clear(items)
	return items[:0]
}
