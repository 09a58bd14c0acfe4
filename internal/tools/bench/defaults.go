package bench

import "cmp"

// Defaults are the settings at which a workload measures latency: no request waits for an earlier one of the same run.
type Defaults struct {
	Rate        float64
	ClientCount int
	// DirectoryCount is Config.DirectoryCount.
	DirectoryCount int
}

// GetDefaults returns the defaults of the named workload.
func GetDefaults(workloadName string) Defaults {
	own := workloads[workloadName].defaults
	return Defaults{Rate: cmp.Or(own.Rate, 100), ClientCount: cmp.Or(own.ClientCount, 4), DirectoryCount: cmp.Or(own.DirectoryCount, 1)}
}
