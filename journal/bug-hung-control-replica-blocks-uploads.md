# A hung control replica blocked its region's uploads

**Found by** an independent test of the limits.

**How it showed.** While one node's disk hung, each save of 300 KB in its region took 25 to 51 s, if its upload stream had opened after the fault.

**Cause.** A goroutine dump showed the check of the stream's token waiting for a command of the control log. A node ran commands on its own replica whenever that knew a leader,
and a replica with a hung disk still knows one, but applies nothing.

**Fix.** A control replica whose disk hangs counts as disconnected, for the node's own commands and for those of its peers. The node then asks another region, which costs a round trip.

**Test.** `regression/data/hung_disk_blocks_uploads_of_its_region.py`.
