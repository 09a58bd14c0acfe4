package membership

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/membershippb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const (
	planInterval  = time.Second
	reportTimeout = 2 * time.Second
	updateTimeout = 10 * time.Second
)

// ControlLog stores the cluster map.
type ControlLog interface {
	IsLeader() bool
	// UpdateClusterMap commits next if the current version is next.Version-1. It also succeeds if next is the current map.
	UpdateClusterMap(ctx context.Context, next *clusterpb.ClusterMap) error
}

// Config describes a Service. All fields are required.
type Config struct {
	Node       volume.NodeID
	ClusterMap *clustermap.Holder
	ControlLog ControlLog
	Connect    func(volume.NodeID) grpc.ClientConnInterface
	// GetNextHop returns the node itself, the node that relays to it, or 0 if it is unreachable.
	GetNextHop func(volume.NodeID) volume.NodeID
	// GetReport describes this node.
	GetReport func() *membershippb.NodeReport
	// FindIncompleteGroups is fsck.FindIncompleteGroups for the whole volume.
	FindIncompleteGroups func(ctx context.Context, groups map[uint32]volume.RegionSet) (isIncomplete map[uint32]bool, _ error)
	// CompareReplicas is rafthost.Host.CompareReplicas.
	CompareReplicas  func(context.Context, raftgroup.GroupID) (raftgroup.Comparison, error)
	Bootstrapper     Bootstrapper
	PendingBootstrap PendingBootstrap
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Service is the membership subsystem of one node.
type Service struct {
	membershippb.UnimplementedMembershipPeerServer
	membershippb.UnimplementedMembershipAdminServer
	config Config
}

// NewService returns a service, which implements both membership gRPC services.
func NewService(config Config) *Service {
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kivo_cluster_map_version", Help: "Version of this node's cluster map."},
		func() float64 { return float64(config.ClusterMap.Get().Version) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kivo_cluster_out_nodes", Help: "Nodes that the cluster map marks as out."}, func() (count float64) {
		for _, node := range config.ClusterMap.Get().Nodes {
			if node.State == out {
				count++
			}
		}
		return count
	})
	return &Service{config: config}
}

// GetNodeReport implements membershippb.MembershipPeerServer.
func (service *Service) GetNodeReport(ctx context.Context, request *membershippb.NodeReportRequest) (*membershippb.NodeReport, error) {
	if node := volume.NodeID(request.GetNode()); node != 0 && node != service.config.Node {
		return membershippb.NewMembershipPeerClient(service.config.Connect(node)).GetNodeReport(ctx, &membershippb.NodeReportRequest{})
	}
	return service.config.GetReport(), nil
}

// fetchReport returns nil if member is down. A reachable node that does not answer in time is up, with an incomplete report,
// unless it is draining: its drain would never end, so it proceeds as for a node that is down.
func (service *Service) fetchReport(ctx context.Context, member *clusterpb.Node) *membershippb.NodeReport {
	node := volume.NodeID(member.Id)
	if node == service.config.Node {
		return service.config.GetReport()
	}
	nextHop := service.config.GetNextHop(node)
	if nextHop == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := membershippb.NewMembershipPeerClient(service.config.Connect(nextHop)).GetNodeReport(ctx, &membershippb.NodeReportRequest{Node: uint32(node)})
	if err != nil && member.State != draining {
		return &membershippb.NodeReport{}
	}
	return report
}

// fetchReports returns the report of each node that is up and has a working disk.
func (service *Service) fetchReports(ctx context.Context, clusterMap *clusterpb.ClusterMap) map[uint32]*membershippb.NodeReport {
	var (
		requests sync.WaitGroup
		mu       sync.Mutex
		reports  = make(map[uint32]*membershippb.NodeReport)
	)
	for _, node := range clusterMap.Nodes {
		if clustermap.IsRemoved(node) {
			continue
		}
		requests.Go(func() {
			if report := service.fetchReport(ctx, node); report != nil && !report.HasDiskFailed {
				mu.Lock()
				defer mu.Unlock()
				reports[node.Id] = report
			}
		})
	}
	requests.Wait()
	return reports
}

// Run is the controller. It acts while this node leads the control log, until
// ctx ends. Two controllers do no harm, because each map is a compare-and-swap.
// Every node that can become the leader observes, so that a change of leader discards no downtime.
func (service *Service) Run(ctx context.Context) {
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()
	var observations map[uint32]observation
	verifier := &lastCopyVerifier{findIncompleteGroups: service.config.FindIncompleteGroups, logger: service.config.Logger}
	defer verifier.checks.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current := service.config.ClusterMap.Get()
		// With one node per region there is nothing to decide.
		mayLead := service.config.ControlLog.IsLeader() || clustermap.IsMember(current.Control, service.config.Node)
		if !mayLead || len(current.Nodes) == volume.RegionCount {
			observations = nil
		} else {
			observations = updateObservations(observations, current, service.fetchReports(ctx, current))
		}
		if observations == nil || !service.config.ControlLog.IsLeader() {
			verifier.verifyGroups(ctx, nil)
			continue
		}
		verifiedGroups := verifier.verifyGroups(ctx, listLastCopies(current, observations))
		if next := planNextMap(current, observations, verifiedGroups); next != nil {
			service.commitPlan(ctx, current, next)
		}
	}
}

// updateObservations counts rounds and not elapsed time, so that a paused
// controller does not find every node overdue. A node's downtime counts only
// while another node of its region is up, so that the nodes of a returning
// region get the whole timeout. It is forgotten only once the node has been up
// for returnDelay, so that a node that keeps crashing is replaced too.
func updateObservations(
	previous map[uint32]observation, clusterMap *clusterpb.ClusterMap, reports map[uint32]*membershippb.NodeReport,
) map[uint32]observation {
	var upRegions volume.RegionSet
	for _, node := range clusterMap.Nodes {
		if reports[node.Id] != nil {
			upRegions = upRegions.With(volume.Region(node.Region))
		}
	}
	observations := make(map[uint32]observation)
	for _, node := range clusterMap.Nodes {
		current := observation{report: reports[node.Id]}
		switch last, isKnown := previous[node.Id]; {
		case !isKnown || !upRegions.Has(volume.Region(node.Region)):
		case current.report == nil && last.report == nil:
			current.duration = last.duration + planInterval
		case current.report == nil:
			current.duration = last.earlierDowntime
		case last.report == nil:
			current.earlierDowntime = last.duration
		default:
			if current.duration = last.duration + planInterval; current.duration < returnDelay {
				current.earlierDowntime = last.earlierDowntime
			}
		}
		observations[node.Id] = current
	}
	return observations
}

func (service *Service) commitPlan(ctx context.Context, current, next *clusterpb.ClusterMap) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	logger := service.config.Logger
	if err := service.config.ControlLog.UpdateClusterMap(ctx, next); err != nil {
		logger.Info("cluster map was not updated", "version", next.Version, "error", err)
		return
	}
	for index, node := range next.Nodes {
		if node.State != current.Nodes[index].State {
			logger.Warn("node changed state", "name", node.Name, "state", FormatState(node.State))
		}
	}
	logger.Info("cluster map updated", "version", next.Version)
}
