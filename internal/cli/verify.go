package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/verify"
	"github.com/kivane/kivo/internal/tools/verify/check"
	"github.com/kivane/kivo/internal/tools/verify/fault"
	"github.com/kivane/kivo/internal/tools/verify/history"
	"github.com/kivane/kivo/internal/tools/verify/workload"
)

func init() { register(groupTest, newVerifyCommand) }

const noFaults = "none"

type verifyOptions struct {
	directory, outputDirectory, runID, host string
	mounts, workloads, faults               []string
	workersPerMount, minReturnCount         int
	duration, maxFaultDuration              time.Duration
	maxExtension, clockUncertainty          time.Duration
	seed                                    uint64
	isJSON                                  bool
	// counts is set once a run on a dev cluster has been recorded.
	counts                 *verify.ProtocolCounts
	minAcceptedCreateCount int
	snapshotInterval       time.Duration
}

func newVerifyCommand(*globalOptions) *cobra.Command {
	options := &verifyOptions{}
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise against recorded system calls, under faults",
		Long: `Run worker processes on every mount of the dev cluster in --dir under a seeded schedule of
faults, record each call and result, and check the record against the volume's promises.
With --mount it runs on those mounts and injects no faults. Files stay in verify/RUN-ID.
The exit status is 1 if a promise is violated, or if too little succeeded to tell.

Faults: ` + strings.Join(fault.ListKinds(), ", ") + `

On separate machines, run "verify record" and then "verify audit" on each, and "verify check" on all their output.`,
		Example: `  kivo verify --duration 10m
  kivo verify --faults partition-region,handoff --workloads lock,append --seed 7
  kivo verify --mount east=/mnt/east --mount west=/mnt/west`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runAllSteps(command) },
	}
	flags := command.Flags()
	options.addRecorderFlags(flags)
	options.addLoadFlags(flags)
	flags.StringVar(&options.directory, "dir", ".kivo", "`directory` of the dev cluster")
	flags.StringSliceVar(&options.faults, "faults", nil, "`kinds` of fault, or none (default: all)")
	flags.DurationVar(&options.maxFaultDuration, "max-fault-duration", 36*time.Second, "longest time for which one fault is held")
	flags.DurationVar(&options.maxExtension, "max-extension", 0, "run up to this much longer, until every kind of fault was injected and every check has evidence")
	flags.DurationVar(&options.snapshotInterval, "snapshot-interval", 3*time.Second, "time between the snapshots of a dev cluster, or 0 for none")
	flags.IntVar(&options.minAcceptedCreateCount, "min-accepted-creates", 0, "inconclusive unless this many creates returned before their confirmation")
	flags.IntVar(&options.minReturnCount, "min-lease-returns", 0, "inconclusive unless this many retained leases were returned; see kivo dev up --lease-retention churn")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	command.AddCommand(options.newRecordCommand(), options.newAuditCommand(), options.newCheckCommand(), options.newCompareCommand(), &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return verify.RunWorker(command.Context(), os.Stdin) },
	})
	return command
}

func (options *verifyOptions) addRecorderFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&options.mounts, "mount", nil, "run on the mount `REGION=PATH`; repeatable")
	flags.StringVar(&options.outputDirectory, "output", "", "`directory` for the history (default: a new temporary one)")
	flags.StringVar(&options.runID, "run-id", "", "name of the run, the same on all hosts (default: new)")
	flags.StringVar(&options.host, "host", "", "unique name of this host (default: the host name)")
	flags.StringSliceVar(&options.workloads, "workloads", nil, fmt.Sprintf("`names` among %v (default: all)", workload.ListWorkloads()))
}

func (options *verifyOptions) addLoadFlags(flags *pflag.FlagSet) {
	flags.DurationVar(&options.duration, "duration", time.Minute, "time for which the workers run")
	flags.IntVar(&options.workersPerMount, "workers", 2, "worker processes per mount")
	flags.Uint64Var(&options.seed, "seed", 0, "seed of the faults and the workloads, the same on all hosts (default: random)")
}

func (options *verifyOptions) newRecordCommand() *cobra.Command {
	command := options.newHostCommand("record", "Run the workloads on this host's mounts, and record them", func(ctx context.Context, recorder *verify.Recorder) error {
		return recorder.Record(ctx, options.duration, nil)
	})
	options.addLoadFlags(command.Flags())
	return command
}

func (options *verifyOptions) newAuditCommand() *cobra.Command {
	return options.newHostCommand("audit", "Record the final state, after all hosts have finished recording", func(ctx context.Context, recorder *verify.Recorder) error {
		return recorder.Audit(ctx)
	})
}

func (options *verifyOptions) newHostCommand(name, summary string, run func(context.Context, *verify.Recorder) error) *cobra.Command {
	command := &cobra.Command{
		Use:     name,
		Short:   summary,
		Example: "  kivo verify " + name + " --run-id drill --mount east=/mnt/kivo --output history",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.runID == "" || options.outputDirectory == "" || len(options.mounts) == 0 {
				return usageError{errors.New("--run-id, --output and --mount are required")}
			}
			recorder, err := options.newRecorder(nil)
			if err != nil {
				return err
			}
			return run(command.Context(), recorder)
		},
	}
	options.addRecorderFlags(command.Flags())
	return command
}

func (options *verifyOptions) newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check DIRECTORY...",
		Short:   "Check recorded histories",
		Example: "  kivo verify check --clock-uncertainty 20ms east/ west/ europe/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			if options.clockUncertainty < 0 {
				return usageError{fmt.Errorf("--clock-uncertainty is %v: expected 0 or more", options.clockUncertainty)}
			}
			return options.checkHistory(command, directories, nil)
		},
	}
	command.Flags().DurationVar(&options.clockUncertainty, "clock-uncertainty", 0, "largest error of any recording host's clock")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

// newRecorder returns a recorder for the mounts of layout, if that is not nil, and of --mount.
func (options *verifyOptions) newRecorder(layout *devcluster.Layout) (*verify.Recorder, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	options.runID, options.seed = cmp.Or(options.runID, generateRunID()), cmp.Or(options.seed, rand.Uint64N(1e9)+1)
	options.outputDirectory = cmp.Or(options.outputDirectory, filepath.Join(os.TempDir(), "kivo-verify-"+options.runID))
	recorder := &verify.Recorder{
		WorkerCommand: []string{executable, "verify", "worker"}, WorkersPerMount: options.workersPerMount, MaxExtension: options.maxExtension,
		Template: workload.Config{
			RunDirectory: path.Join("verify", options.runID), OutputDirectory: options.outputDirectory,
			Seed: options.seed, Clock: history.NewClock(),
		},
	}
	for _, name := range options.workloads {
		recorder.Template.Workloads = append(recorder.Template.Workloads, history.Workload(name))
	}
	if len(options.workloads) == 0 {
		recorder.Template.Workloads = workload.ListWorkloads()
	}
	if recorder.Mounts, err = options.listMounts(layout); err != nil {
		return nil, err
	}
	if err := recorder.Validate(); err != nil {
		return nil, usageError{err}
	}
	return recorder, os.MkdirAll(options.outputDirectory, 0o755)
}

// listMounts returns the mounts of layout, if that is not nil, and of --mount.
func (options *verifyOptions) listMounts(layout *devcluster.Layout) (mounts []workload.Mount, err error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	var members []devcluster.Member
	if layout != nil {
		members = layout.Mounts
	}
	for index, value := range options.mounts {
		region, mountPath, err := parseMount(value)
		if err != nil {
			return nil, err
		}
		members = append(members, devcluster.Member{Name: fmt.Sprintf("%s-%d", cmp.Or(options.host, host), index), Region: region, Path: mountPath})
	}
	for _, member := range members {
		mount, err := workload.NewMount(member.Name, member.Region, member.Path)
		if err != nil {
			return nil, err
		}
		mounts = append(mounts, mount)
	}
	return mounts, nil
}

func (options *verifyOptions) runAllSteps(command *cobra.Command) (err error) {
	ctx := command.Context()
	var layout *devcluster.Layout
	isFaultless := len(options.faults) == 1 && options.faults[0] == noFaults
	if len(options.mounts) == 0 {
		if layout, err = devcluster.GetLayout(ctx, options.directory); err != nil {
			return err
		}
	} else if len(options.faults) > 0 && !isFaultless {
		return usageError{errors.New("--faults needs a dev cluster, so it cannot be combined with --mount")}
	}
	if layout == nil && (options.minReturnCount > 0 || options.minAcceptedCreateCount > 0) {
		return usageError{errors.New("--min-lease-returns and --min-accepted-creates need a dev cluster, so they cannot be combined with --mount")}
	}
	if options.snapshotInterval < 0 {
		return usageError{fmt.Errorf("--snapshot-interval is %v: expected 0 or more", options.snapshotInterval)}
	}
	recorder, err := options.newRecorder(layout)
	if err != nil {
		return err
	}
	var injector *fault.Injector
	if layout != nil && !isFaultless {
		if injector, err = options.newInjector(layout, recorder); err != nil {
			return usageError{err}
		}
	}
	slog.Info("recording", "seed", options.seed, "duration", options.duration, "history", options.outputDirectory)
	record := func() error { return recorder.Record(ctx, options.duration, injector) }
	if layout == nil {
		err = record()
	} else {
		snapshots := &verify.SnapshotRecorder{
			Recorder: recorder, AdminConfigPath: layout.AdminConfig, Region: layout.Regions[0], Interval: options.snapshotInterval, Injector: injector,
		}
		options.counts = verify.CountProtocolEvents(ctx, slices.Collect(maps.Values(getMetricsURLs(layout))), func() {
			// The watchers end with a change that no snapshot may hold.
			err = recorder.RecordWatches(ctx, layout, func() error {
				return snapshots.RecordSnapshots(ctx, func() error { return recorder.RecordSessions(ctx, layout, record) })
			})
		})
	}
	if ctx.Err() == nil && !errors.Is(err, verify.ErrNotStarted) {
		slog.Info("reading the final state")
		return options.checkHistory(command, []string{options.outputDirectory}, errors.Join(err, recorder.Audit(ctx)))
	}
	return errors.Join(err, ctx.Err())
}

// getMetricsURLs returns the metrics endpoint of each node, by name.
func getMetricsURLs(layout *devcluster.Layout) map[string]string {
	urls := make(map[string]string)
	for _, node := range layout.Nodes {
		urls[node.Name] = "http://" + node.HTTPAddress + "/metrics"
	}
	return urls
}

func (options *verifyOptions) newInjector(layout *devcluster.Layout, recorder *verify.Recorder) (*fault.Injector, error) {
	targets, dataDirectories := fault.Topology{Regions: layout.Regions, Hub: layout.RoundTrips.FindHub()}, make(map[string]string)
	for _, node := range layout.Nodes {
		targets.Nodes, dataDirectories[node.Name] = append(targets.Nodes, node.Name), node.Path
	}
	for _, mount := range layout.Mounts {
		targets.Mounts = append(targets.Mounts, mount.Name)
	}
	for _, name := range workload.ListPaths(recorder.Template.Workloads) {
		targets.Paths = append(targets.Paths, path.Join("/", recorder.Template.RunDirectory, name))
	}
	var space unix.Statfs_t
	if err := unix.Statfs(recorder.Mounts[0].Path, &space); err != nil {
		return nil, &os.PathError{Op: "statfs", Path: recorder.Mounts[0].Path, Err: err}
	}
	targets.CapacityBytes = space.Blocks * uint64(space.Bsize)
	schedule, err := fault.NewSchedule(targets, options.faults, options.seed, options.maxFaultDuration)
	return &fault.Injector{
		Schedule: schedule, Executable: recorder.WorkerCommand[0], Directory: layout.Directory, AdminConfigPath: layout.AdminConfig,
		DataDirectories: dataDirectories, MetricsURLs: getMetricsURLs(layout),
		FillerDirectory: filepath.Join(recorder.Mounts[0].Path, recorder.Template.RunDirectory, "filler"),
	}, err
}

// checkHistory prints the report. recordingError, if not nil, makes it inconclusive at best.
func (options *verifyOptions) checkHistory(command *cobra.Command, directories []string, recordingError error) error {
	report, err := verify.Check(directories, options.clockUncertainty)
	if err != nil {
		return errors.Join(recordingError, err)
	}
	if options.counts != nil {
		report.SetRetentions(&options.counts.Retentions, options.minReturnCount)
		report.SetAcceptedCreateCount(options.counts.AcceptedCreateCount, options.minAcceptedCreateCount)
	}
	if recordingError != nil {
		report.AddInconclusiveReason(recordingError.Error())
	}
	if err := printReport(command, report, options.isJSON); err != nil || report.Verdict == check.Passed {
		return err
	}
	return fmt.Errorf("the verdict is %s; the history is in %s", report.Verdict, strings.Join(directories, ", "))
}
