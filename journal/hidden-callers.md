# Callers that the daemon cannot identify

## Problem

25 of the 86 open cases of version 3 came from one cause: the daemon served callers that `/proc` hides, and inferred what they meant. Five lost
acknowledged data and one was a hole in the permission checks. Each earlier fix added a guess (probes of `security.capability`, privileges that
"explain" the kernel's check, barriers per name and link stamps), and each guess got its own counterexample. `hostPID` does not end the problem:
a visible caller's `io_submit` with `RWF_APPEND` overwrote 139 of 139 records that another mount had synced
(`async_append_overwrites_saved_record --no-fault` on d137f2c).

**Invariant.** The daemon changes a file only for a call that it can identify, or if every meaning of the request has the same effect.

## Hidden callers

| Option | Result |
|---|---|
| Keep inferring | Rejected: the list of cases grew with each fix. |
| Always refuse | Rejected: no mount without root, so no `kivo dev`. |
| Demand the initial PID namespace | Rejected: nested clusters have none. The check is per request, by thread ID 0. |
| **Refuse by default; one path without inference behind a flag** | Chosen. |

The kernel's own requests also have thread ID 0: write-back, `RELEASE`, `FORGET`, and in a nested PID namespace the `FSYNC` of an AIO worker.
They change nothing that an identified caller has not written, so the refusal goes by the kind of request. Page reads stay allowed, since an error
would be `SIGBUS` for whoever shares the page.

A refused `LOOKUP` gets `EACCES` only if the kernel surely has no entry for the name. `fuse_dentry_revalidate` would otherwise detach the mounts
on it, so one stray process could break every container. It gets `ENOMEM` then.

With the flag, a hidden caller has no privileges. Trusting user 0 was rejected, because `setattr_prepare` checks a cached owner: root of a user
namespace could take a file that another mount had given away. The price is that a hidden root cannot `chown`. A first version let its `chmod` lose
the set-group-ID bit silently; that now fails.

### What remains of the rename barriers

Deleting them all does not work (reasoned). `vfs_rename` succeeds without a request if both lookups return one node, so a lookup that may be a rename's
target needs an alias. `open(O_CREAT)` holds the directory's lock as a rename does, no file may be opened through an alias, and the kernel retries
once. So the retry needs one fact from the first attempt. That is now one name hash per node (`SettledNameHash`), instead of a slot per name with
sequences, link stamps and background checks. The slot per node stays, because collection asks which inodes the kernel holds.

What this loses, with the flag only: a mount on a hard-linked file is detached more often (`hidden_caller_detaches_mount_on_hard_link` passed on version 3
and fails now), and a call that loses two races gets `ESTALE`.

## Asynchronous writes

| Option | Result |
|---|---|
| Refuse every asynchronous write on an `O_APPEND` descriptor | Rejected: libuv appends that way. |
| Read the flags from the caller's memory | Possible for AIO only. The submission entry of io_uring may be reused before the request arrives. |
| Compare the size, then write | Another mount's append can land between the two (reasoned). |
| **Compare and write under one hold of the exclusive lease** | Chosen. The write carries that lease, so a pause between the two loses it with an error. |

Only a write at a size that the kernel may have is checked, so overwrites in place cost nothing. Extending writes cost a hold of the lease that they
need anyway. A refusal reloads the kernel's size, or a positional logger would fail forever after a rotation. The price: two mounts that rewrite one
file with `O_TRUNC` at once can get `ESTALE`. With hidden callers, 15 writes failed in one run of `TestReusedNamesOfInvisibleCallers`, which makes 1,350 racing calls.
71fbc34 was undone for this, but then every hidden shell paid it by default.

The list names the calls that are identified, not those that are asynchronous, so an unknown number takes the safe path. It includes the 32-bit
calls; a 386 program's `RWF_APPEND` now appends. Node's libuv 1.46 with io_uring appended, wrote and renamed from two regions without an error.

**A wrong guess.** `RWF_NOAPPEND` is recognized by an offset below the kernel's size. The first version took "no raise is unconfirmed" from the bounds
of the size, and refused an ordinary append in 1 of 9 runs of `rotated_log`: a raise followed by a lowering looks confirmed. The bounds alone
missed every write-only descriptor. Raises are now compared by time with the last moment at which the inode's lock was free.

## Truncations

The kernel's stack replaces the probes. `ftruncate` and `IORING_OP_FTRUNCATE` pass `fuse_setattr`, and the rollback in `fuse_direct_IO` does not.
So asynchronous truncations keep working. Without a stack, a request for the kernel's size is served only if the file has that size.
A first version then committed nothing, so a paused mount's earlier change landed after a successful `ftruncate`
(`hidden_ftruncate_does_not_fence_paused_writer`). It now sets the mtime, which fences that change. A real truncation to the same size was rejected:
as a rollback to size 0, it would clear a mark of lost writes.

## What Linux decides

| Case | Function | Attempt |
|---|---|---|
| An asynchronous append of over 1,020 KiB can be split | `fuse_direct_io` marks no part as the last, and the call's size is unknown | [Built for AIO](asynchronous-calls.md). Refusing breaks ordinary large appends. A short count does not end the call, because `io_write` submits the rest. A hold until the inode's lock is free needs a timer, and starves other mounts under back-to-back appends. Promise 7 excludes these sizes. |
| `RWF_NOAPPEND` at or beyond the kernel's size, or where the last append ended | `fuse_write_flags` | It equals an ordinary append, or its next part. Appending destroys nothing. A refusal was [built for AIO](asynchronous-calls.md). |
| `RWF_APPEND` leaves a hole if a reply lowers the size during the call | `generic_write_checks` reads the size before the request | It equals a sparse write after a truncation, which is ordinary. |
