package virtual

// mixHash is one round of the SplitMix64 finalizer over hash and value.
func mixHash(hash, value uint64) uint64 {
	hash = (hash + value + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// AddToTraceHash mixes value and the true time into the trace hash, as every step of the scheduler does with its task.
func AddToTraceHash(value uint64) {
	scheduler.traceHash = mixHash(mixHash(scheduler.traceHash, value), uint64(scheduler.elapsed))
}

// GetTraceHash returns a hash of the run so far.
func GetTraceHash() uint64 { return scheduler.traceHash }
