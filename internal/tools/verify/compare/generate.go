package compare

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/workload"
)

const (
	maxOpenDescriptors = 6
	// keepFailureChance is the share of failing calls that a program keeps. Most random calls fail.
	keepFailureChance = 0.25
	// Times that a program sets are below maxExplicitTime, and those of a clock are above it.
	maxExplicitTime = 1_000_000_000
)

var (
	isRoot = os.Geteuid() == 0

	unprivilegedIDs = []int{60001, 60002}
	directoryPaths  = []string{"d", "e", "d/e"}
	filePaths       = []string{"a", "b", "d/a", "e/a", "d/b", "c"}
	xattrNames      = []string{"user.a", "user.b"}

	descriptorWeights = map[kind]int{
		callWrite: 10, callPwrite: 7, callFtruncate: 4, callFallocate: 3, callFchmod: 3, callFchown: 1, callFutimens: 3, callFsetxattr: 1,
		callFlock: 4, callLockRange: 3, callFsync: 3, callClose: 8, callPread: 5, callFstat: 4,
	}
	pathWeights = map[kind]int{
		callOpen: 20, callTruncate: 3, callChmod: 3, callChown: 2, callUtimens: 2, callSetxattr: 2, callRemovexattr: 1, callRename: 6,
		callLink: 3, callUnlink: 3, callMkdir: 4, callRmdir: 1, callStat: 6, callGetxattrs: 2, callReadFile: 6, callList: 2,
	}
)

// generator draws the steps of one program. Each program has its own mix of calls, paths and users.
type generator struct {
	random     *rand.Rand
	mountCount int
	kinds      []kind // Each kind is repeated by its weight.
	filePaths  []string
	users      []int
	// openSteps are the steps that opened the descriptors that are still open.
	openSteps []step
	openCount int
}

func chooseOne[T any](g *generator, options ...T) T { return options[g.random.IntN(len(options))] }

func newGenerator(seed uint64, mountCount int) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), mountCount: mountCount, users: []int{0}}
	g.filePaths = filePaths[:chooseOne(g, 1, 2, 2, 3, len(filePaths))]
	if chooseOne(g, true, true, false) && isRoot {
		g.users = append(g.users, unprivilegedIDs...)
	}
	for _, weights := range []map[kind]int{descriptorWeights, pathWeights} {
		for _, call := range slices.Sorted(maps.Keys(weights)) {
			if factor := chooseOne(g, 0, 1, 1, 2); factor > 0 || call.isAnyOf(callOpen, callClose, callStat) {
				g.kinds = append(g.kinds, slices.Repeat([]kind{call}, weights[call]*max(1, factor))...)
			}
		}
	}
	return g
}

// generateProgram draws stepCount steps. It runs them in the empty directory scratch, to learn which descriptors are open.
func generateProgram(seed uint64, mountCount, stepCount int, scratch *tree) program {
	g := newGenerator(seed, mountCount)
	generated := program{homeMount: g.random.IntN(mountCount)}
	for len(generated.steps) < stepCount {
		next, isPossible := g.drawStep()
		if !isPossible {
			continue
		}
		// A failed flock may have released the descriptor's previous lock, so it is always kept.
		err := scratch.runStep(next).err
		if err != nil && !next.kind.isAnyOf(callFlock, callLockRange) && g.random.Float64() >= keepFailureChance {
			continue
		}
		generated.steps = append(generated.steps, next)
		if next.kind == callOpen && err == nil {
			g.openSteps = append(g.openSteps, next)
		} else if next.kind == callClose {
			g.openSteps = slices.DeleteFunc(g.openSteps, func(open step) bool { return open.descriptor == next.descriptor })
		}
	}
	return generated
}

func (g *generator) drawStep() (next step, isPossible bool) {
	next = step{kind: chooseOne(g, g.kinds...), mount: g.random.IntN(g.mountCount), user: chooseOne(g, g.users...)}
	switch {
	case descriptorWeights[next.kind] == 0:
		next.path = g.drawPath(next.kind)
	case len(g.openSteps) == 0:
		return next, false
	default:
		open := chooseOne(g, g.openSteps...)
		next.descriptor, next.mount, next.user = open.descriptor, open.mount, chooseOne(g, open.user, open.user, next.user)
	}
	g.drawArguments(&next)
	return next, next.kind != callOpen || len(g.openSteps) < maxOpenDescriptors
}

func (g *generator) drawPath(call kind) string {
	directoryChance := 0.15
	switch call {
	case callMkdir, callRmdir, callList:
		directoryChance = 0.9
	case callOpen:
		return chooseOne(g, g.filePaths...)
	}
	if g.random.Float64() >= directoryChance {
		return chooseOne(g, g.filePaths...)
	}
	if call.isAnyOf(callStat, callList, callUtimens) && chooseOne(g, true, false) {
		return "."
	}
	return chooseOne(g, directoryPaths...)
}

func (g *generator) drawArguments(next *step) {
	switch next.kind {
	case callOpen:
		g.openCount++
		next.descriptor, next.flags, next.mode = g.openCount, g.drawOpenFlags(), chooseOne[uint32](g, 0o666, 0o644, 0o600)
	case callWrite, callPwrite:
		next.size, next.offset, next.value = 1+g.drawSize(), g.drawSize(), chooseOne(g, 0, 1+g.random.Int64N(1000))
	case callFallocate:
		next.size, next.offset = 1+g.drawSize(), g.drawSize()
		next.flags = chooseOne(g, 0, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE)
	case callTruncate, callFtruncate:
		next.size = chooseOne(g, 0, g.drawSize(), g.drawSize())
	case callChmod, callFchmod, callMkdir:
		next.mode = chooseOne[uint32](g, 0o777, 0o777, 0o666, 0o755, 0o644, 0o660, 0o600, 0o444, 0o4777, 0o2777, 0o6777, 0o2666, 0o1777)
		if !isRoot {
			next.mode |= 0o700 // The walk and the cleanup need access.
		}
	case callChown, callFchown:
		ids := append([]int{-1, 0}, unprivilegedIDs...)
		next.owner, next.group = chooseOne(g, ids...), chooseOne(g, ids...)
	case callUtimens, callFutimens:
		next.value = 1 + g.random.Int64N(maxExplicitTime-1)
	case callSetxattr, callFsetxattr, callRemovexattr:
		next.name, next.value, next.flags = chooseOne(g, xattrNames...), g.random.Int64N(1000), chooseOne(g, 0, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
	case callRename:
		next.newPath, next.flags = g.drawPath(next.kind), chooseOne(g, 0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
	case callLink:
		next.newPath = chooseOne(g, filePaths...)
	case callFlock:
		next.flags = chooseOne(g, unix.LOCK_EX, unix.LOCK_EX, unix.LOCK_SH, unix.LOCK_UN, unix.LOCK_UN)
	case callLockRange:
		next.flags, next.offset, next.size = chooseOne(g, unix.F_WRLCK, unix.F_RDLCK, unix.F_UNLCK), g.random.Int64N(4), g.random.Int64N(4)
	case callPread:
		next.name = chooseOne(g, workload.MethodRead, workload.MethodRead, workload.MethodSendfile)
	case callReadFile:
		next.name = chooseOne(g, workload.MethodRead, workload.MethodMmap, workload.MethodSendfile)
	}
}

func (g *generator) drawOpenFlags() int {
	flags := chooseOne(g, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR)
	flags |= chooseOne(g, 0, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT, unix.O_CREAT|unix.O_EXCL)
	if flags&unix.O_ACCMODE != unix.O_RDONLY {
		flags |= chooseOne(g, 0, 0, unix.O_TRUNC) | chooseOne(g, 0, 0, unix.O_APPEND) | chooseOne(g, 0, 0, 0, 0, 0, 0, 0, unix.O_DSYNC)
	}
	return flags
}

// drawSize draws sizes within a page, across pages, and across FUSE requests of 128 KiB.
func (g *generator) drawSize() int64 {
	return g.random.Int64N(chooseOne[int64](g, 16, 16, 100, 5000, 20<<10, 300<<10))
}
