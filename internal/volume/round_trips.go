package volume

import "time"

// RoundTrips holds the round-trip time between each two regions. It is symmetric, and
// 0 on its diagonal. It is 0 everywhere until all links have been measured.
type RoundTrips [RegionCount][RegionCount]time.Duration
