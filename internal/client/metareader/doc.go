// Package metareader answers a client's metadata reads from the lease cache,
// and fetches from shard replicas what the cache cannot answer.
//
// # Revalidation
//
// A miss on a voided fact is fetched by itself, and no call waits for a batch. The first miss after a random 4-8 s renews up to 8,192
// facts of its shard in one request. Before that, at most three shards renew their 1,024 most recent facts. A miss that took over 250
// ms causes no batch. A node with six shards therefore gets at most nine requests from a mount, and one more for each further 8,192
// facts.
package metareader
