package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/mount"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/diagnostics"
)

const (
	mountDaemonCommand  = "mount-daemon"
	hiddenCallersOption = "allow-hidden-callers"
	minMountCacheSize   = 1 << 20
	// rootLogDirectory holds the default log files of root's detached mounts.
	rootLogDirectory = "/var/log/kivo"
	// supervisorThreadCount is GOMAXPROCS of a supervisor.
	supervisorThreadCount = 2
)

func init() {
	register(groupRun, newMountCommand)
	register(groupRun, newMountDaemonCommand)
}

// daemonOptions are the flags that kivo mount passes on to its daemon.
type daemonOptions struct {
	region              string
	name                string
	subdirectory        string
	metricsAddress      string
	cacheSize           config.ByteSize
	allowsIDMapping     bool
	allowsHiddenCallers bool
}

func (options *daemonOptions) addFlags(flags *pflag.FlagSet) {
	options.cacheSize = client.DefaultCacheSize
	flags.StringVar(&options.region, "region", "", "`region` of this host (default: from the configuration)")
	flags.StringVar(&options.name, "name", "", "`name` in the list of sessions (default HOST:MOUNTPOINT)")
	flags.StringVar(&options.subdirectory, "subdir", "/", "`directory` of the volume to mount")
	flags.StringVar(&options.metricsAddress, "metrics-address", "", "serve /metrics, /healthz, /readyz and pprof on `host:port`")
	flags.Var(&options.cacheSize, "cache-size", "memory for cached metadata and data")
	flags.BoolVar(&options.allowsIDMapping, "idmap", false, "allow ID-mapped mounts, for containers in user namespaces (Linux 6.12 and later)")
	flags.BoolVar(&options.allowsHiddenCallers, hiddenCallersOption, false,
		"serve callers that /proc does not show, as on a mount without root; their ambiguous calls fail")
}

func (options *daemonOptions) getArguments(global *globalOptions) []string {
	return []string{
		"--config=" + global.configPath, "--log-level=" + global.logLevel, "--log-format=" + global.logFormat,
		"--region=" + options.region, "--name=" + options.name, "--subdir=" + options.subdirectory,
		"--metrics-address=" + options.metricsAddress, "--cache-size=" + strconv.FormatInt(int64(options.cacheSize), 10),
		"--idmap=" + strconv.FormatBool(options.allowsIDMapping),
		"--" + hiddenCallersOption + "=" + strconv.FormatBool(options.allowsHiddenCallers),
	}
}

type mountOptions struct {
	daemonOptions
	mountPoint     string
	stateFile      string
	logFile        string
	isReadOnly     bool
	isNoExec       bool
	isDetached     bool
	isResumable    bool
	showsSnapshots bool
}

func newMountCommand(global *globalOptions) *cobra.Command {
	options := &mountOptions{}
	command := &cobra.Command{
		Use:   "mount MOUNTPOINT",
		Short: "Mount the volume",
		Long: `Mount the volume with FUSE. A supervisor process holds the mount and restarts
the daemon if it dies. Unmount with umount, fusermount3 -u, SIGINT or SIGTERM.`,
		Example: `  kivo mount --config client.yaml --region europe --detach /mnt/kivo
  kivo mount --config client.yaml --subdir /sites/blog --read-only /srv/blog
  kivo mount --config client.yaml --snapshots --detach /mnt/kivo-snapshots`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.mountPoint = arguments[0]
			starter := supervisor.FindStarter()
			err := options.run(command.Context(), global, func() { starter.Report(nil) })
			if err != nil {
				starter.Report(err)
			}
			return err
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.BoolVar(&options.isReadOnly, "read-only", false, "refuse all changes")
	flags.BoolVar(&options.showsSnapshots, snapshotsOption, false, "show each snapshot as a read-only directory, in place of the volume")
	flags.BoolVar(&options.isNoExec, "no-exec", false, "refuse to execute files")
	flags.BoolVar(&options.isDetached, "detach", false, "return once the mount is ready, and keep it running in the background")
	flags.StringVar(&options.logFile, "log-file", "", "with --detach, append logs to `file` (default: in "+rootLogDirectory+", or the user's cache directory)")
	flags.StringVar(&options.stateFile, "state-file", "", "keep the process IDs in `file` while the mount is ready")
	flags.BoolVar(&options.isResumable, "resumable", false, "never unmount, and let kivo csi replace the supervisor")
	_ = flags.MarkHidden("resumable") // Fails only for an unknown flag.
	return command
}

func (options *mountOptions) run(ctx context.Context, global *globalOptions, onReady func()) error {
	if err := options.complete(global); err != nil {
		return err
	}
	if options.isDetached {
		return options.startDetached(global)
	}
	// A working directory would keep its file system busy.
	if err := os.Chdir("/"); err != nil {
		return err
	}
	if options.showsSnapshots {
		return options.serveSnapshots(ctx, global, onReady)
	}
	runtime.GOMAXPROCS(supervisorThreadCount)
	return supervisor.Run(ctx, supervisor.Options{
		MountPoint:      options.mountPoint,
		Source:          global.configPath,
		IsReadOnly:      options.isReadOnly,
		IsNoExec:        options.isNoExec,
		DaemonArguments: append([]string{mountDaemonCommand}, options.getArguments(global)...),
		StateFile:       options.stateFile,
		IsResumable:     options.isResumable,
		OnReady:         onReady,
		Logger:          slog.With("mount", options.name),
	})
}

// complete validates the options, applies defaults and makes paths absolute.
func (options *mountOptions) complete(global *globalOptions) (err error) {
	if options.cacheSize < minMountCacheSize {
		return usageError{fmt.Errorf("--cache-size is %s: expected at least 1 MiB", &options.cacheSize)}
	}
	if options.logFile != "" && !options.isDetached {
		return usageError{errors.New("--log-file needs --detach; a mount in the foreground logs to standard error")}
	}
	if err := options.checkSnapshotOptions(); err != nil {
		return err
	}
	if global.configPath, err = global.getConfigPath(); err != nil {
		return err
	}
	for _, path := range []*string{&global.configPath, &options.mountPoint, &options.stateFile} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	// The daemon reports a configuration that cannot be loaded.
	if endpoint, err := global.loadEndpoint(); err == nil && endpoint.Credentials.Identity().IsReadOnly {
		options.isReadOnly = true
	}
	hostName, err := os.Hostname()
	options.name = cmp.Or(options.name, hostName+":"+options.mountPoint)
	return err
}

func (options *mountOptions) startDetached(global *globalOptions) error {
	logFile, err := options.openLogFile()
	if err != nil {
		return fmt.Errorf("open the log file: %w", err)
	}
	defer logFile.Close()
	arguments := append([]string{"mount"}, options.getArguments(global)...)
	arguments = append(arguments, "--state-file="+options.stateFile, "--read-only="+strconv.FormatBool(options.isReadOnly),
		"--no-exec="+strconv.FormatBool(options.isNoExec), "--resumable="+strconv.FormatBool(options.isResumable),
		"--"+snapshotsOption+"="+strconv.FormatBool(options.showsSnapshots), options.mountPoint)
	return supervisor.StartDetached(arguments, logFile)
}

func (options *mountOptions) openLogFile() (*os.File, error) {
	path := options.logFile
	if path == "" {
		directory := rootLogDirectory
		if os.Geteuid() != 0 {
			cacheDirectory, err := os.UserCacheDir()
			if err != nil {
				return nil, err
			}
			directory = filepath.Join(cacheDirectory, "kivo")
		}
		if err := os.MkdirAll(directory, 0o750); err != nil {
			return nil, err
		}
		// Two mount points that map to one name share a file; each line names its mount.
		name := url.PathEscape(strings.ReplaceAll(strings.TrimPrefix(options.mountPoint, "/"), "/", "-"))
		path = filepath.Join(directory, fmt.Sprintf("%.200s.log", name))
	}
	return supervisor.OpenLogFile(path)
}

func newMountDaemonCommand(global *globalOptions) *cobra.Command {
	options := &daemonOptions{}
	command := &cobra.Command{
		Use:    mountDaemonCommand,
		Short:  "Serve a mount; started by kivo mount",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			link, err := supervisor.Attach()
			if err != nil {
				return err
			}
			if err := options.runDaemon(command.Context(), global, link); err != nil && link.ReportFailure(err) != nil {
				return err
			}
			return nil
		},
	}
	options.addFlags(command.Flags())
	return command
}

func (options *daemonOptions) runDaemon(ctx context.Context, global *globalOptions, link *supervisor.Link) error {
	var connection atomic.Pointer[client.Client]
	registry := diagnostics.NewRegistry()
	stopDiagnostics, err := diagnostics.Serve(options.metricsAddress, registry, func(ctx context.Context) error {
		if connection.Load() == nil {
			return errors.New("the mount has no session yet")
		}
		_, err := connection.Load().Inodes().GetAttributes(ctx, connection.Load().Inodes().GetRoot())
		return err
	})
	if err != nil {
		return err
	}
	defer stopDiagnostics()
	return mount.Serve(ctx, link, mount.Options{
		Client: client.Options{
			ConfigPath: global.configPath,
			Region:     options.region,
			Name:       options.name,
			CacheSize:  int64(options.cacheSize),
			Logger:     slog.With("mount", options.name),
			Registerer: registry,
		},
		Subdirectory:        options.subdirectory,
		AllowsIDMapping:     options.allowsIDMapping,
		AllowsHiddenCallers: options.allowsHiddenCallers,
		OnConnect:           connection.Store,
	})
}
