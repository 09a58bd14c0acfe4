// Package cli implements the kivo command. Each subcommand registers itself in its own file.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/process/version"
	"github.com/kivane/kivo/internal/transport"
)

// Groups of commands in the help output.
const (
	groupRun     = "run"
	groupInspect = "inspect"
	groupOperate = "operate"
	groupTest    = "test"
)

const (
	configVariable = "KIVO_CONFIG"
	exitFailure    = 1
	exitUsage      = 2
)

type registration struct {
	group      string
	newCommand func(*globalOptions) *cobra.Command
}

var registrations []registration

// register adds a top-level command. It is called from init functions.
func register(group string, newCommand func(*globalOptions) *cobra.Command) {
	registrations = append(registrations, registration{group, newCommand})
}

// globalOptions are the flags of all commands.
type globalOptions struct {
	configPath string
	logLevel   string
	logFormat  string
}

// getConfigPath returns the value of --config or KIVO_CONFIG.
func (global *globalOptions) getConfigPath() (string, error) {
	if path := cmp.Or(global.configPath, os.Getenv(configVariable)); path != "" {
		return path, nil
	}
	return "", errors.New("no configuration file: pass --config FILE or set " + configVariable)
}

func (global *globalOptions) loadClientConfig() (*config.Client, error) {
	path, err := global.getConfigPath()
	if err != nil {
		return nil, err
	}
	return config.LoadClient(path)
}

func (global *globalOptions) loadEndpoint() (transport.Endpoint, error) {
	client, err := global.loadClientConfig()
	if err != nil {
		return transport.Endpoint{}, err
	}
	endpoint, err := transport.LoadEndpoint(client)
	if err != nil {
		return transport.Endpoint{}, err
	}
	if endpoint.Cluster, err = transport.DiscoverNodes(context.Background(), endpoint); err != nil {
		slog.Warn("discovery is incomplete", "error", err)
	}
	return endpoint, nil
}

// configureLogging sets the default slog logger.
func (global *globalOptions) configureLogging() error {
	var level slog.Level
	if level.UnmarshalText([]byte(global.logLevel)) != nil {
		return fmt.Errorf("--log-level is %q: expected debug, info, warn or error", global.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	switch global.logFormat {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q: expected text or json", global.logFormat)
	}
	return nil
}

func newRootCommand() *cobra.Command {
	global := &globalOptions{}
	root := &cobra.Command{
		Use:   "kivo",
		Short: "One POSIX volume, writable from three regions",
		Example: `  kivo dev up --detach
  echo hello > .kivo/mnt/east-0/greeting && cat .kivo/mnt/europe-0/greeting
  kivo status --config .kivo/admin.yaml
  kivo dev down`,
		Version:           version.Get(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(*cobra.Command, []string) error { return global.configureLogging() },
	}
	flags := root.PersistentFlags()
	flags.StringVar(&global.configPath, "config", "", "configuration `file` (default $"+configVariable+")")
	flags.StringVar(&global.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&global.logFormat, "log-format", "text", "text or json")
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return usageError{err} })
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run:"},
		&cobra.Group{ID: groupInspect, Title: "Inspect:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
		&cobra.Group{ID: groupTest, Title: "Develop and test:"},
	)
	for _, entry := range registrations {
		command := entry.newCommand(global)
		command.GroupID = entry.group
		root.AddCommand(command)
		markUsageErrors(command)
		wrapIntegerFlags(command)
	}
	return root
}

// usageError is an invalid flag or argument.
type usageError struct{ error }

// markUsageErrors wraps the argument errors of command and its descendants in
// usageError, and makes an unknown subcommand one; cobra would print help and succeed.
func markUsageErrors(command *cobra.Command) {
	if !command.Runnable() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return usageError{err}
			}
			return nil
		}
	}
	for _, child := range command.Commands() {
		markUsageErrors(child)
	}
}

// Main runs the command in os.Args and returns the exit status. The first SIGINT
// or SIGTERM ends the command's context, and the second terminates the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	if command == root || errors.As(err, &usageError{}) {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

// printJSON writes value to the command's output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
