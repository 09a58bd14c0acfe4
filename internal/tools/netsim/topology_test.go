package netsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartitionsBlockExactlyTheirPaths(t *testing.T) {
	hosts := []Host{{"e0", "east"}, {"e1", "east"}, {"w0", "west"}, {"u0", "europe"}}
	partitions := NewPartitions()
	partitions.AddHost("e0")
	listBlockedPaths := func() (paths []string) {
		for _, from := range hosts {
			for _, to := range hosts {
				if isBlocked, _ := partitions.CheckPath(from, to); isBlocked && from != to {
					paths = append(paths, from.Name+to.Name)
				}
			}
		}
		return paths
	}
	for target, expected := range map[string][]string{
		"east":        {"e0w0", "e0u0", "e1w0", "e1u0", "w0e0", "w0e1", "u0e0", "u0e1"},
		"europe-west": {"w0u0", "u0w0"},
		"east>west":   {"e0w0", "e1w0"},
		"e0>*":        {"e0e1", "e0w0", "e0u0"},
		"e0>west":     {"e0w0"},
		"*>east":      {"w0e0", "w0e1", "u0e0", "u0e1"},
		"e0":          {"e0e1", "e0w0", "e0u0", "e1e0", "w0e0", "u0e0"},
	} {
		require.NoError(t, partitions.Partition(target))
		require.Equal(t, expected, listBlockedPaths(), target)
		require.NoError(t, partitions.Heal(target))
		require.Empty(t, listBlockedPaths(), target)
	}
	for _, target := range []string{"asia", "east-east", "east>", "*", "*>*", AllTargets} {
		require.ErrorContains(t, partitions.Partition(target), "unknown target")
	}
}

func TestLongestMatchingDelayAppliesUntilHealed(t *testing.T) {
	east, west, partitions := Host{"e0", "east"}, Host{"w0", "west"}, NewPartitions()
	require.NoError(t, partitions.Delay("east", time.Second))
	require.NoError(t, partitions.Delay("*>east", 2*time.Second))
	require.Equal(t, time.Second, partitions.GetDelay(east, west))
	require.Equal(t, 2*time.Second, partitions.GetDelay(west, east))
	require.NoError(t, partitions.Heal("east"))
	require.Zero(t, partitions.GetDelay(east, west))
	require.NoError(t, partitions.Heal(AllTargets))
	require.Empty(t, partitions.ListTargets())
	require.ErrorContains(t, partitions.Delay("east", time.Hour), "at most 1m0s")
}

func TestRoundTripsChangeOnlyTheNamedLinks(t *testing.T) {
	roundTrips := DefaultRoundTrips()
	require.NoError(t, roundTrips.Set("europe-west=5ms, east-west=0"))
	require.Equal(t, "east-west=0s,east-europe=70ms,west-europe=5ms", roundTrips.String())
	for _, text := range []string{"east-asia=5ms", "east-west=5", "east-west=-5ms", "east-west=2s", ""} {
		require.Error(t, roundTrips.Set(text), text)
	}
}
