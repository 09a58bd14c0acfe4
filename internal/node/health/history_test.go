package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/volume"
)

func TestCollectorAdoptsOnlyTheMapOfTheCurrentHistory(t *testing.T) {
	nodes := []*clusterpb.Node{{Id: 1}, {Id: 2}}
	withoutAdded, withAdded := &clusterpb.ClusterMap{Version: 2, Nodes: nodes[:1]}, &clusterpb.ClusterMap{Version: 3, Nodes: nodes}
	newest := &clusterpb.ClusterMap{Version: 9, Nodes: nodes}
	for name, test := range map[string]struct {
		report   *statuspb.Report
		expected *clusterpb.ClusterMap
	}{
		"node 2 is rejected":   {&statuspb.Report{ClusterMap: withAdded, HasControlQuorum: true, RejectedNodes: []uint32{2}}, withAdded},
		"node 1 lags":          {&statuspb.Report{ClusterMap: withAdded, HasControlQuorum: true}, newest},
		"node 1 has no quorum": {&statuspb.Report{ClusterMap: withoutAdded}, newest},
		"node 1 is down":       {nil, newest},
	} {
		t.Run(name, func(t *testing.T) {
			initialMap := &clusterpb.ClusterMap{Version: 1}
			for _, previous := range []*clusterpb.ClusterMap{initialMap, newest} {
				for _, hasQuorum := range []bool{false, true} {
					collector := &Collector{ClusterMap: clustermap.NewHolder(previous), initialMap: initialMap}
					collector.adoptMap(map[volume.NodeID]*result{
						1: {report: test.report}, 2: {report: &statuspb.Report{ClusterMap: newest, HasControlQuorum: hasQuorum}},
					})
					require.Same(t, test.expected, collector.ClusterMap.Get())
				}
			}
		})
	}
}
