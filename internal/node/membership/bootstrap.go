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

// PendingBootstrap is a flag on a node's disk. It is set before the node may create the volume, and cleared once the disk holds one.
type PendingBootstrap interface {
	Set() error
	IsSet() bool
}

// Bootstrap implements membershippb.MembershipAdminServer.
func (service *Service) Bootstrap(ctx context.Context, request *membershippb.BootstrapRequest) (*membershippb.BootstrapState, error) {
	isInitialized, err := service.config.Bootstrapper.IsInitialized(ctx)
	if err == nil && !isInitialized && request.MayCreateVolume {
		if err = service.config.PendingBootstrap.Set(); err == nil {
			service.config.Bootstrapper.AllowBootstrap()
		}
	}
	return &membershippb.BootstrapState{IsInitialized: isInitialized, IsPending: !isInitialized && service.config.PendingBootstrap.IsSet()}, err
}

// ErrAlreadyBootstrapped is returned by Bootstrap in place of creating a second volume.
var ErrAlreadyBootstrapped = errors.New("this cluster was bootstrapped before, but all of its initial nodes have empty disks; " +
	"start the nodes that hold the volume, or create a new cluster with `kivo init`")

// Bootstrap creates the volume of a new cluster, and succeeds without a change if an initial node already has it.
//
// Nodes never create a volume unasked: wiped initial members would start a second,
// empty one that clients could not tell from the first. The marker in directory
// is the state that survives their disks, and is written before any node is asked.
// A marked cluster is bootstrapped again only if every initial disk shows that the first attempt created nothing.
func Bootstrap(ctx context.Context, endpoint transport.Endpoint, directory *provision.Directory) error {
	initialMap, err := endpoint.Cluster.NewInitialMap()
	if err != nil {
		return err
	}
	pool := transport.NewPool(endpoint, func() *clusterpb.ClusterMap { return initialMap })
	defer pool.Close()
	for request := (&membershippb.BootstrapRequest{}); ; {
		isInitialized, areAllPending, callError := callInitialMembers(ctx, endpoint, pool, request)
		if isInitialized {
			return directory.MarkBootstrapped()
		}
		if callError == nil && !request.MayCreateVolume {
			if err := claimBootstrap(directory, areAllPending); err != nil {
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

func claimBootstrap(directory *provision.Directory, areAllPending bool) error {
	isBootstrapped, err := directory.IsBootstrapped()
	if err != nil {
		return err
	}
	if isBootstrapped && !areAllPending {
		return ErrAlreadyBootstrapped
	}
	return directory.MarkBootstrapped()
}

// callInitialMembers sends request to every initial node. It reports whether any is initialized, whether all are pending, and the failed calls.
func callInitialMembers(ctx context.Context, endpoint transport.Endpoint, pool *transport.Pool, request *membershippb.BootstrapRequest,
) (isInitialized, areAllPending bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	initialMembers := endpoint.Cluster.Nodes
	states, failures := make([]*membershippb.BootstrapState, len(initialMembers)), make([]error, len(initialMembers))
	var calls sync.WaitGroup
	for index, initialMember := range initialMembers {
		calls.Go(func() {
			state, err := membershippb.NewMembershipAdminClient(pool.Get(initialMember.ID, transport.ClassMetadata)).Bootstrap(ctx, request)
			if states[index] = state; err != nil {
				failures[index] = fmt.Errorf("node %q at %s: %s", initialMember.Name, initialMember.Address, status.Convert(err).Message())
			}
		})
	}
	calls.Wait()
	areAllPending = !slices.ContainsFunc(states, func(state *membershippb.BootstrapState) bool { return !state.GetIsPending() })
	return slices.ContainsFunc(states, (*membershippb.BootstrapState).GetIsInitialized), areAllPending, errors.Join(failures...)
}
