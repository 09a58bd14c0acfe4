package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const bootstrapPollInterval = 50 * time.Millisecond

// Bootstrapper is the part of rafthost.Host that lets an operator start a node on a disk that no peer confirms.
type Bootstrapper interface {
	AllowBootstrap()
	IsInitialized(context.Context) (bool, error)
	GetStatus() *raftgroup.Status
	TrustDisk(ctx context.Context, awaitedNodes []volume.NodeID) error
}

// Bootstrap implements membershippb.MembershipAdminServer.
func (service *Service) Bootstrap(ctx context.Context, request *membershippb.BootstrapRequest) (*membershippb.BootstrapState, error) {
	if request.MayCreateVolume {
		service.config.Bootstrapper.AllowBootstrap()
	}
	isInitialized, err := service.config.Bootstrapper.IsInitialized(ctx)
	return &membershippb.BootstrapState{IsInitialized: isInitialized}, err
}

// ErrAlreadyBootstrapped is returned by Bootstrap in place of creating a second volume.
var ErrAlreadyBootstrapped = errors.New("this cluster was bootstrapped before, but all of its initial nodes have empty disks; " +
	"start the nodes that hold the volume, or create a new cluster with `kivo init`")

// Bootstrap creates the volume of a new cluster, and succeeds without a change if an initial node already has it.
//
// Nodes never create a volume unasked: wiped initial members would start a second,
// empty one that clients could not tell from the first. The marker in directory
// is the state that survives their disks, and is written before any node is asked.
func Bootstrap(ctx context.Context, endpoint transport.Endpoint, directory *provision.Directory) error {
	initialMap, err := endpoint.Cluster.NewInitialMap()
	if err != nil {
		return err
	}
	pool := transport.NewPool(endpoint, func() *clusterpb.ClusterMap { return initialMap })
	defer pool.Close()
	for request := (&membershippb.BootstrapRequest{}); ; {
		isInitialized, callError := callInitialMembers(ctx, endpoint, pool, request)
		if isInitialized {
			return directory.MarkBootstrapped()
		}
		if callError == nil && !request.MayCreateVolume {
			if err := claimBootstrap(directory); err != nil {
				return err
			}
			request.MayCreateVolume = true
			continue
		}
		if err := wait.Sleep(ctx, bootstrapPollInterval); err != nil {
			if request.MayCreateVolume {
				return errors.Join(errors.New("the initial nodes cannot all reach each other; they create the volume once they can"), callError)
			}
			return fmt.Errorf("every initial node must be running: %w", callError)
		}
	}
}

func claimBootstrap(directory *provision.Directory) error {
	isBootstrapped, err := directory.IsBootstrapped()
	if err != nil {
		return err
	}
	if isBootstrapped {
		return ErrAlreadyBootstrapped
	}
	return directory.MarkBootstrapped()
}

// callInitialMembers sends request to every initial node. It reports whether any is initialized, and the failed calls.
func callInitialMembers(ctx context.Context, endpoint transport.Endpoint, pool *transport.Pool, request *membershippb.BootstrapRequest) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	initialMembers := endpoint.Cluster.Nodes
	results, failures := make([]bool, len(initialMembers)), make([]error, len(initialMembers))
	var calls sync.WaitGroup
	for index, initialMember := range initialMembers {
		calls.Go(func() {
			state, err := membershippb.NewMembershipAdminClient(pool.Get(initialMember.ID, transport.ClassMetadata)).Bootstrap(ctx, request)
			if results[index] = state.GetIsInitialized(); err != nil {
				failures[index] = fmt.Errorf("node %q at %s: %s", initialMember.Name, initialMember.Address, status.Convert(err).Message())
			}
		})
	}
	calls.Wait()
	return slices.Contains(results, true), errors.Join(failures...)
}
