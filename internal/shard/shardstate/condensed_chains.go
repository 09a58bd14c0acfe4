package shardstate

import (
	"slices"

	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// ChainCondenser serves a search of many keys in one unchanged state. It visits each directory once, whereas GetChain visits it for each key below it.
//
// A condensed chain has the first two inodes of the chain and, of the others, the nearest with an ownership record and the nearest
// that satisfies each predicate. So it yields the same owner and parent, and contains a match of a predicate if the chain does.
type ChainCondenser struct {
	state      *State
	store      kv.Reader
	predicates []func(volume.InodeID) bool
	summaries  map[volume.InodeID]chainSummary
	// buffer holds the last result.
	buffer Chain
}

// chainSummary describes the chain of a directory.
type chainSummary struct {
	length int
	// matches has the nearest inode for each predicate, in the order of the chain. Summaries share it.
	matches Chain
}

// NewChainCondenser returns a condenser that is valid until state or the result of a predicate changes.
func (state *State) NewChainCondenser(store kv.Reader, predicates ...func(volume.InodeID) bool) *ChainCondenser {
	hasRecord := func(inode volume.InodeID) bool {
		return state.Records.Get(inode) != nil
	}
	return &ChainCondenser{state: state, store: store, predicates: append(predicates, hasRecord), summaries: map[volume.InodeID]chainSummary{}}
}

// GetChain is [State.GetChain] for the condensed chain, which is valid until the next call.
func (condenser *ChainCondenser) GetChain(inode volume.InodeID) (chain Chain, isFound bool) {
	chain = condenser.buffer[:0]
	chain = append(chain, inode)
	parent, isFound := condenser.getLocalParent(inode)
	if parent != 0 {
		summary := condenser.summarizeChain(parent)
		if summary.length >= maxChainLength {
			// Changes have used the chain that is cut off.
			return condenser.state.GetChain(condenser.store, inode)
		}
		if len(summary.matches) == 0 || summary.matches[0] != parent {
			chain = append(chain, parent)
		}
		chain = append(chain, summary.matches...)
	}
	condenser.buffer = chain
	return chain, isFound
}

// getLocalParent returns the inode that follows inode in a chain, or 0.
func (condenser *ChainCondenser) getLocalParent(inode volume.InodeID) (parent volume.InodeID, isFound bool) {
	if parent, isFound = condenser.state.GetParent(condenser.store, inode); parent == inode || parent.Shard() != condenser.state.shard {
		return 0, isFound
	}
	return parent, isFound
}

func (condenser *ChainCondenser) summarizeChain(directory volume.InodeID) (summary chainSummary) {
	var unvisited Chain
	for directory != 0 {
		if known, isKnown := condenser.summaries[directory]; isKnown {
			summary = known
			break
		}
		// A cycle ends at this summary.
		condenser.summaries[directory] = chainSummary{length: maxChainLength}
		unvisited = append(unvisited, directory)
		directory, _ = condenser.getLocalParent(directory)
	}
	for _, inode := range slices.Backward(unvisited) {
		summary = chainSummary{summary.length + 1, condenser.prependMatch(inode, summary.matches)}
		condenser.summaries[inode] = summary
	}
	return summary
}

// prependMatch returns the matches of the chain of inode, given those of its parent.
func (condenser *ChainCondenser) prependMatch(inode volume.InodeID, matches Chain) Chain {
	if !slices.ContainsFunc(condenser.predicates, func(isMatch func(volume.InodeID) bool) bool { return isMatch(inode) }) {
		return matches
	}
	var nearest Chain
	unmatched := slices.Clone(condenser.predicates)
	for _, candidate := range slices.Concat(Chain{inode}, matches) {
		count := len(unmatched)
		if unmatched = slices.DeleteFunc(unmatched, func(isMatch func(volume.InodeID) bool) bool { return isMatch(candidate) }); len(unmatched) < count {
			nearest = append(nearest, candidate)
		}
	}
	return nearest
}
