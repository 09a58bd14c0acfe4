package shard_test

import (
	"slices"
	"testing"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// fileNames are all names of files in these tests, so a complete listing shows which are absent.
var fileNames = []string{"a", "b", "c"}

// fact is the value of a key at a log index: the inode of a name, or the version of an inode.
type fact struct {
	key          volume.Key
	value, index uint64
	// leaseKey is the sublease that covers the fact, or the zero Key.
	leaseKey volume.Key
}

// isSupersededBy reports whether later shows that the key has changed since the fact.
func (earlier fact) isSupersededBy(later fact) bool {
	return earlier.key == later.key && earlier.index < later.index && earlier.value != later.value
}

// observation is a fact that a client received. position orders it among all requests and responses.
type observation struct {
	fact
	position int
	receiver *modelClient
}

// checker fails the test if a client can read a value after any other has seen its replacement.
type checker struct {
	t            *testing.T
	observations map[volume.Key][]observation
	position     int
	// leasedFactCount and changeCount show that a run gave the checks something to check.
	leasedFactCount, changeCount int
}

func (check *checker) nextPosition() int {
	check.position++
	return check.position
}

// checkResponse compares the facts of one response with earlier responses and with the other clients' caches.
func (check *checker) checkResponse(receiver *modelClient, current *call, facts []fact) {
	position := check.nextPosition()
	for _, received := range facts {
		history := check.observations[received.key]
		for _, earlier := range history {
			if received.isSupersededBy(earlier.fact) && earlier.position < current.startPosition {
				check.t.Errorf("stale response: %v received %+v for %v, after a client had seen %+v", receiver, received, current.request, earlier.fact)
				break
			}
		}
		for _, other := range receiver.simulation.clients {
			for _, cached := range other.getUsableFacts() {
				if other != receiver && cached.isSupersededBy(received) {
					check.t.Errorf("stale cache: %v can use %+v, although %v received %+v for %v", other, cached, receiver, received, current.request)
				}
			}
		}
		if received.leaseKey != (volume.Key{}) {
			check.leasedFactCount++
		}
		if len(history) > 0 && history[len(history)-1].isSupersededBy(received) {
			check.changeCount++
		}
		check.observations[received.key] = append(history, observation{received, position, receiver})
	}
}

// checkCache runs when a client gains facts or lease time.
func (check *checker) checkCache(client *modelClient) {
	for _, cached := range client.getUsableFacts() {
		for _, seen := range slices.Backward(check.observations[cached.key]) {
			if seen.receiver != client && cached.isSupersededBy(seen.fact) {
				check.t.Errorf("stale lease: %v can use %+v, although %v has seen %+v", client, cached, seen.receiver, seen.fact)
				return
			}
		}
	}
}

// extractFacts returns all that a client learns from response.
func extractFacts(request *metapb.Request, response *metapb.Response) (facts []fact) {
	if request.GetGetInode().GetIsWatch() {
		return nil // A client neither caches nor returns that answer.
	}
	addFact := func(key volume.Key, value uint64, leaseKey volume.Key, isLeased bool) {
		if !isLeased {
			leaseKey = volume.Key{}
		}
		facts = append(facts, fact{key, value, response.Index, leaseKey})
	}
	listed := map[string]uint64{}
	for _, name := range response.Names {
		key := volume.NameKey(volume.InodeID(name.Directory), string(name.Entry.Name))
		addFact(key, name.Entry.Inode, key, name.IsLeased)
		listed[key.Name] = name.Entry.Inode
	}
	for _, inode := range response.Inodes {
		key := volume.InodeKey(volume.InodeID(inode.Attributes.Inode))
		addFact(key, inode.Attributes.Version, key, inode.IsLeased)
		if response.IsEndOfDirectory && inode.Attributes.Inode == request.GetReadDirectory().Directory {
			for _, name := range fileNames {
				addFact(volume.NameKey(key.Inode, name), listed[name], volume.ListingKey(key.Inode), inode.IsListingLeased)
			}
		}
	}
	revalidate := request.GetRevalidate()
	for position, isRevalidated := range response.IsRevalidated {
		if isRevalidated && position < len(revalidate.Names) {
			name := revalidate.Names[position]
			key := volume.NameKey(volume.InodeID(name.Directory), string(name.Entry.GetName()))
			addFact(key, name.Entry.GetInode(), key, true)
		} else if isRevalidated {
			inode := revalidate.Inodes[position-len(revalidate.Names)]
			addFact(volume.InodeKey(volume.InodeID(inode.Inode)), inode.Version, volume.InodeKey(volume.InodeID(inode.Inode)), true)
		}
	}
	return append(facts, extractResultFacts(request.GetOperation().GetNamespace(), response.Result)...)
}

// extractResultFacts returns the names whose state follows from the outcome of change.
func extractResultFacts(change *metapb.NamespaceOperation, outcome *metapb.OperationResult) (facts []fact) {
	addName := func(directory uint64, name []byte, inode uint64) {
		facts = append(facts, fact{key: volume.NameKey(volume.InodeID(directory), string(name)), value: inode, index: outcome.Index})
	}
	result := outcome.GetNamespace()
	for _, observed := range result.GetEntries() {
		addName(observed.Directory, observed.Entry.Name, observed.Entry.Inode)
	}
	if result == nil || result.Errno != 0 || change.GetTransaction().GetIsReservation() {
		return facts
	}
	if create := change.GetWrite().GetCreate(); create != nil {
		addName(create.Directory, create.Name, result.Inode)
	}
	// A prepared transaction counts as committed, because its client may return before it resolves it.
	for _, step := range change.GetTransaction().GetEntries() {
		addName(step.Directory, step.Name, step.Inode)
	}
	return facts
}
