package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/testing/simulation"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// snapshotPeriod selects the seeds that take snapshots. It is coprime with upgradePeriod.
	snapshotPeriod = 3
	chainCount     = 2
	// chainStepTimeout ends a chain whose client has crashed or is cut off.
	chainStepTimeout   = 3 * time.Second
	snapshotTimeout    = 5 * time.Second
	maxKeptRecordCount = 4
)

// chainState is the content of the three files of a chain.
type chainState struct {
	overwritten, published uint32
	// tokenSide is the index of the directory that has the token.
	tokenSide int
}

// chain is a sequence of atomic changes in both shards. Each is made by any client, after the previous one has
// returned, as by programs that communicate outside the volume. So a snapshot must hold a prefix of the sequence.
type chain struct {
	// prefixes start the paths of the chain's files, in a directory of each shard.
	prefixes [2]string
	fileSize int
	// states has the initial state and that after each started step. The first savedCount of them were acknowledged.
	states     []chainState
	savedCount int
}

// snapshotRecord is a snapshot whose creation succeeded.
type snapshotRecord struct {
	*controlpb.SnapshotRecord
	// allowedStates has the states of each chain from before the request until after its answer.
	allowedStates map[*chain][]chainState
}

// snapshotRun creates and deletes snapshots during the faults, and checks them afterwards.
type snapshotRun struct {
	*scenario
	// random is apart from the scenario's, so the faults of a seed do not depend on it.
	random       *rand.Rand
	chains       []*chain
	records      []*snapshotRecord
	attemptCount int
	isStopping   bool
	taskCount    int
}

// startSnapshots returns nil for a seed without snapshots.
func (run *scenario) startSnapshots(seed uint64) *snapshotRun {
	if seed%snapshotPeriod != 0 {
		return nil
	}
	run.isCutSkewed = true
	snapshots := &snapshotRun{scenario: run, random: rand.New(rand.NewPCG(seed, 2))}
	for _, task := range append(slices.Repeat([]func(){snapshots.runChain}, chainCount), snapshots.replaceSnapshot) {
		snapshots.taskCount++
		run.admin.process.Go(func() {
			for !snapshots.isStopping {
				task()
			}
			snapshots.taskCount--
		})
	}
	return snapshots
}

// pickCutStall delays the coordinator's command to one shard. One node leads all logs, so without it all shards would be
// sealed at nearly one time, and a cut would be consistent even without the freeze. The longest stalls outlast a freeze.
func (run *scenario) pickCutStall(functionName string) time.Duration {
	if !run.isCutSkewed || !strings.Contains(functionName, "/snapshotcut.") || rand.IntN(2) == 0 {
		return 0
	}
	stall := rand.N(300 * time.Millisecond)
	if rand.IntN(8) == 0 {
		stall = rand.N(1800 * time.Millisecond)
	}
	run.trace("a command of a cut stalls for %v", stall)
	run.outcome.Counts[simulation.StalledCutCommandCounter]++
	return stall
}

// callAnyClient reports whether change succeeded on a random client.
func (run *snapshotRun) callAnyClient(change func(context.Context, *client.Client) error) bool {
	for !run.isStopping {
		time.Sleep(pickDuration(run.random, time.Millisecond, 100*time.Millisecond))
		target := pickRandom(run.random, run.clients...)
		if connection := target.client; connection != nil && !target.isBusy {
			return target.call(chainStepTimeout, func(ctx context.Context) error { return change(ctx, connection) }) == nil
		}
	}
	return false
}

// runChain continues a new chain until the outcome of a step is unknown.
func (run *snapshotRun) runChain() {
	name := fmt.Sprint("/chain-", len(run.chains), "-")
	current := &chain{prefixes: [2]string{run.directories[0].path + name, run.directories[directoryCount-1].path + name}}
	current.fileSize, current.states = pickFileSize(run.random), []chainState{{}}
	run.chains = append(run.chains, current)
	step := func(ctx context.Context, connection *client.Client) error {
		content := encodeContent(0, current.fileSize)
		return cmp.Or(connection.WriteFile(ctx, current.prefixes[0]+"overwritten", content, 0o644),
			connection.WriteFile(ctx, current.prefixes[1]+"published", content, 0o644),
			connection.WriteFile(ctx, current.prefixes[0]+"token", nil, 0o644))
	}
	for run.callAnyClient(step) {
		current.savedCount++
		step = current.planStep(run.random)
	}
}

// planStep adds the next state, and returns the change that leads to it.
func (current *chain) planStep(random *rand.Rand) func(context.Context, *client.Client) error {
	next, value := current.states[len(current.states)-1], uint32(len(current.states))
	content := encodeContent(value, current.fileSize)
	defer func() { current.states = append(current.states, next) }()
	switch random.IntN(3) {
	case 0:
		next.overwritten = value
		return func(ctx context.Context, connection *client.Client) error {
			file, err := connection.OpenFile(ctx, current.prefixes[0]+"overwritten", os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = file.WriteAt(content, 0)
			return cmp.Or(err, file.Close())
		}
	case 1:
		next.published = value
		temporaryPath := fmt.Sprint(current.prefixes[random.IntN(2)], "temporary-", value)
		return func(ctx context.Context, connection *client.Client) error {
			if err := connection.WriteFile(ctx, temporaryPath, content, 0o644); err != nil {
				return err
			}
			return connection.Rename(ctx, temporaryPath, current.prefixes[1]+"published")
		}
	}
	next.tokenSide = 1 - next.tokenSide
	return func(ctx context.Context, connection *client.Client) error {
		return connection.Rename(ctx, current.prefixes[1-next.tokenSide]+"token", current.prefixes[next.tokenSide]+"token")
	}
}

func (run *snapshotRun) connectAnyNode() controlpb.SnapshotsClient {
	node := clustermap.GetControlNode(run.admin.collector.ClusterMap.Get(), volume.Region(run.random.IntN(volume.RegionCount)))
	return controlpb.NewSnapshotsClient(run.admin.collector.Pool.Get(node, transport.ClassMetadata))
}

// createSnapshot records a new snapshot. Any fault may make it fail.
func (run *snapshotRun) createSnapshot() error {
	savedCounts := map[*chain]int{}
	for _, current := range run.chains {
		savedCounts[current] = current.savedCount
	}
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
	defer cancel()
	run.attemptCount++
	request := &controlpb.CreateSnapshotRequest{Name: fmt.Sprint("snapshot-", run.attemptCount), Nonce: uint64(run.attemptCount)}
	created, err := run.connectAnyNode().CreateSnapshot(ctx, request)
	if run.trace("creation of %s: %v", request.Name, err); err != nil {
		run.outcome.Counts["snapshot request that failed"]++
		return err
	}
	record := &snapshotRecord{created, map[*chain][]chainState{}}
	for _, current := range run.chains {
		if savedCount := savedCounts[current]; savedCount > 0 {
			record.allowedStates[current] = slices.Clone(current.states[savedCount-1:])
		}
	}
	run.records = append(run.records, record)
	run.outcome.Counts["snapshot"]++
	return nil
}

// replaceSnapshot creates a snapshot, and deletes a random one if there are enough.
func (run *snapshotRun) replaceSnapshot() {
	time.Sleep(pickDuration(run.random, 0, 2*time.Second))
	if run.createSnapshot() != nil || len(run.records) <= maxKeptRecordCount {
		return
	}
	index := run.random.IntN(len(run.records))
	id := run.records[index].Id
	run.records = slices.Delete(run.records, index, index+1)
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
	defer cancel()
	_, _ = run.connectAnyNode().DeleteSnapshot(ctx, id) // checkDeletion repeats it.
}

// stopTasks ends the chains and the creation of snapshots. It does nothing on a nil run.
func (run *snapshotRun) stopTasks() {
	if run != nil {
		run.isStopping, run.isCutSkewed = true, false
	}
}

// checkSnapshots fails unless a healthy cluster takes a snapshot, every kept one holds a prefix
// of each chain and passes fsck, and their deletion leaves nothing. It does nothing on a nil run.
func (run *snapshotRun) checkSnapshots() error {
	if run == nil {
		return nil
	}
	if !waitUntil(recoveryTimeout, func() bool { return run.taskCount == 0 }) {
		return fmt.Errorf("%d tasks of snapshots have not returned after %v", run.taskCount, recoveryTimeout)
	}
	admin := run.admin
	return admin.call(2*healthTimeout, func(ctx context.Context) error {
		if err := run.createSnapshot(); err != nil {
			return fmt.Errorf("create a snapshot: %w", err)
		}
		options := client.Options{ConfigPath: filepath.Join(run.directory, provision.AdminFileName), Dial: admin.dial}
		options.Region = pickRandom(run.random, netsim.Regions()...)
		reader, err := client.Connect(ctx, options)
		if err != nil {
			return err
		}
		for _, record := range run.records {
			if err := run.checkRecord(ctx, reader, record); err != nil {
				return fmt.Errorf("%s: %w", record.Name, err)
			}
		}
		return cmp.Or(reader.Close(ctx), run.checkDeletion(ctx))
	})
}

func (run *snapshotRun) checkRecord(ctx context.Context, reader *client.Client, record *snapshotRecord) error {
	snapshot, err := reader.OpenSnapshot(ctx, record.Name)
	if err != nil {
		return err
	}
	for _, current := range run.chains {
		if allowed := record.allowedStates[current]; allowed != nil {
			state, err := current.readState(ctx, snapshot)
			if err == nil && !slices.Contains(allowed, state) {
				err = fmt.Errorf("the state is %+v, expected one of %+v", state, allowed)
			}
			if err != nil {
				return fmt.Errorf("%s*: %w", current.prefixes[0], err)
			}
			virtual.AddToTraceHash(uint64(state.overwritten + state.published))
			run.outcome.Counts["chain in a snapshot"]++
		}
	}
	report, err := fsck.CheckSnapshot(ctx, run.admin.endpoint, record.Name, "", false)
	if err == nil && report.ProblemCount > 0 {
		return fmt.Errorf("fsck found %d problems: %v", report.ProblemCount, report.Problems)
	}
	return err
}

func (current *chain) readState(ctx context.Context, snapshot *client.Snapshot) (state chainState, _ error) {
	readValue := func(filePath string, value *uint32) error {
		inode, _, err := snapshot.Resolve(ctx, filePath)
		if err != nil {
			return fmt.Errorf("%s: %w", filePath, err)
		}
		content := make([]byte, inode.Size)
		_, err = snapshot.OpenFile(&inode.Description).ReadAt(ctx, content, 0)
		if _, _ = binary.Decode(content, binary.BigEndian, value); err == nil &&
			!bytes.Equal(content, encodeContent(*value, current.fileSize)) {
			return fmt.Errorf("the %d bytes of %s are not the content of one write", len(content), filePath)
		}
		return err
	}
	tokenCount := 0
	for side, prefix := range current.prefixes {
		if _, _, err := snapshot.Resolve(ctx, prefix+"token"); err == nil {
			state.tokenSide, tokenCount = side, tokenCount+1
		} else if !errors.Is(err, syscall.ENOENT) {
			return state, err
		}
	}
	if tokenCount != 1 {
		return state, fmt.Errorf("the token has %d names", tokenCount)
	}
	err := cmp.Or(readValue(current.prefixes[0]+"overwritten", &state.overwritten),
		readValue(current.prefixes[1]+"published", &state.published))
	return state, err
}

// checkDeletion deletes every snapshot, also those whose request failed. fsck then reports whatever a shard still retains.
func (run *snapshotRun) checkDeletion(ctx context.Context) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		list, err := run.connectAnyNode().ListSnapshots(ctx, &controlpb.ListSnapshotsRequest{})
		for _, record := range list.GetSnapshots() {
			if err == nil && record.State != controlpb.SnapshotState_SNAPSHOT_STATE_DELETING {
				_, err = run.connectAnyNode().DeleteSnapshot(ctx, record.Id)
			}
		}
		if err != nil {
			return fmt.Errorf("delete the snapshots: %w", err)
		}
		if len(list.Snapshots) == 0 {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d snapshots remain %v after their deletion", len(list.Snapshots), recoveryTimeout)
		}
	}
	report, err := fsck.CheckCluster(ctx, run.admin.endpoint, "", false)
	if err == nil && report.ProblemCount+report.RetainedChunkCount > 0 {
		return fmt.Errorf("without snapshots, fsck found %d retained chunks, and the problems %v", report.RetainedChunkCount,
			report.Problems)
	}
	return err
}
