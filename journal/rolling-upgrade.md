# Upgrading without a stop

**Problem.** Each new cluster version stopped every mount, and had no way back. [Version 3](cluster-versions.md) raised a log with the first entry of
a new build, and kept the builds apart by three version numbers that had to be equal. The released build cannot be changed, so the new one has to keep
sending 3 in all of them, and find another way to keep its rules from old replicas.

## Who raises a shard

| Option | Verdict (reasoned) |
|---|---|
| Each proposer names the version that its node has learned | A client can learn the version before the node that serves it. A request with a new field would then apply by the old rules. |
| The version is a field of the cluster map, which nodes and clients already follow | The same race. And the first map comes from the configuration, whose keys old mounts must be able to read. |
| The control leader raises every shard, and only then logs the version as *active* | Chosen. Whoever has seen the active version knows that every log has it, so a feature needs one check and no fallback. |

Finalization costs two control entries and one entry per shard. Other entries name version 3, so the save path has no new work. Until its own latest
version is active, each node commits one empty command per second to read it. It does not read its local replica or its data directory,
because after a restore those can belong to a discarded history, and would finalize a cluster that nobody finalized.

The first attempt raised a shard by a command without a kind. No shard was ever raised, because nodes refuse such a command. The same check in the old
build is useful: it refuses the new kind `raise_version`, where it would have acknowledged an unknown field without effect.

## A node that is downgraded after its answer

Finalization asks every node, and then commits. A node can be replaced by the old build in between.

| Option | Verdict (reasoned) |
|---|---|
| Raise every data directory first, then commit | Closes the window. But a finalization that fails halfway leaves some nodes unable to go back, unless a further protocol undoes it. And the old build can still start on an empty disk. |
| Commit, then wait until every node has raised its directory | Chosen. The command fails and names the node, and `kivo status` has a problem until that node runs the new build. |

The second is safe because the old build stops at the first entry or snapshot of version 4, before it applies anything. With the real binary on an empty disk,
the node exited with `cluster version 4 needs a newer build`, the other two kept three locks held, and it recovered when it was started with the new build.

## A new volume

It should start at the latest version, and an existing one must never be finalized unasked.

| Option | Verdict (reasoned) |
|---|---|
| `kivo bootstrap` finalizes | It can be interrupted, or be of the old build, and the first mounts would write by the old rules. |
| A key in the configuration | The old build refuses unknown keys, and a copied file would finalize an old volume. |
| Finalize while no session was ever opened | Also finalizes an old cluster that is still unused, during its roll. |
| The first command of an empty control log names the version that all nodes support | Chosen. The first session waits for the activation. If a node is older or does not answer within 4 s, the volume starts at 3 and `kivo status` says so. |

## Clients' versions

The session's record would be the natural place, but old replicas must not see a new field. So renewals carry the build, and only the control leader
remembers it. It is unknown for up to 2 s after an election, and while an old node leads or relays. No feature has to exclude old mounts yet, so no
minimum client version is logged. One that does must store the version in the record, which version 4 allows.

## The checks

`make test-upgrade` builds the previous release from the Git history. It fails without that history instead of skipping, and accepts a binary in its place.
A shell script takes the place of the dev controller's executable and picks each process's build, so the product has no code for mixed clusters.
The simulation has only one build. Its nodes report version 3 at first, which covers the switch under faults but not the old code.
