package shardserver_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Until a mount has acknowledged the recall of a renamed name, its kernel may still find that name.
func TestRequestWaitsForItsOwnMountsRecallOfTheOtherNameOfRename(t *testing.T) {
	const acknowledgementDelay, recallDelay = time.Second, 200 * time.Millisecond
	for name, test := range map[string]struct {
		request     func(*testClient) error
		expectedErr error
		isDelayed   bool
	}{
		"lookup of the new name": {func(c *testClient) error { _, err := c.Stat(c.t.Context(), "directory/new"); return err }, nil, true},
		"mkdir of the new name":  {func(c *testClient) error { return c.Mkdir(c.t.Context(), "directory/new", 0o755) }, syscall.EEXIST, true},
		"lookup of the old name": {func(c *testClient) error { _, err := c.Stat(c.t.Context(), "directory/old"); return err }, syscall.ENOENT, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fixture) {
				renamer, observer := cluster.connectClient("east"), cluster.connectClient("east")
				renamer.makeDirectory("directory")
				renamer.saveFile("directory/old", "1")
				observer.cacheFile("directory/old", "1")
				observer.acknowledgementDelay.Store(int64(acknowledgementDelay))

				renamed := make(chan error, 1)
				go func() { renamed <- renamer.Rename(t.Context(), "directory/old", "directory/new") }()
				time.Sleep(recallDelay)
				duration := measureDuration(func() { require.ErrorIs(t, test.request(observer), test.expectedErr) })
				require.NoError(t, <-renamed)
				require.Equal(t, test.isDelayed, duration >= acknowledgementDelay-recallDelay, duration)
			})
		})
	}
}
