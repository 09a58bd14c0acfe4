package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// responseBuilder is a response under construction. All its facts come from one state of the shard.
type responseBuilder struct {
	*call
	replica   *Replica
	now       time.Time
	response  *metapb.Response
	condition lease.Condition
	offers    []offer
	// grantedCount is the number of offers that are registered as subleases.
	grantedCount int
	// chainInode is the inode of the chain that was computed last.
	chainInode   volume.InodeID
	chain        shardstate.Chain
	isChainFound bool

	// These hold what a typical response needs, so that it takes few allocations.
	responseStorage  metapb.Response
	conditionStorage [4]lease.Requirement
	offerStorage     [2]offer
}

// offer is a sublease that the response carries if it has not been recalled by the time it is sent.
type offer struct {
	key   volume.Key
	scope volume.InodeID
	grant lease.GrantID
	// releasedValue, if not 0, is a value of the key that no other region or client can contradict.
	releasedValue uint64
	// isLeased is the field of the response that announces the sublease. Several offers may share one.
	isLeased *bool
}

func (replica *Replica) newResponseBuilder(current *call, now time.Time) *responseBuilder {
	reply := &responseBuilder{call: current, replica: replica, now: now}
	reply.response, reply.condition, reply.offers = &reply.responseStorage, reply.conditionStorage[:0], reply.offerStorage[:0]
	reply.response.Index = replica.appliedIndex
	return reply
}

func (reply *responseBuilder) getChain(inode volume.InodeID) (chain shardstate.Chain, isFound bool) {
	if reply.chainInode != inode {
		reply.chainInode = inode
		reply.chain, reply.isChainFound = reply.replica.state.GetChain(reply.replica.store, inode)
	}
	return reply.chain, reply.isChainFound
}

// isHeld reports whether every change of key waits for this replica. No region holds the keys of an inode that does not exist.
func (reply *responseBuilder) isHeld(key volume.Key) bool {
	chain, isFound := reply.getChain(key.Inode)
	return isFound && reply.replica.hasLease(reply.now) && reply.replica.state.GetHolders(key, chain).Has(reply.replica.Region)
}

func (reply *responseBuilder) addDependencies(key volume.Key) {
	chain, _ := reply.getChain(key.Inode)
	reply.replica.release.collectDependencies(key, chain, &reply.condition)
}

// offerLease subleases key with the response, if that is possible now, and reports whether it is.
func (reply *responseBuilder) offerLease(key volume.Key, isLeased *bool) bool {
	if _, hasBarrier := reply.replica.getReadBarrier(key); hasBarrier || reply.IsUncached || !reply.replica.isServing() || !reply.isHeld(key) {
		return false
	}
	chain, _ := reply.getChain(key.Inode)
	if reply.replica.isReturning(key, chain) || reply.replica.claims.hasAcceptedCreate(key) {
		return false
	}
	scope := key.Inode
	if key.Kind == volume.KindInode {
		scope = chain.GetParent()
	}
	*isLeased = true
	reply.offers = append(reply.offers, offer{key: key, scope: scope, isLeased: isLeased})
	return true
}

func (reply *responseBuilder) addName(key volume.Key, entry *metapb.DirectoryEntry, isLeaseUseful bool) {
	fact := &metapb.NameState{Directory: uint64(key.Inode), Entry: entry}
	fact.IsDirectoryBusy = reply.replica.leasePolicy.IsChangedByOthers(key.Inode, reply.attachment.connection.GetSession(), reply.now)
	reply.response.Names = append(reply.response.Names, fact)
	reply.addDependencies(key)
	if isLeaseUseful {
		reply.offerLease(key, &fact.IsLeased)
	}
}

func (reply *responseBuilder) addInode(attributes *metapb.Attributes) *metapb.InodeState {
	inode, fact := volume.InodeID(attributes.Inode), &metapb.InodeState{Attributes: attributes}
	reply.response.Inodes = append(reply.response.Inodes, fact)
	reply.addDependencies(volume.InodeKey(inode))
	if !reply.isTransientFile(attributes) {
		reply.offerLease(volume.InodeKey(inode), &fact.IsLeased)
	}
	if isDirectory(attributes) {
		fact.IsBusy = reply.replica.leasePolicy.IsChangedByOthers(inode, reply.attachment.connection.GetSession(), reply.now)
		reply.offerListing(inode, &fact.IsListingLeased)
	}
	return fact
}

// offerListing subleases the listing of directory, unless a write is likely to recall it. Every new name
// waits for all holders, and for a whole term if one is dead. Only a client that uses the directory often is worth that.
func (reply *responseBuilder) offerListing(directory volume.InodeID, isLeased *bool) bool {
	key, leasePolicy := volume.ListingKey(directory), reply.replica.leasePolicy
	// Without the lease the kernel asks for the permissions in every path walk. That costs a directory of packages more
	// than a recall per deployment, and a client asks again at most once a second.
	isWalked := reply.GetGetInode() != nil && !reply.GetGetInode().NeedsTimes && !leasePolicy.IsReceivingFiles(directory, reply.now)
	if leasePolicy.IsBusy(directory, reply.now) && !isWalked || leasePolicy.IsVolatile(directory, reply.now) && !reply.IsDirectoryHot {
		return false
	}
	if namespace.IsBlocked(reply.replica.store, key) || !reply.offerLease(key, isLeased) {
		return false
	}
	reply.addListingDependencies(directory)
	return true
}

func (reply *responseBuilder) addListingDependencies(directory volume.InodeID) {
	reply.addDependencies(volume.ListingKey(directory))
	reply.addDependencies(getAnyNameKey(directory))
}

// grantOffers registers the offered subleases. It must run in the state in which they were offered.
func (reply *responseBuilder) grantOffers() {
	subleases, holder := reply.replica.subleases, reply.attachment.holder
	for ; reply.grantedCount < len(reply.offers); reply.grantedCount++ {
		offered := &reply.offers[reply.grantedCount]
		offered.grant = subleases.Grant(holder, offered.key, offered.scope, reply.now)
		if offered.releasedValue != 0 {
			subleases.SetReleasedValue(offered.key, offered.releasedValue)
		}
	}
}

// send registers the offered subleases, and responds once the facts are released.
func (reply *responseBuilder) send() {
	replica, holder := reply.replica, reply.attachment.holder
	reply.grantOffers()
	if len(reply.condition) > 0 {
		reply.hold(reply.response.SizeVT())
	}
	replica.awaitRelease(reply.condition, reply.call, func() {
		for _, offered := range reply.offers {
			// The invalidation of a recalled sublease is already on the stream, ahead of this response.
			if offered.grant == 0 || replica.subleases.GetGrant(holder, offered.key) != offered.grant {
				*offered.isLeased = false
			}
		}
		reply.response.LeaseEpoch = holder.GetEpoch()
		replica.respond(reply.call, reply.response)
	})
}
