package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
)

var allRegions = []string{"east", "west", "europe"}

// retainEverywhere has each client's region own one directory, and the other two retain it.
func retainEverywhere(t *testing.T, cluster *testcluster.Cluster) map[string]*testClient {
	clients := map[string]*testClient{}
	for _, region := range allRegions {
		clients[region] = connectClient(t, cluster, region)
		require.NoError(t, clients[region].MkdirAll(t.Context(), region, 0o755))
	}
	nameCount := 0
	waitUntil(t, "every directory is retained twice", func() bool {
		isRetained := true
		for _, directory := range allRegions {
			clients[directory].save(fmt.Sprint(directory, "/file-", nameCount), nil)
			for _, reader := range clients {
				for range 4 {
					nameCount++
					reader.requireAbsent(fmt.Sprint(directory, "/", nameCount))
				}
			}
			isRetained = isRetained && len(getOwner(t, cluster, clients[directory].stat(directory).Inode).Location.Retentions) == 2
		}
		return isRetained
	})
	return clients
}

func getOwner(t *testing.T, cluster *testcluster.Cluster, inode client.Inode) *metapb.Owner {
	pool := transport.NewPool(cluster.Admin().Endpoint, func() *clusterpb.ClusterMap { return nil })
	defer pool.Close()
	ownership := metapb.NewOwnershipClient(pool.Get(cluster.Node("east").ID, transport.ClassMetadata))
	owner, err := ownership.GetOwner(t.Context(), &metapb.GetOwnerRequest{Inode: uint64(inode)})
	require.NoError(t, err)
	return owner
}

func TestRetainedDirectoriesAreReadWithNoTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := retainEverywhere(t, cluster)
		clients["west"].save("west/new", []byte("new"))
		for _, reader := range clients {
			require.Zero(t, countTrips(westRoundTrip, func() { reader.requireContent("west/new", []byte("new")) }))
		}
		owner := getOwner(t, cluster, clients["west"].stat("west/new").Inode)
		require.Equal(t, [][]byte{[]byte("/west"), []byte("/west")}, owner.RetentionPaths)
	})
}

// The limit is in virtual time, so it counts the protocol's timeouts and round trips only.
func TestRetainedDirectoriesAreWritableSoonAfterTheLossOfARegion(t *testing.T) {
	faults := map[string]func(*testcluster.Cluster, string){"partition": (*testcluster.Cluster).Partition, "kill": (*testcluster.Cluster).Kill}
	for name, injectFault := range faults {
		for _, lost := range allRegions {
			t.Run(name+"/"+lost, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
					clients := retainEverywhere(t, cluster)
					start := time.Now()
					injectFault(cluster, lost)
					var writers sync.WaitGroup
					for region, writer := range clients {
						for _, directory := range allRegions {
							if region != lost {
								writers.Go(func() {
									assert.NoError(t, writer.WriteFile(t.Context(), directory+"/from-"+region, []byte(region), 0o644))
									assert.Less(t, time.Since(start), 5*time.Second, "save from %s in the directory of %s", region, directory)
								})
							}
						}
					}
					writers.Wait()
					if name == "partition" {
						cluster.Heal(lost)
					} else {
						cluster.Start(lost)
					}
				})
			})
		}
	}
}
