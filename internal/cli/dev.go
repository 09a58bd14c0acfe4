package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cli/demo"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/netsim"
)

func init() { register(groupTest, newDevCommand) }

// devOptions are the flags of `kivo dev` and its subcommands.
type devOptions struct {
	directory string
	isJSON    bool
}

func newDevCommand(*globalOptions) *cobra.Command {
	dev := &devOptions{}
	command := &cobra.Command{
		Use:     "dev",
		Short:   "Run three regions on this machine, with delays and faults",
		Example: "  kivo dev up --detach\n  kivo dev fault partition east\n  kivo dev down",
	}
	command.PersistentFlags().StringVar(&dev.directory, "dir", ".kivo", "`directory` of the dev cluster")
	command.AddCommand(dev.newUpCommand(), dev.newDownCommand(), dev.newFaultCommand(), dev.newListCommand(), dev.newAttachCommand(), newDemoCommand())
	return command
}

func (dev *devOptions) newUpCommand() *cobra.Command {
	var (
		options         devcluster.Options
		mountsPerRegion int
		roundTrips      = netsim.DefaultRoundTrips()
		isDetached      bool
		isDirect        bool
	)
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a dev cluster, or reopen the one in --dir",
		Long: `Start a dev cluster, or reopen the one in --dir with its data and settings.
The mounts are DIR/mnt/east-0, DIR/mnt/west-0, DIR/mnt/europe-0 and so on.
DIR/admin.yaml is the configuration for other commands.`,
		Example: "  kivo dev up --detach\n  kivo dev up --dir /tmp/kivo-dev --nodes-per-region 2 --rtt east-west=10ms",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if starter := supervisor.FindStarter(); starter != nil {
				err := dev.runController(command, func(*devcluster.Layout) { starter.Report(nil) })
				starter.Report(err)
				return err
			}
			flags := command.Flags()
			for _, name := range []string{"nodes-per-region", "shards"} {
				if count, _ := flags.GetInt(name); flags.Changed(name) && count < 1 {
					return usageError{fmt.Errorf("--%s is %d: expected at least 1", name, count)}
				}
			}
			if flags.Changed("mounts-per-region") {
				options.MountsPerRegion = &mountsPerRegion
			}
			if flags.Changed("rtt") {
				options.RoundTrips = &roundTrips
			}
			if flags.Changed("direct-in-region") {
				options.IsDirectInRegion = &isDirect
			}
			return dev.startCluster(command, options, isDetached)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodesPerRegion, "nodes-per-region", 0, "nodes in each region of a new cluster (default 1)")
	flags.IntVar(&mountsPerRegion, "mounts-per-region", 1, "mounts in each region; 0 needs no FUSE")
	flags.IntVar(&options.ShardCount, "shards", 0, "metadata shards of a new cluster (default 16)")
	flags.Var(&options.Capacity, "capacity", "disk space for the chunks of each node (default: the whole file system)")
	flags.StringVar((*string)(&options.LeaseRetention), "lease-retention", "", "`mode` of retained read leases: auto, off, or churn for tests (default auto)")
	flags.Var(&roundTrips, "rtt", "round-trip times between the regions")
	flags.BoolVar(&isDirect, "direct-in-region", false, "bypass the proxies within a region, for benchmarks; no single host can be cut off")
	flags.BoolVar(&isDetached, "detach", false, "return once the mounts are writable, and leave the cluster running")
	flags.BoolVar(&dev.isJSON, "json", false, "print the layout as JSON")
	return command
}

func (dev *devOptions) startCluster(command *cobra.Command, options devcluster.Options, isDetached bool) error {
	ctx := command.Context()
	if _, err := devcluster.GetLayout(ctx, dev.directory); err == nil {
		if !isDetached {
			return fmt.Errorf("the cluster in %s is already running", dev.directory)
		}
		if err := options.CheckUnchanged(dev.directory); err != nil {
			return err
		}
		layout, err := devcluster.ClearFaults(ctx, dev.directory)
		if err != nil {
			return err
		}
		return dev.printLayout(command, layout)
	}
	if err := devcluster.Prepare(dev.directory, options); err != nil {
		return err
	}
	if !isDetached {
		var printError error
		err := dev.runController(command, func(layout *devcluster.Layout) { printError = dev.printLayout(command, layout) })
		return errors.Join(err, printError)
	}
	logFile, err := devcluster.OpenLog(dev.directory, "dev")
	if err != nil {
		return err
	}
	defer logFile.Close()
	if err := supervisor.StartDetached([]string{"dev", "up", "--dir", dev.directory}, logFile); err != nil {
		return err
	}
	return dev.listCluster(command)
}

func (dev *devOptions) runController(command *cobra.Command, onReady func(*devcluster.Layout)) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return devcluster.Run(command.Context(), dev.directory, executable, onReady)
}

func (dev *devOptions) newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Unmount and stop a dev cluster, and keep its data",
		Example: "  kivo dev down && rm -r .kivo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.Down(command.Context(), dev.directory)
		},
	}
}

func (dev *devOptions) newFaultCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fault ACTION TARGET [DELAY]",
		Short: "Inject or end a fault",
		Long: `Inject or end a fault. TARGET is a region (east), a node (east-node-0) or a mount (east-0).
For a region, partition cuts off its nodes and mounts; the other actions apply to its nodes.

  partition  drop traffic silently; also one link (east-west) or one direction (east>west, east-0>*)
  delay      add DELAY, at most 1m, to the traffic that a partition of TARGET would drop
  heal       end the partition and the delay of TARGET; "heal all" ends all of them
  kill       SIGKILL; the supervisor of a mount restarts its daemon
  stop       SIGTERM; a mount is unmounted
  start      start what is stopped, including a node from "kivo node add"
  pause      SIGSTOP
  resume     SIGCONT
  wipe       kill a node, empty its disk, and discard what it sent that has not arrived
  fail-disk  make every disk write of a node fail until it restarts
  snapshot   keep a copy of a node's disk
  restore    kill a node and replace its disk with that copy`,
		Example:           "  kivo dev fault partition east\n  kivo dev fault partition 'east>west'\n  kivo dev fault delay '*>europe' 2s\n  kivo dev fault wipe west-node-0",
		Args:              cobra.RangeArgs(2, 3),
		ValidArgsFunction: dev.completeFault,
		RunE: func(command *cobra.Command, arguments []string) error {
			action, target := devcluster.Action(arguments[0]), arguments[1]
			if (action == devcluster.Delay) != (len(arguments) == 3) {
				return usageError{errors.New("DELAY is required for the action delay, and allowed for no other")}
			}
			if action != devcluster.Delay {
				return devcluster.Fault(command.Context(), dev.directory, action, target)
			}
			delay, err := time.ParseDuration(arguments[2])
			if err != nil {
				return usageError{fmt.Errorf("DELAY: %w", err)}
			}
			return devcluster.DelayTraffic(command.Context(), dev.directory, target, delay)
		},
	}
}

func (dev *devOptions) completeFault(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	var completions []string
	if len(arguments) == 0 {
		completions = devcluster.ListActions()
	} else if layout, err := devcluster.GetLayout(command.Context(), dev.directory); err == nil && len(arguments) == 1 {
		completions = layout.Regions
		for _, member := range slices.Concat(layout.Nodes, layout.Mounts) {
			completions = append(completions, member.Name)
		}
	}
	return completions, cobra.ShellCompDirectiveNoFileComp
}

func (dev *devOptions) newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the processes and partitions of a dev cluster",
		Example: "  kivo dev list --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return dev.listCluster(command) },
	}
	command.Flags().BoolVar(&dev.isJSON, "json", false, "print JSON")
	return command
}

func (dev *devOptions) listCluster(command *cobra.Command) error {
	layout, err := devcluster.GetLayout(command.Context(), dev.directory)
	if err != nil {
		return err
	}
	return dev.printLayout(command, layout)
}

func (dev *devOptions) printLayout(command *cobra.Command, layout *devcluster.Layout) error {
	if dev.isJSON {
		return printJSON(command, layout)
	}
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "NAME\tSTATE\tPID\tMETRICS\tPATH")
	for _, member := range slices.Concat(layout.Nodes, layout.Mounts) {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", member.Name, member.State, member.PID, member.HTTPAddress, member.Path)
	}
	fmt.Fprintf(table, "\nRound trips: %s\n", layout.RoundTrips)
	if len(layout.Partitions) > 0 {
		fmt.Fprintf(table, "Partitions: %s\n", strings.Join(layout.Partitions, ", "))
	}
	fmt.Fprintf(table, "For other commands: export %s=%s\n", configVariable, layout.AdminConfig)
	return table.Flush()
}

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Save, read and lose a region on a temporary dev cluster, and print the timings",
		Example: "  kivo dev demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			if !command.Flags().Changed("log-level") {
				slog.SetDefault(slog.New(slog.DiscardHandler))
			}
			return demo.Run(command.Context(), executable, command.OutOrStdout())
		},
	}
}
