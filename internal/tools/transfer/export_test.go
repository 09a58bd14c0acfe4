package transfer

import "time"

// AbandonedStagingAge replaces the default in tests, since a simulated hour takes minutes.
const AbandonedStagingAge = time.Minute

func init() { abandonedStagingAge = AbandonedStagingAge }
