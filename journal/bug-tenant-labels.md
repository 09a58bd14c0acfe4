# A rename waits for the labels of a whole new tenant

- **Found by** an independent test of the operator's tools.
- **Symptom.** While 700,000 files became a tenant, a rename into the directory that was scanned last waited for a minute. It held the kernel's rename mutex, so unrelated renames of its mount waited too.
- **Cause.** No inode may move between a labelled and an unlabelled directory, and only the scan gave labels.
- **Invariant.** A call waits for the depth of its operands, and not for the size of the tree.
- **Fix.** The refusal names the tenant. The client walks up from each operand to a labelled ancestor, and labels the path from the top down, with one commit for each inode.
  If five attempts in a row find one operand inside and one outside, the call fails with `EXDEV`, as it would after the scan.
- **Safety.** The scan would give the same label later. The parent keeps its label, and the inode's shard checks the parent while no intent holds the inode. A tenant's certificate cannot ask.
- **A hazard of the fix**, found by reasoning. Shards answer a scan at different times. A client could label a directory in a shard that had answered, and move it behind the scan of one that had not.
  The tenant would become active with unlabelled files. So each shard counts the requested labels, and the labelling ends only after two finished scans with equal counts.
- **Rejected by reasoning.** A faster scan leaves the wait linear. An early `EXDEV` inside the tree is a false error.
- **Tests.** `TestRenamesDoNotWaitForTheScanOfANewTenant` and `TestAssignmentEndsOnlyAfterTwoScansWithoutARequestedLabel`. The original script,
  `regression/operator/tenant_creation_stalls_renames.py`, is too long for CI. Its renames now take 0.8 and 0.1 s (one run).
- **Not covered.** A file with several links waits for the scan if its recorded parent is outside the tree. So do all calls of mounts of version 4.
- **Cost.** The creation of a tenant takes one more round of commits.
