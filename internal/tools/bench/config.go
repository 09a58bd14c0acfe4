package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Limits of a Config.
const (
	MaxClientCount     = 10_000
	MaxConcurrency     = 10_000
	MaxFileSize        = 1 << 40
	MaxRate            = 10_000_000
	MaxCachedFileCount = 1_000_000
	MaxDirectoryCount  = 10_000
	MaxSpoolCount      = 1000
	MaxHeldLockCount   = 1000
)

// Target is one way to reach the volume: a mount, or else a client configuration for the Go API.
type Target struct {
	Region     string
	MountPath  string
	ConfigPath string
}

// Surge is a period of the measurement in which the rate is multiplied by Factor.
type Surge struct {
	// Start is counted from the end of the warm-up.
	Start, Duration time.Duration
	Factor          float64
}

// Config describes the part of a run that one host performs.
type Config struct {
	Workload string
	Targets  []Target
	// RunID names the run's directory, and is the same on all hosts. Host is not.
	RunID, Host string
	// Rate is the number of requests per second from each region of Targets.
	Rate  float64
	Surge Surge
	// ClientCount clients share the rate of each region. Through the Go API each has its own session.
	ClientCount int
	// ProcessCount processes share the clients of each region.
	ProcessCount int
	// Concurrency bounds the requests in progress per client. Further requests wait, and the wait is measured.
	Concurrency int
	// SpoolConcurrency, unless 0, gives the publisher's uploads and consumers that many workers of their own, so no other request waits for a worker behind them.
	SpoolConcurrency int
	Warmup, Duration time.Duration
	// GetStartTime, if set, is called once this host's clients are ready. It returns when the warm-up begins on all hosts.
	GetStartTime func() (time.Time, error)
	// FileSize, if not 0, replaces the workload's sizes.
	FileSize int64
	// IsExclusive adds O_EXCL to creates.
	IsExclusive bool
	// DeleteShare of the saved files are deleted deleteDelay after their save.
	DeleteShare float64
	// Rotation, if not 0, gives the whole load to one region at a time, for this long each.
	Rotation time.Duration
	// Lifetime, if not 0, is the mean time after which a client process is replaced.
	Lifetime time.Duration
	// SpoolCount spools share the clients. Each client uses one, and one of the upload directories.
	SpoolCount, UploadDirectoryCount int
	// KeepsListing makes a consumer list its spool again only after it has lost a claim.
	KeepsListing bool
	// DirectoryCount is the number of directories of each client in the save workload, and of each tree that is published. 0 counts as 1.
	DirectoryCount int
	// MountDirectory, if set, gives each client process a mount of its own below it, from the ConfigPath of its target.
	MountDirectory string
	// MountCommand is "kivo mount", without the flags that differ between mounts.
	MountCommand []string
	// Each client reads CachedFileCount shared files before its first request, and holds HeldLockCount locks until it leaves.
	CachedFileCount, HeldLockCount int
	Network                        Network
	// PopulationRoots are the trees that the namespace workload reads. Run fills Populations from them.
	PopulationRoots []string
	Populations     []Population
	// MetricsURLs are the nodes' Prometheus endpoints, from which server requests are counted.
	MetricsURLs []string
	Seed        uint64
}

// ListWorkloads returns the names of all workloads, sorted.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(workloads)) }

// Validate returns an error that names every invalid field.
func (c *Config) Validate() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	_, isKnown := workloads[c.Workload]
	require(isKnown, "unknown workload %q: expected %s", c.Workload, strings.Join(ListWorkloads(), ", "))
	require(len(c.Targets) > 0, "no mount or client configuration to run on")
	require(c.Rate > 0 && c.Rate <= MaxRate, "rate is %v: expected more than 0 and at most %d", c.Rate, MaxRate)
	require(min(c.Surge.Start, c.Surge.Duration) >= 0 && (c.Surge.Duration == 0 || c.Surge.Start <= c.Duration-c.Surge.Duration),
		"the surge lasts %v from %v: expected a period within the duration, %v", c.Surge.Duration, c.Surge.Start, c.Duration)
	require(c.Surge.Duration == 0 || c.Surge.Factor >= 1 && c.Surge.Factor*c.Rate <= MaxRate,
		"surge factor is %v: expected at least 1, and a rate of at most %d", c.Surge.Factor, MaxRate)
	require(c.ClientCount > 0 && c.ClientCount <= MaxClientCount, "%d clients: expected 1 to %d", c.ClientCount, MaxClientCount)
	require(c.ProcessCount > 0 && c.ProcessCount <= c.ClientCount, "%d processes: expected 1 to the client count, %d", c.ProcessCount, c.ClientCount)
	require(c.Concurrency > 0 && c.Concurrency <= MaxConcurrency, "concurrency is %d: expected 1 to %d", c.Concurrency, MaxConcurrency)
	require(c.SpoolConcurrency >= 0 && c.SpoolConcurrency <= MaxConcurrency, "spool concurrency is %d: expected 0 to %d", c.SpoolConcurrency, MaxConcurrency)
	require(c.Duration > 0, "duration is %v: expected more than 0", c.Duration)
	require(min(c.Warmup, c.Rotation, c.Lifetime) >= 0, "warm-up, rotation and lifetime must not be negative")
	require(c.FileSize >= 0 && c.FileSize <= MaxFileSize, "file size is %d: expected at most %d", c.FileSize, MaxFileSize)
	require(c.DeleteShare >= 0 && c.DeleteShare <= 1, "delete share is %v: expected 0 to 1", c.DeleteShare)
	require(c.CachedFileCount >= 0 && c.CachedFileCount <= MaxCachedFileCount, "%d cached files: expected 0 to %d", c.CachedFileCount, MaxCachedFileCount)
	require(c.DirectoryCount >= 0 && c.DirectoryCount <= MaxDirectoryCount,
		"%d directories: expected 0 to %d", c.DirectoryCount, MaxDirectoryCount)
	require(c.SpoolCount > 0 && c.SpoolCount <= MaxSpoolCount, "%d spools: expected 1 to %d", c.SpoolCount, MaxSpoolCount)
	require(c.UploadDirectoryCount > 0 && c.UploadDirectoryCount <= c.SpoolCount,
		"%d upload directories: expected 1 to the spool count, %d", c.UploadDirectoryCount, c.SpoolCount)
	require(c.HeldLockCount >= 0 && c.HeldLockCount <= MaxHeldLockCount, "%d held locks: expected 0 to %d", c.HeldLockCount, MaxHeldLockCount)
	for _, name := range []string{c.RunID, c.Host} {
		require(name != "" && !strings.ContainsAny(name, "/+") && name[0] != '.', "run ID or host is %q: expected a file name without '+' or a leading '.'", name)
	}
	for _, target := range c.Targets {
		require(c.MountDirectory == "" || target.ConfigPath != "", "a mount directory needs a client configuration, not the mount %s", target.MountPath)
		require(slices.Contains(c.Network.listRegions(), target.Region), "region %q has no round-trip time; known regions are %v", target.Region, c.Network.listRegions())
	}
	return errors.Join(errs...)
}

// getRateFactor returns the multiple of Rate that is offered at elapsed, which is counted from the start of the warm-up.
func (c *Config) getRateFactor(elapsed time.Duration) float64 {
	if offset := elapsed - c.Warmup - c.Surge.Start; offset >= 0 && offset < c.Surge.Duration {
		return c.Surge.Factor
	}
	return 1
}

// getMeanRate returns the requests per second from each region over the whole measurement.
func (c *Config) getMeanRate() float64 {
	return c.Rate * (1 + (c.Surge.Factor-1)*c.Surge.Duration.Seconds()/c.Duration.Seconds())
}

// groupTargets returns the targets of each region, ordered by region.
func (c *Config) groupTargets() (groups [][]Target) {
	for _, region := range c.Network.listRegions() {
		group := slices.DeleteFunc(slices.Clone(c.Targets), func(target Target) bool { return target.Region != region })
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}
