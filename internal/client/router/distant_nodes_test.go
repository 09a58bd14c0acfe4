package router

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestShardDoesNotAlternateBetweenDistantNodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.read()
		f.setDelay(3*time.Second, 1)
		f.setDelay(3300*time.Millisecond, 2)
		f.setFault(faultDead, 0)
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 1, testutil.ToFloat64(f.router.metrics.moves))
	})
}
