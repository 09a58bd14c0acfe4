# The simulation hung in a loop that never blocked

**Found by** a run of 3,000 seeds, in which seed 178 never ended.

**How it showed.** Virtual time stopped just after a paused node had resumed. Three goroutine dumps showed one task running, in gRPC's transparent retry of a new stream or in its allocations.

**Cause** (inferred from those, and from the fix). gRPC retries without a delay until the reader of a failed connection has closed its transport. Go's scheduler runs that reader
meanwhile. The simulation's switched tasks only when one blocked, and the loop takes only free mutexes.

**Fix.** A task is preempted after 262,144 locks in one step. No seed, workload or check has changed.

**Test.** `make simulate SEEDS=178`, as long as the code gives that seed the same trace.
