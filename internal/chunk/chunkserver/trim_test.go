package chunkserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSequenceHistoryKeepsOneSampleOlderThanTheTombstoneAge(t *testing.T) {
	var history sequenceHistory
	start := time.Unix(1000, 0)
	history.addSample(start, 10)
	history.addSample(start.Add(time.Hour), 20)
	require.Zero(t, history.getSequenceAt(start.Add(-1)))
	require.EqualValues(t, 10, history.getSequenceAt(start.Add(time.Hour-1)))
	require.EqualValues(t, 20, history.getSequenceAt(start.Add(time.Hour)))

	history.addSample(start.Add(2*time.Hour+maxTombstoneAge), 30)
	require.Len(t, history.samples, 2)
	require.EqualValues(t, 20, history.getSequenceAt(start.Add(2*time.Hour)))
}
