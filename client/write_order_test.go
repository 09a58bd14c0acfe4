package client_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func TestCreateUndoesNoExclusiveCreateOfAnyRegion(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		// Tokens that two regions issue for names have no order. These raise those of the first.
		for index := range 8 {
			_, err := first.OpenFile(t.Context(), fmt.Sprint("absent-", index), os.O_RDONLY, 0)
			require.ErrorIs(t, err, syscall.ENOENT)
		}
		second.requireAbsent(name)
		early := createAfterLookup(t, first, name, 0)
		require.NoError(t, early.WriteAt(t.Context(), []byte("early"), 0))
		winner, _, err := second.Inodes().Create(t.Context(), client.RootInode, name, os.O_WRONLY|os.O_EXCL, client.NewInode{Mode: 0o644})
		if err != nil {
			require.ErrorIs(t, err, syscall.EEXIST)
			require.NoError(t, early.Flush(t.Context()))
			second.requireContent(name, []byte("early"))
			return
		}
		defer winner.Release()
		require.NoError(t, winner.WriteAt(t.Context(), []byte("winner"), 0))
		require.NoError(t, winner.Flush(t.Context()))
		_ = early.Flush(t.Context()) // It may fail, or precede the winner's write.
		second.requireContent(name, []byte("winner"))
	})
}

func TestWriteDuringAnExpiredPinIsNotUndone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		expired, other, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		other.save("file", nil)
		mapped, written := expired.open("file", os.O_RDWR), other.open("file", os.O_RDWR)
		pin, err := expired.Inodes().PinWriteLease(ctx, mapped.Handle().Inode(), func() {})
		require.NoError(t, err)
		defer pin.Release()
		cluster.Partition(expired.host.Name)
		otherPin, err := other.Inodes().PinWriteLease(ctx, written.Handle().Inode(), func() {})
		require.NoError(t, err)
		otherPin.Release()
		cluster.Heal("all")
		expired.save("reconnected", nil)

		writeAll(t, written, []byte("early"))
		writeAll(t, mapped, []byte("later"))
		expected := "later"
		if err := mapped.Close(); err != nil {
			require.Equal(t, syscall.EIO, client.GetErrno(err))
			expected = "early"
		}
		require.NoError(t, written.Close())
		other.requireContent("file", []byte(expected))
	})
}

func TestCreateUndoesNoLaterTimeOfItsDirectory(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		ctx, explicitTime := t.Context(), time.Unix(1000, 0)
		require.NoError(t, first.Mkdir(ctx, name, 0o755))
		second.stat(name)
		var files []*client.File
		for index := range 2 {
			files = append(files, first.open(fmt.Sprint(name, "/early-", index), os.O_WRONLY|os.O_CREATE))
		}
		require.NoError(t, second.Chtimes(ctx, name, explicitTime, explicitTime))
		for _, file := range files {
			require.NoError(t, file.Close())
		}
		time.Sleep(volume.LeaseTerm)
		require.Equal(t, explicitTime.Unix(), second.stat(name).ModifyTime.Unix())

		// The lookup's lease precedes the explicit time, and the create follows it.
		_, err := first.OpenFile(ctx, name+"/late", os.O_RDONLY, 0)
		require.ErrorIs(t, err, syscall.ENOENT)
		require.NoError(t, second.Chtimes(ctx, name, explicitTime.Add(time.Second), explicitTime.Add(time.Second)))
		first.save(name+"/late", nil)
		time.Sleep(volume.LeaseTerm)
		require.WithinDuration(t, time.Now(), second.stat(name).ModifyTime, 2*volume.LeaseTerm)
	})
}

// changedFile is a file that clients change in turn, and the content that a local disk would have.
type changedFile struct {
	path     string
	expected []byte
	// handles holds the open handle of each client, or nil.
	handles []*client.Handle
}

func (file *changedFile) resize(size int) {
	file.expected = slices.Concat(file.expected, make([]byte, size))[:size]
}

func (file *changedFile) closeHandle(t *testing.T, index int) {
	if handle := file.handles[index]; handle != nil {
		require.NoError(t, handle.Flush(t.Context()))
		handle.Release()
		file.handles[index] = nil
	}
}

// change makes a random change through the client at index, and leaves it buffered.
func (file *changedFile) change(t *testing.T, random *rand.Rand, writer *testClient, index int) {
	if file.handles[index] == nil {
		handle, _, err := writer.Inodes().Open(t.Context(), writer.stat(file.path).Inode, os.O_RDWR)
		require.NoError(t, err)
		file.handles[index] = handle
	}
	handle, data := file.handles[index], generateData(fmt.Sprint(random.Uint64()), []int{5, 50, 20_000}[random.IntN(3)])
	switch offset := random.IntN(len(file.expected) + 1); random.IntN(5) {
	case 0:
		require.NoError(t, writer.Truncate(t.Context(), file.path, int64(offset)))
		file.resize(offset)
	case 1, 2:
		require.NoError(t, handle.WriteAt(t.Context(), data, int64(offset)))
		file.resize(max(len(file.expected), offset+len(data)))
		copy(file.expected[offset:], data)
	default:
		// Appends of different clients may land in any order, so all have the same bytes.
		data = slices.Repeat([]byte("a"), len(data))
		require.NoError(t, handle.Append(t.Context(), data))
		file.expected = append(file.expected, data...)
	}
}

func TestRandomBufferedChangesLandInTheOrderOfTheirCalls(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) { runRandomChanges(t, cluster, seed) })
		})
	}
}

func runRandomChanges(t *testing.T, cluster *testcluster.Cluster, seed uint64) {
	const clientCount, stepCount, stepsPerFailure = 5, 240, 80
	random, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
	pickRegion := func() string { return regionNames[random.IntN(len(regionNames))] }
	var clients []*testClient
	for index := range clientCount {
		clients = append(clients, connectClient(t, cluster, regionNames[index%len(regionNames)]))
	}
	var files []*changedFile
	for index, region := range regionNames {
		require.NoError(t, clients[index].Mkdir(ctx, region, 0o755))
		files = append(files, &changedFile{path: region + "/file", handles: make([]*client.Handle, clientCount)})
		clients[index].save(files[index].path, nil)
	}
	pool := transport.NewPool(cluster.Admin().Endpoint, func() *clusterpb.ClusterMap { return nil })
	defer pool.Close()
	ownership := metapb.NewOwnershipClient(pool.Get(cluster.Node("east").ID, transport.ClassMetadata))
	stoppedRegion := ""
	for step := range stepCount {
		index, file := random.IntN(clientCount), files[random.IntN(len(files))]
		switch choice := random.IntN(20); {
		case step%stepsPerFailure == stepsPerFailure/2:
			stoppedRegion = pickRegion()
			cluster.Kill(stoppedRegion)
		case step%stepsPerFailure == stepsPerFailure*3/4:
			cluster.Start(stoppedRegion)
			cluster.WaitUntilHealthy()
			stoppedRegion = ""
		case choice == 0 && stoppedRegion == "":
			assignedRegion := uint32(random.IntN(volume.RegionCount))
			_, err := ownership.SetOwner(ctx, &metapb.SetOwnerRequest{Inode: uint64(clients[index].stat(pickRegion()).Inode), AssignedRegion: &assignedRegion}, grpc.WaitForReady(true))
			require.NoError(t, err)
		case choice <= 2:
			path := fmt.Sprint(pickRegion(), "/file-", step)
			require.NoError(t, clients[index].Rename(ctx, file.path, path))
			file.path = path
		case choice == 3:
			file.closeHandle(t, index)
		case choice == 4:
			time.Sleep(time.Duration(random.IntN(1200)) * time.Millisecond)
		case choice == 5:
			for index := range clients {
				file.closeHandle(t, index)
			}
			clients[index].requireContent(file.path, file.expected)
		default:
			file.change(t, random, clients[index], index)
		}
	}
	for _, file := range files {
		for index := range clients {
			file.closeHandle(t, index)
		}
		clients[0].requireContent(file.path, file.expected)
	}
}
