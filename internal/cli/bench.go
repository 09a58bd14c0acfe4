package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/netsim"
)

func init() { register(groupTest, newBenchCommand) }

type benchOptions struct {
	bench.Config
	global                *globalOptions
	directory, roundTrips string
	startTime             string
	mountExecutable       string
	mounts, regions       []string
	fileSize              config.ByteSize
	usesAPI, isJSON       bool
}

func newBenchCommand(global *globalOptions) *cobra.Command {
	options := &benchOptions{global: global}
	command := &cobra.Command{
		Use:   "bench [WORKLOAD]",
		Short: "Offer load at a fixed rate, and report latency and its network floor",
		Long: `Offer load at a fixed rate, time each request from when it was due, and verify every answer.
It runs on the dev cluster in --dir, unless --mount or --region is given. Files stay in bench/RUN-ID.

  save         create, write and close new files (10 KB median, 150 KB p90); the default
  save-shared  the same, from all regions in one directory
  fsync        write 4 KiB and fsync
  append       append a record to one file from all regions, and fsync
  spool        deliver a job by rename, append a record, claim a job by rename
  bulk         save 64 MiB files
  publisher    a mix of cached code, image reads, uploads, a spool, locked sessions and fsyncs
  programs     the calls of WordPress, PHP, Maildir, tar and rsync, in directories of one region
  programs-shared  the same, from all regions in one directory per program
  namespace    saves, and cold reads of the trees that kivo populate has made

The latency cases have one client per region by default, and evenly spaced requests:

  private-writes      save, overwrite, append and close, write and fsync, in the client's directory
  private-log         append without a sync, and read the record
  shared-single-save  save in a directory that all regions use
  shared-gallery      list that directory, read its new files, check a name and save
  shared-lock         update a locked file of the client there
  published-tree      publish trees by rename, scan the other regions' at once, remove old ones
  published-link      the same by symbolic link
  reads-amid-saves    110 saves and 50 reads per second in one directory; 4 clients, random arrivals`,
		Example: `  kivo bench save --rate 200
  kivo bench spool --api --clients 100 --rotate 1s
  kivo bench publisher --config client.yaml --region east --mount-each /mnt --clients 40 --processes 40 --churn 3m \
      --run-id peak --start-at 2027-01-08T12:00:00Z --json > east-1.json
  kivo bench merge *.json`,
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: bench.ListWorkloads(),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Workload = cmp.Or(strings.Join(arguments, ""), "save")
			return options.runBenchmark(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", ".kivo", "`directory` of the dev cluster")
	flags.BoolVar(&options.usesAPI, "api", false, "use the Go API instead of the dev cluster's mounts")
	flags.StringArrayVar(&options.mounts, "mount", nil, "run on the mount `REGION=PATH`; repeatable")
	flags.StringSliceVar(&options.regions, "region", nil, "run in these `regions` through the Go API, with --config")
	flags.StringVar(&options.MountDirectory, "mount-each", "", "give each client process its own mount below `directory`, for as long as it runs")
	flags.StringVar(&options.mountExecutable, "mount-executable", "", "kivo `binary` of the mounts of --mount-each (default: this one)")
	flags.StringVar(&options.roundTrips, "rtt", netsim.DefaultRoundTrips().String(), "round-trip times for the floors, with --mount or --region")
	flags.StringSliceVar(&options.MetricsURLs, "metrics", nil, "`URLs` of the nodes' metrics, to count server requests; name each node on one host only")
	flags.Float64Var(&options.Rate, "rate", 0, "requests per second from each region on this host (default: the workload's, at most 160)")
	flags.DurationVar(&options.Surge.Duration, "surge-duration", 0, "multiply the rate by --surge-factor for this long")
	flags.DurationVar(&options.Surge.Start, "surge-start", 0, "time from the end of the warm-up to the surge")
	flags.Float64Var(&options.Surge.Factor, "surge-factor", 4, "multiple of --rate during the surge")
	flags.IntVar(&options.ClientCount, "clients", 0, "clients in each region on this host (default 4; latency cases 1)")
	flags.IntVar(&options.DirectoryCount, "directories", 0, "directories of each client in save (default 8), or of each published tree (default 9)")
	flags.IntVar(&options.ProcessCount, "processes", 1, "processes that share each region's clients")
	flags.IntVar(&options.Concurrency, "concurrency", 256, "limit of requests in progress per client")
	flags.IntVar(&options.SpoolConcurrency, "spool-concurrency", 0, "separate limit for the publisher's uploads and consumers (default: they share --concurrency)")
	flags.DurationVar(&options.Warmup, "warmup", 5*time.Second, "unmeasured time before the measurement")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time")
	flags.Var(&options.fileSize, "size", "size of every saved file (default: the workload's)")
	flags.BoolVar(&options.IsExclusive, "exclusive", false, "create files with O_EXCL")
	flags.Float64Var(&options.DeleteShare, "delete", 0, "share of the saved files to delete 10 s later")
	flags.DurationVar(&options.Rotation, "rotate", 0, "give the whole load to one region at a time, for this long each")
	flags.DurationVar(&options.Lifetime, "churn", 0, "mean lifetime of a client process; a tenth end by SIGKILL")
	flags.IntVar(&options.SpoolCount, "spools", 1, "spools that share the clients; each is used from all regions")
	flags.BoolVar(&options.KeepsListing, "keep-listing", false, "list a spool again only after a lost claim, instead of once per job")
	flags.IntVar(&options.UploadDirectoryCount, "upload-directories", 1, "upload directories that share the spools")
	flags.IntVar(&options.CachedFileCount, "cached-files", 0, "shared files that each client reads before its first request")
	flags.IntVar(&options.HeldLockCount, "held-locks", 0, "locks that each client holds while it runs; a lost one is an error")
	flags.StringArrayVar(&options.PopulationRoots, "population", nil, "`directory` in the volume that kivo populate has filled; repeatable")
	flags.StringVar(&options.RunID, "run-id", "", "name of the run, the same on all hosts (default: new)")
	flags.StringVar(&options.Host, "host", "", "unique name of this host (default: the host name)")
	flags.StringVar(&options.startTime, "start-at", "", "start of the warm-up on all hosts, in RFC 3339; - reads it from standard input once the clients are ready")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of arrivals, sizes and keys (default: random)")
	command.PersistentFlags().BoolVar(&options.isJSON, "json", false, "print JSON, with histograms and latency per second")

	command.AddCommand(&cobra.Command{
		Use:     "merge FILE...",
		Short:   "Merge the JSON results of the hosts of one run",
		Example: "  kivo bench merge east-1.json west-1.json europe-1.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := bench.MergeFiles(paths)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command, result, options.isJSON), result.Err())
		},
	}, &cobra.Command{
		Use: "client", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.RunClientProcess(command.Context(), os.Stdin, os.Stdout)
		},
	})
	return command
}

func (options *benchOptions) runBenchmark(command *cobra.Command) error {
	if err := options.findTargets(command); err != nil {
		return err
	}
	host, hostErr := os.Hostname()
	executable, err := os.Executable()
	if err := errors.Join(hostErr, err); err != nil {
		return err
	}
	options.applyDefaults(command)
	options.Host, options.RunID = cmp.Or(options.Host, host), cmp.Or(options.RunID, generateRunID())
	options.Seed, options.FileSize = cmp.Or(options.Seed, rand.Uint64()), int64(options.fileSize)
	options.MountCommand = append([]string{cmp.Or(options.mountExecutable, executable), "mount"}, devcluster.GetMountFlags()...)
	if err := errors.Join(options.parseStartTime(command), options.Validate()); err != nil {
		return usageError{err}
	}
	result, err := bench.Run(command.Context(), &options.Config, []string{executable, "bench", "client"})
	if err != nil {
		return err
	}
	return errors.Join(printReport(command, result, options.isJSON), result.Err())
}

// applyDefaults sets the flags that were not given and whose defaults depend on the workload.
func (options *benchOptions) applyDefaults(command *cobra.Command) {
	defaults, flags := bench.GetDefaults(options.Workload), command.Flags()
	if !flags.Changed("rate") {
		options.Rate = defaults.Rate
	}
	if !flags.Changed("clients") {
		options.ClientCount = max(defaults.ClientCount, options.ProcessCount)
	}
	if !flags.Changed("directories") {
		options.DirectoryCount = defaults.DirectoryCount
	}
}

func (options *benchOptions) parseStartTime(command *cobra.Command) error {
	options.GetStartTime = func() (time.Time, error) {
		text := options.startTime
		if text == "-" {
			if _, err := fmt.Fscanln(command.InOrStdin(), &text); err != nil {
				return time.Time{}, fmt.Errorf("reading the start time from standard input: %w", err)
			}
		}
		return time.Parse(time.RFC3339, text)
	}
	switch options.startTime {
	case "":
		options.GetStartTime = nil
	case "-":
	default:
		_, err := options.GetStartTime()
		return err
	}
	return nil
}

func (options *benchOptions) findTargets(command *cobra.Command) (err error) {
	if len(options.mounts) == 0 && len(options.regions) == 0 {
		return options.findDevTargets(command)
	}
	if options.Network, err = bench.ParseNetwork(options.roundTrips); err != nil {
		return usageError{err}
	}
	for _, value := range options.mounts {
		region, path, err := parseMount(value)
		if err != nil {
			return err
		}
		options.Targets = append(options.Targets, bench.Target{Region: region, MountPath: path})
	}
	for _, region := range options.regions {
		path, err := options.global.getConfigPath()
		if err != nil {
			return err
		}
		options.Targets = append(options.Targets, bench.Target{Region: region, ConfigPath: path})
	}
	return nil
}

func (options *benchOptions) findDevTargets(command *cobra.Command) error {
	layout, err := devcluster.GetLayout(command.Context(), options.directory)
	if err != nil {
		return err
	}
	if options.usesAPI || options.MountDirectory != "" || len(layout.Mounts) == 0 {
		for _, region := range layout.Regions {
			options.Targets = append(options.Targets, bench.Target{Region: region, ConfigPath: layout.ClientConfigs[region]})
		}
	} else {
		for _, mount := range layout.Mounts {
			options.Targets = append(options.Targets, bench.Target{Region: mount.Region, MountPath: mount.Path})
		}
	}
	options.MetricsURLs = nil
	for _, node := range layout.Nodes {
		if node.State == devcluster.StateRunning {
			options.MetricsURLs = append(options.MetricsURLs, "http://"+node.HTTPAddress+"/metrics")
		}
	}
	options.Network, err = bench.ParseNetwork(layout.RoundTrips.String())
	return err
}

// parseMount splits the value of a --mount flag.
func parseMount(value string) (region, path string, err error) {
	if region, path, _ = strings.Cut(value, "="); region == "" || path == "" {
		return "", "", usageError{fmt.Errorf("--mount is %q: expected REGION=PATH", value)}
	}
	return region, path, nil
}

func generateRunID() string { return strconv.FormatInt(time.Now().UnixNano(), 36) }

func printReport(command *cobra.Command, report fmt.Stringer, isJSON bool) error {
	if isJSON {
		return printJSON(command, report)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), report)
	return err
}
