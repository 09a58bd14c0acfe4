# Where the time goes at full size

**Question.** One 32-core machine holds a third of the peak, but its nodes, mounts and load share the cores, and one node per region has all shards.
Only more machines can show whether 24 cores per region hold the whole peak with 1,008 mounts for ten minutes, and where a save's time then goes.
