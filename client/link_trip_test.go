package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// Maildir deliveries and git's objects get their names this way.
func TestFilePublishedByLinkAndUnlinkStaysWithItsDirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), connectClient(t, cluster, "europe")
		for _, directory := range []string{"mail/tmp", "mail/new"} {
			require.NoError(t, writer.MkdirAll(ctx, directory, 0o755))
		}
		for directory, name := range map[string]string{"mail/tmp": "mail/tmp/published", "mail/new": "mail/new/published"} {
			writer.save("mail/tmp/message", []byte("content"))
			require.NoError(t, writer.Link(ctx, "mail/tmp/message", name))
			require.NoError(t, writer.Remove(ctx, "mail/tmp/message"))
			reader := connectClient(t, cluster, "europe")
			parent := reader.stat(directory).Inode
			time.Sleep(time.Second)
			require.Zero(t, countTrips(europeRoundTrip, func() { require.Equal(t, parent, reader.stat(name).Parent) }), name)
		}
	})
}
