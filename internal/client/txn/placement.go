package txn

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A directory in its parent's shard shares the parent's leases and ownership
// record, and renames between the two need no intents. But an inode never changes
// shard, and directories are created before their load or size shows. So a new
// directory leaves its parent's shard if the tree's shape suggests a separate
// use: it is one bucket of many, or its parent is near the root and only groups
// other directories. It also leaves a shard that is well above the mean in size.
const (
	// groupedSiblingCount subdirectories share a shard unless they are dates, which keeps tmp, new and cur together.
	groupedSiblingCount = 3
	// A directory is a bucket if it has wideSiblingCount siblings, or its name is a date or a hash.
	wideSiblingCount = 16
	// orderedSiblingCount subdirectories of a directory with spread levels get consecutive shards. See getBlockStart.
	orderedSiblingCount = 5
	// rootSpreadLevelCount is the root's metapb.Attributes.SpreadLevelCount, whatever it contains.
	rootSpreadLevelCount = 6

	// A shard is oversized above oversizeFactor times the mean inode count, plus oversizeMargin.
	oversizeFactor = 1.25
	oversizeMargin = 1024
	// A shard is overloaded above overloadFactor times the mean rate of log entries, plus overloadMargin per second.
	overloadFactor = 2
	overloadMargin = 200

	usageRefreshInterval = 250 * time.Millisecond
	usageTimeout         = 5 * time.Second
)

var (
	// dateName matches a year, month or day. These have too few siblings to spread if some had to stay.
	dateName = regexp.MustCompile(`^[0-9]{2,4}$`)
	// hashName matches a level of a hashed tree.
	hashName = regexp.MustCompile(`^[0-9a-fA-F]{1,2}$`)
	// inPlaceName matches a directory whose files are locked and rewritten, and not renamed from or to a sibling.
	inPlaceName = regexp.MustCompile(`(?i)(^|[-_.])(sess|sessions?|locks?)$`)
)

func isGeneratedName(name string) bool {
	return dateName.MatchString(name) || hashName.MatchString(name)
}

// shardUsage is what a client last learned of a shard.
type shardUsage struct {
	inodeCount float64
	// entryRate is the log entries per second between the last two samples.
	entryRate  float64
	index      uint64
	sampleTime time.Time
}

// placer chooses the shards of new directories.
type placer struct {
	backend    Backend
	shardCount int

	mu struct {
		sync.Mutex
		shards []shardUsage
		// pendingNames counts the mkdirs in progress by parent and name. The parent's link count may not show them yet.
		pendingNames map[volume.InodeID]map[string]int
		// lastShard rotates, so that one client spreads directories evenly. It is -1 before the first turn.
		lastShard    int
		isRefreshing bool
		refreshTime  time.Time
	}
}

func newPlacer(backend Backend, shardCount int) *placer {
	p := &placer{backend: backend, shardCount: shardCount}
	p.mu.shards = make([]shardUsage, shardCount)
	p.mu.pendingNames = map[volume.InodeID]map[string]int{}
	p.mu.lastShard = -1
	return p
}

// startMkdir returns the number of other names that are being created in the directory of name. finishMkdir must follow.
func (p *placer) startMkdir(name Name) (otherCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.mu.pendingNames[name.Directory]
	if pending == nil {
		pending = map[string]int{}
		p.mu.pendingNames[name.Directory] = pending
	}
	pending[name.Name]++
	return len(pending) - 1
}

func (p *placer) finishMkdir(name Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pending := p.mu.pendingNames[name.Directory]
	if pending[name.Name]--; pending[name.Name] == 0 {
		delete(pending, name.Name)
	}
	if len(pending) == 0 {
		delete(p.mu.pendingNames, name.Directory)
	}
}

// placement is the shard of a new inode.
type placement struct {
	shard volume.ShardID
	// siblingLimit, if not 0, is the number of siblings at which the choice would have been another.
	siblingLimit int
}

// getBlockStart returns the first of the orderedSiblingCount consecutive shards for the subdirectories of parent.
//
// Directories that are created together have no load yet, and hashes would put two of seven into one of 24 shards in most trees.
// So siblings take consecutive shards, which are on different nodes, and sibling i gives its own subdirectories the
// block that is i+1 blocks further. All clients compute the same, because the sibling count is a precondition of the mkdir.
// GroupShard stores i*shardCount plus the shard.
func (p *placer) getBlockStart(parent *metapb.Attributes) int {
	shard, index := int(parent.GroupShard)%p.shardCount, int(parent.GroupShard)/p.shardCount
	return shard - index + (index+1)*orderedSiblingCount
}

// placeDirectory places a new directory in parent, and sets the fields of template that place its own subdirectories.
func (p *placer) placeDirectory(name Name, parent, template *metapb.Attributes, siblingCount int) placement {
	levelCount := parent.SpreadLevelCount
	if name.Directory == volume.RootInode {
		levelCount = rootSpreadLevelCount
	}
	firstShard := name.Directory.Shard()
	if levelCount > 0 {
		firstShard = volume.ShardID(int(parent.GroupShard) % p.shardCount)
	}
	switch isDate := dateName.MatchString(name.Name); {
	case levelCount > 0 && isDate && siblingCount == 0:
		// The first date takes the shard that is reserved for the parent's subdirectories, and passes it on.
		template.SpreadLevelCount, template.GroupShard = levelCount-1, parent.GroupShard
		return placement{shard: firstShard, siblingLimit: 1}
	case isDate:
		return placement{shard: p.chooseShard(name, siblingCount, firstShard, levelCount > 0)}
	case levelCount > 0 && !isGeneratedName(name.Name):
		template.SpreadLevelCount = levelCount - 1
		return p.placeGroup(name, parent, template, siblingCount, firstShard)
	}
	limit := wideSiblingCount
	if isGeneratedName(name.Name) {
		limit = groupedSiblingCount
	}
	chosen := placement{shard: p.chooseShard(name, siblingCount, firstShard, levelCount > 0)}
	if siblingCount < limit {
		chosen.siblingLimit = limit
	}
	return chosen
}

// placeGroup is placeDirectory for a parent with spread levels and a name that is not generated.
func (p *placer) placeGroup(name Name, parent, template *metapb.Attributes, siblingCount int, firstShard volume.ShardID) placement {
	if siblingCount >= orderedSiblingCount {
		template.GroupShard = uint32(hashToShard(name, p.shardCount))
		// A name that continues a numbered series continues its shards.
		if _, number := splitFinalNumber(name.Name); number == uint64(siblingCount) || number == uint64(siblingCount)+1 {
			template.GroupShard = uint32((p.getBlockStart(parent) + int(number)) % p.shardCount)
		}
		return placement{shard: p.chooseShard(name, siblingCount, firstShard, true)}
	}
	ownShard := (p.getBlockStart(parent) + siblingCount) % p.shardCount
	template.GroupShard = uint32(siblingCount*p.shardCount + ownShard)
	chosen := placement{shard: volume.ShardID(ownShard), siblingLimit: siblingCount + 1}
	if siblingCount < groupedSiblingCount && !inPlaceName.MatchString(name.Name) {
		chosen.shard = firstShard
	} else if !p.hasRoom(chosen.shard) {
		chosen.shard = p.chooseShard(name, groupedSiblingCount, firstShard, true)
	}
	return chosen
}

// getMeanUsageLocked sets only inodeCount and entryRate.
func (p *placer) getMeanUsageLocked() (mean shardUsage) {
	for _, usage := range p.mu.shards {
		mean.inodeCount += usage.inodeCount / float64(p.shardCount)
		mean.entryRate += usage.entryRate / float64(p.shardCount)
	}
	return mean
}

func (usage shardUsage) isOversized(mean shardUsage) bool {
	return usage.inodeCount > oversizeFactor*mean.inodeCount+oversizeMargin
}

func (usage shardUsage) isOverloaded(mean shardUsage) bool {
	return usage.entryRate > overloadFactor*mean.entryRate+overloadMargin
}

// hasRoom reports whether shard is neither oversized nor overloaded.
func (p *placer) hasRoom(shard volume.ShardID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	usage, mean := p.mu.shards[shard], p.getMeanUsageLocked()
	return !usage.isOversized(mean) && !usage.isOverloaded(mean)
}

// chooseShard returns the shard of a new directory. The first siblings go to
// firstShard. isSpread is set if the parent has spread levels left.
func (p *placer) chooseShard(name Name, siblingCount int, firstShard volume.ShardID, isSpread bool) volume.ShardID {
	p.mu.Lock()
	defer p.mu.Unlock()
	shards, parentShard := p.mu.shards, name.Directory.Shard()
	if siblingCount < groupedSiblingCount && !dateName.MatchString(name.Name) {
		return firstShard
	}
	mean := p.getMeanUsageLocked()
	// Any other directory leaves only an oversized shard, and only for one that is not above the mean.
	isSeparate := siblingCount >= wideSiblingCount || isGeneratedName(name.Name) || isSpread
	if !isSeparate && !shards[parentShard].isOversized(mean) {
		return parentShard
	}
	if p.mu.lastShard < 0 {
		// Clients that create few directories each must not all start at the same shard.
		p.mu.lastShard = hashToShard(name, len(shards))
	}
	for range shards {
		p.mu.lastShard = (p.mu.lastShard + 1) % len(shards)
		shard, usage := volume.ShardID(p.mu.lastShard), shards[p.mu.lastShard]
		// The shard that has the first siblings already takes a turn only if it is well below the mean.
		if !usage.isOversized(mean) && !usage.isOverloaded(mean) && (isSeparate || usage.inodeCount <= mean.inodeCount) &&
			(shard != firstShard || usage.inodeCount*oversizeFactor < mean.inodeCount) {
			return shard
		}
	}
	return parentShard
}

// splitFinalNumber returns 0 if name does not end in a digit.
func splitFinalNumber(name string) (stem string, number uint64) {
	stem = strings.TrimRight(name, "0123456789")
	number, _ = strconv.ParseUint(name[len(stem):], 10, 64) // Any value serves after an overflow.
	return stem, number
}

// hashToShard gives consecutive shards to siblings whose names differ by a consecutive final number.
func hashToShard(name Name, shardCount int) int {
	stem, number := splitFinalNumber(name.Name)
	hash := rand.NewPCG(uint64(name.Directory), uint64(crc32.ChecksumIEEE([]byte(stem)))).Uint64()
	return int((hash>>1 + number) % uint64(shardCount))
}

// claimRefresh reports whether the usage is old. The caller must then call refreshUsage.
func (p *placer) claimRefresh() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mu.isRefreshing || time.Since(p.mu.refreshTime) < usageRefreshInterval {
		return false
	}
	p.mu.isRefreshing = true
	return true
}

// refreshUsage keeps the last known usage of a shard that does not answer.
func (p *placer) refreshUsage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for shard := range p.mu.shards {
		requests.Go(func() {
			if usage, err := p.backend.GetUsage(ctx, volume.ShardID(shard)); err == nil {
				p.recordUsage(shard, usage, time.Now())
			}
		})
	}
	requests.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.isRefreshing, p.mu.refreshTime = false, time.Now()
}

func (p *placer) recordUsage(shard int, usage *metapb.Usage, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.mu.shards[shard]
	current := shardUsage{inodeCount: float64(usage.GetInodeCount()), index: max(usage.GetIndex(), previous.index), sampleTime: now}
	if !previous.sampleTime.IsZero() {
		current.entryRate = float64(current.index-previous.index) / max(now.Sub(previous.sampleTime), usageRefreshInterval).Seconds()
	}
	p.mu.shards[shard] = current
}
