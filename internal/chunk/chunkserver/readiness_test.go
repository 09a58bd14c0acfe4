package chunkserver

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only east and west have the chunk, and europe has seen nothing that east's old disk lacks.
func TestOldStoreWithAStaleWitnessNeverAnswersAbsent(t *testing.T) {
	t.Parallel()
	for name, verdicts := range map[string][]DiskVerdict{
		"unconfirmed":                     {DiskUnconfirmed},
		"rolled back, and then restarted": {DiskRolledBack, DiskConfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(_ *testing.T, cluster *testCluster) {
				cluster.waitUntilHealthy()
				time.Sleep(linkDetectionTime)
				node, client := cluster.nodes[east], cluster.newClient(east)
				cluster.nodes[europe].kill()
				node.kill()
				oldDisk := node.disk.CrashClone(vfs.CrashCloneCfg{})
				node.start()
				time.Sleep(linkDetectionTime)
				reference := client.uploadChunks(1, 10_000)[0]
				cluster.nodes[west].kill()

				node.kill()
				node.disk = oldDisk
				cluster.nodes[europe].start()
				for _, verdict := range verdicts {
					node.kill()
					node.diskVerdict.Store(uint32(verdict))
					node.start()
					time.Sleep(linkDetectionTime)
					node.requireNoDecision(reference)
				}
				cluster.nodes[west].start()
				cluster.waitUntilHealthy()
				cluster.requireThreeCopies(reference)
			})
		})
	}
}
