# What the fixes of version 5 cost

`272df086` and `fb97a764` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had a new dev cluster with the default round trips.
The CPUs waited at most 0.5 s for their host in a run of 50 to 71 s. The two commits differ by many fixes, so the last column is inferred from the counts in each fix's entry.

| Case | `272df086` | `fb97a764` | Fix |
|---|---|---|---|
| Save of 16 KiB in one write, p50 in ms, east / west / europe | 34 / 34 / 74 | 34 / 34 / 74 | |
| The same in four writes | 35 / 34 / 74 | 65 / 66 / 146 | [The first write](first-write.md) |
| `kivo bench save --size 16KiB`, p50 in east, in ms | 36.5 to 36.9 | 36.4 to 36.7 | |
| `tar -x` as root of 50 files of another owner | 3.46 to 3.50 s | 5.04 to 5.08 s | A removal of access commits at once |
| `mv` of 50 files between two directories | 3.26 to 3.34 s | 3.31 to 3.32 s | |
| `kivo cp -r` of 5,000 small files into the volume | 0.54 to 0.56 s | 0.53 to 0.57 s | |
| `kivo sync` of those to a local disk | 0.78 to 0.82 s | 3.85 to 4.16 s | [A local copy is durable](bug-local-copy-is-not-durable.md) |
| `kivo snapshot create` | 0.29 s | 0.50 to 0.51 s | [The list is a lease](bug-snapshot-found-by-too-little.md) |
| `kivo cert revoke` of an unused certificate | 0.1 s | 10.6 s | [The revocations are a lease](bug-revocation-misses.md) |

The worst gap is the local copy, at one `fsync` per file. One `syncfs` before the renames of a whole batch would keep its invariant, and is not built.
The cost under load, of the shard's clock and of the append deadline above all, is not measured.
