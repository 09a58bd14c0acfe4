package workload

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const movePeriod = time.Second

// In the moves workload all workers choose the same two directories at the same
// moment. Some move the first into the second, and the others the reverse.
var movesDefinition = definition{
	directories: listMovedDirectories(),
	newSteps:    listSteps(moveDirectory),
	audit:       func(c *client) { c.walkTree() },
}

func listMovedDirectories() (names []string) {
	for number := 1; number <= history.MovedDirectoryCount; number++ {
		names = append(names, strconv.Itoa(number))
	}
	return names
}

func moveDirectory(c *client) {
	paths := c.walkTree()
	slot := c.waitForNextSlot(movePeriod)
	pair := rand.New(rand.NewPCG(c.Seed, uint64(slot))).Perm(history.MovedDirectoryCount)[:2]
	c.random.Shuffle(len(pair), func(i, j int) { pair[i], pair[j] = pair[j], pair[i] })
	source, parent := paths[history.Value(pair[0]+1)], paths[history.Value(pair[1]+1)]
	if source == "" || parent == "" {
		return
	}
	if c.drawChance(0.3) {
		parent = "."
	}
	destination := path.Join(parent, path.Base(source))
	if destination == source {
		return
	}
	c.call(history.Operation{Kind: history.Move, Key: source, Method: "to " + destination}, func(result *history.Result) error {
		err := c.renamePath(c.getPath(source), c.getPath(destination), 0)
		return expectErrno(result, err, unix.ENOENT, unix.EINVAL)
	})
}

// walkTree returns the path of each directory that it finds. Only during the
// audit does nothing move, so that it must find each exactly once.
func (c *client) walkTree() map[history.Value]string {
	paths := make(map[history.Value]string)
	c.call(history.Operation{Kind: history.List, Key: "tree"}, func(result *history.Result) error {
		for queue := []string{"."}; len(queue) > 0 && len(result.Values) <= 4*history.MovedDirectoryCount; queue = queue[1:] {
			names, err := listNames(c.getPath(queue[0]))
			if !c.IsAudit {
				err = expectErrno(&history.Result{}, err, unix.ENOENT)
			}
			if err != nil {
				return err
			}
			for _, name := range names {
				number, err := strconv.Atoi(name)
				if err != nil {
					result.Damage = fmt.Sprintf("unknown name %q", name)
				}
				result.Values = append(result.Values, history.Value(number))
				paths[history.Value(number)] = path.Join(queue[0], name)
				queue = append(queue, path.Join(queue[0], name))
			}
		}
		return nil
	})
	return paths
}
