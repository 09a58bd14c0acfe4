package chunk

import (
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// TransferTimeout bounds one attempt to send or read a chunk.
	TransferTimeout = 30 * time.Second
	// UploadTimeout bounds all attempts of an upload. A refusal must be retained for longer.
	UploadTimeout = 10 * time.Minute
)

// Connections is implemented by transport.Pool.
type Connections interface {
	Get(node volume.NodeID, class transport.Class) grpc.ClientConnInterface
}
