# What a backlog costs each listing

**Problem.** A consumer lists the whole queue for each job, so any cost per name lets a backlog slow down its own drain.

**Where that cost is not.** In `scripts/hot-shard.sh -share-listings=false`, for 8 s around the end of the surge and with about 1,200 jobs queued, `ReadDir` had 2% of the CPU samples of the run. In the nodes, neither a listing's functions nor
`joinChanges` reached 0.25%. A difference has the names that changed since the client's last listing, whatever the backlog, and a mount's serial renames bound the unreleased changes. So the replica was left alone.

**Where it is.** A trace of 336 mounts with 4,500 jobs queued showed ten `READDIR` requests per listing. The kernel takes the directory's lock for each, behind any rename, so each further request makes the listing older and more of its claims lost.
The client cut a listing that it had in memory into pages of 1,024 names, and a reply ended with its page: 32,776 bytes, then 14,800. It now returns at least 1,024 names from any position, which fills the buffer of `readdir(3)`.
`ReadDir` of the Go API allocated 80 bytes per name one by one, beside a second copy of the names. It now allocates two slices per page, of 32 bytes per name in all. `TestRepeatedListingOfABacklogIsCheap` checks both.

| Option | Why it is not built |
|---|---|
| The replica refuses a claim whose source is gone, without a log entry | The kernel and the Go API look the source up first, so a loss that is known costs no entry already. A resent claim that has won also finds its source gone. |
| Answer the lookup of a rename's target with that of its source | No request says that two lookups belong to one call. A wrong guess gives a wrong `ENOENT`. |
| Rotate each listing, so that consumers start at different jobs | Offsets and differences rely on the byte order, and the load's consumers already choose at random. |
