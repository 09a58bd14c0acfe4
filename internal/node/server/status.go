package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/process/version"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const certificateWarningPeriod = 30 * 24 * time.Hour

type statusArea struct {
	startTime       time.Time
	statusSources   []statusSource
	readinessChecks []func() error
}

type statusSource struct {
	name       string
	getSection func(context.Context) *statuspb.Section
}

// AddStatus adds a section to the node's report. getSection must be safe for
// concurrent use and return within 2 s. Only start methods may call AddStatus.
func (node *Node) AddStatus(name string, getSection func(ctx context.Context) *statuspb.Section) {
	node.statusSources = append(node.statusSources, statusSource{name, getSection})
}

// AddReadinessCheck adds a condition to CheckReady. Only start methods may call it.
func (node *Node) AddReadinessCheck(check func() error) {
	node.readinessChecks = append(node.readinessChecks, check)
}

// CheckReady returns nil if the node can serve clients. It does not require
// all three regions, so the loss of one leaves the other nodes ready.
func (node *Node) CheckReady(context.Context) error {
	failures := []error{context.Cause(node.ctx)}
	for _, check := range node.readinessChecks {
		failures = append(failures, check())
	}
	return errors.Join(failures...)
}

func (node *Node) startStatus() error {
	node.startTime = time.Now()
	node.AddStatus("network", node.getNetworkSection)
	node.AddReadinessCheck(node.checkOtherRegionReachable)
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kivo_certificate_expiry_timestamp_seconds", Help: "Unix time at which the node's certificate expires.",
	}, func() float64 { return float64(node.Endpoint.Credentials.Expiry().Unix()) })
	statuspb.RegisterStatusServer(node.Services.Allow(pki.RoleAdmin), statusService{node: node})
	return nil
}

func (node *Node) checkOtherRegionReachable() error {
	for _, member := range node.ClusterMap.Get().GetNodes() {
		if volume.Region(member.GetRegion()) != node.Region && node.Mesh.IsReachable(volume.NodeID(member.GetId())) {
			return nil
		}
	}
	return errors.New("no node of another region is reachable")
}

func (node *Node) getNetworkSection(context.Context) *statuspb.Section {
	section := &statuspb.Section{}
	linkCount := 0
	for _, member := range node.ClusterMap.Get().GetNodes() {
		peer := volume.NodeID(member.GetId())
		if peer == node.ID || clustermap.IsRemoved(member) || member.GetState() == clusterpb.NodeState_NODE_STATE_OUT {
			continue
		}
		linkCount++
		if err := node.Mesh.GetLinkError(peer); err != nil {
			section.Warnings = append(section.Warnings, fmt.Sprintf("link to %s is down: %s", member.GetName(), status.Convert(err).Message()))
		}
	}
	section.Summary = fmt.Sprintf("%d of %d links up", linkCount-len(section.Warnings), linkCount)
	if expiry := node.Endpoint.Credentials.Expiry(); time.Until(expiry) < certificateWarningPeriod {
		section.Warnings = append(section.Warnings, "certificate expires on "+expiry.Format(time.DateOnly))
	}
	return section
}

type statusService struct {
	statuspb.UnimplementedStatusServer
	node *Node
}

func (service statusService) GetReport(ctx context.Context, _ *statuspb.ReportRequest) (*statuspb.Report, error) {
	node := service.node
	report := &statuspb.Report{
		Version:           version.Get(),
		UptimeNanoseconds: int64(time.Since(node.startTime)),
		ClusterMap:        node.ClusterMap.Get(),
		Hub:               uint32(node.Mesh.Hub()),
		Sections:          make([]*statuspb.Section, len(node.statusSources)),
		SupportedVersion:  uint32(node.SupportedVersion),
		ActiveVersion:     uint32(node.GetClusterVersion()),
	}
	raftStatus := node.raftHost.GetStatus()
	report.HasControlQuorum = raftStatus.GetGroup(raftgroup.ControlGroup).IsCaughtUp
	for _, peer := range raftStatus.RejectedNodes {
		report.RejectedNodes = append(report.RejectedNodes, uint32(peer))
	}
	for region := range volume.Region(volume.RegionCount) {
		report.RegionRoundTrips = append(report.RegionRoundTrips, int64(node.Mesh.RegionRoundTrip(region)))
	}
	if node.isMetadataHung() {
		// Other sections would wait for locks whose holders wait for the disk.
		report.Sections = []*statuspb.Section{{
			Name: "disk", Summary: "hung", Problems: []string{"an access to the metadata stores does not return"},
			CriticalRegions: uint32(volume.AllRegions.Without(node.Region)),
		}}
		return report, nil
	}
	var sources sync.WaitGroup
	for index, source := range node.statusSources {
		sources.Go(func() {
			report.Sections[index] = source.getSection(ctx)
			report.Sections[index].Name = source.name
		})
	}
	sources.Wait()
	return report, nil
}
