package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/tools/netsim"
)

const (
	// tenantPeriod selects the seeds with tenants. It is coprime with snapshotPeriod and upgradePeriod.
	tenantPeriod = 7
	tenantPath   = "/tenant"
	// tenantSizeLimit is reached within a run.
	tenantSizeLimit   = 1 << 20
	tenantWriterCount = 2
	tenantCallTimeout = 3 * time.Second
)

// tenantDirectories are in both shards.
var tenantDirectories = []string{tenantPath + "/first", tenantPath + "/2001/01", tenantPath + "/2002/02/03"}

// tenantRun makes a tree a tenant with a quota, and deletes the tenant, again and again while clients fill the tree and move its
// directories, and faults occur. fsck then checks the labels and the counters.
type tenantRun struct {
	*scenario
	// random is apart from the scenario's, so the faults of a seed do not depend on it.
	random     *rand.Rand
	operator   *client.Client
	nameCount  int
	isStopping bool
	taskCount  int
}

// startTenants returns nil for a seed without tenants.
func (run *scenario) startTenants(seed uint64) (*tenantRun, error) {
	if seed%tenantPeriod > 1 {
		return nil, nil
	}
	tenants := &tenantRun{scenario: run, random: rand.New(rand.NewPCG(seed, 3))}
	err := run.admin.call(recoveryTimeout, func(ctx context.Context) (err error) {
		options := client.Options{ConfigPath: filepath.Join(run.directory, provision.AdminFileName), Dial: run.admin.dial, Region: netsim.Regions()[0]}
		tenants.operator, err = client.Connect(ctx, options)
		for _, path := range tenantDirectories {
			if err == nil {
				err = tenants.operator.MkdirAll(ctx, path, 0o755)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	tenants.startTask(tenants.replaceTenant)
	for range tenantWriterCount {
		tenants.startTask(tenants.changeTree)
	}
	return tenants, nil
}

func (run *tenantRun) startTask(step func()) {
	run.taskCount++
	run.admin.process.Go(func() {
		for !run.isStopping {
			step()
		}
		run.taskCount--
	})
}

// replaceTenant creates the tenant, and later may delete it. Any fault may make either fail.
func (run *tenantRun) replaceTenant() {
	time.Sleep(pickDuration(run.random, 0, 3*time.Second))
	ctx, cancel := context.WithTimeout(context.Background(), 3*tenantCallTimeout)
	defer cancel()
	tenant, err := run.createTenant(ctx)
	if run.trace("creation of the tenant: %v", err); err != nil {
		return
	}
	run.outcome.Counts["tenant"]++
	if time.Sleep(pickDuration(run.random, 0, 4*time.Second)); !run.isStopping && run.random.IntN(2) == 0 {
		run.trace("deletion of the tenant: %v", run.operator.DeleteTenant(ctx, tenant))
	}
}

func (run *tenantRun) createTenant(ctx context.Context) (client.Tenant, error) {
	return run.operator.CreateTenant(ctx, "tenant", tenantPath, client.Quota{Size: tenantSizeLimit})
}

// changeTree makes a random client fill a new directory and move it. No call may fail with EXDEV, and only a write with EDQUOT.
func (run *tenantRun) changeTree() {
	time.Sleep(pickDuration(run.random, time.Millisecond, 200*time.Millisecond))
	target := pickRandom(run.random, run.clients...)
	connection := target.client
	if connection == nil || target.isBusy {
		return
	}
	run.nameCount++
	name := fmt.Sprint("/", 1000+run.nameCount)
	source, destination := pickRandom(run.random, tenantDirectories...)+name, pickRandom(run.random, tenantDirectories...)+name
	content := make([]byte, pickRandom(run.random, 10, 20<<10, 200<<10))
	_ = target.call(tenantCallTimeout, func(ctx context.Context) error {
		err := connection.Mkdir(ctx, source, 0o755)
		if err == nil {
			err = cmp.Or(run.saveFile(ctx, connection, source+"/file", content), connection.Rename(ctx, source, destination))
		}
		if errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EDQUOT) {
			run.reportViolation("a change below the tenant's root failed: %v", err)
		}
		return nil
	})
}

// saveFile succeeds if its write fails with EDQUOT.
func (run *tenantRun) saveFile(ctx context.Context, connection *client.Client, path string, content []byte) error {
	file, err := connection.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); errors.Is(err, syscall.EDQUOT) {
		run.outcome.Counts["write beyond a quota"]++
		err = nil
	}
	return cmp.Or(err, file.Close())
}

// stopTasks does nothing on a nil run.
func (run *tenantRun) stopTasks() {
	if run != nil {
		run.isStopping = true
	}
}

// checkTenant fails unless a healthy cluster makes the tree a tenant whose usage is that of the tree. It does nothing on a nil run.
func (run *tenantRun) checkTenant() error {
	if run == nil {
		return nil
	}
	if !waitUntil(recoveryTimeout, func() bool { return run.taskCount == 0 }) {
		return fmt.Errorf("%d tasks of tenants have not returned after %v", run.taskCount, recoveryTimeout)
	}
	return run.admin.call(2*healthTimeout, func(ctx context.Context) error {
		// A deletion, a session or a change whose client has crashed can still be ending.
		err := run.compareUsage(ctx)
		for deadline := time.Now().Add(recoveryTimeout); err != nil && time.Now().Before(deadline); err = run.compareUsage(ctx) {
			time.Sleep(time.Second)
		}
		return err
	})
}

func (run *tenantRun) compareUsage(ctx context.Context) error {
	tenant, err := run.createTenant(ctx)
	if err != nil {
		return fmt.Errorf("create the tenant: %w", err)
	}
	var size, fileCount uint64
	err = fs.WalkDir(run.operator.FS(ctx), tenantPath[1:], func(_ string, entry fs.DirEntry, err error) error {
		if fileCount++; err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += uint64(info.Size())
		}
		return err
	})
	if err == nil && (size != tenant.UsedSize || fileCount != tenant.UsedFileCount) {
		return fmt.Errorf("the tenant counts %d bytes in %d files, expected %d in %d", tenant.UsedSize, tenant.UsedFileCount, size, fileCount)
	}
	return err
}
