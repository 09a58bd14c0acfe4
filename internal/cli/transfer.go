package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/transfer"
)

// transferCommand is what kivo import, cp, sync and rm share.
type transferCommand struct {
	transfer.Options
	clients                    bulkClients
	isJSON, isQuiet, isVerbose bool
}

// transferFunc runs a command on its arguments.
type transferFunc func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error

// newTransferCommand gives command the shared flags, and run as its body.
func newTransferCommand(global *globalOptions, command *cobra.Command, run transferFunc) *transferCommand {
	shared := &transferCommand{clients: bulkClients{global: global, name: command.Name()}}
	command.RunE = func(command *cobra.Command, arguments []string) error { return shared.execute(command, arguments, run) }
	flags := command.Flags()
	shared.clients.addRegionFlag(flags)
	flags.IntVar(&shared.Parallelism, "parallelism", transfer.DefaultParallelism, "directories, batches and files in progress at once")
	flags.BoolVar(&shared.isJSON, "json", false, "print the summary as JSON")
	flags.BoolVarP(&shared.isQuiet, "quiet", "q", false, "print no progress and no summary")
	flags.BoolVarP(&shared.isVerbose, "verbose", "v", false, "print each change")
	return shared
}

func (shared *transferCommand) addSyncFlags(command *cobra.Command) {
	command.Flags().BoolVar(&shared.DeletesExtras, "delete", false, "remove what DESTINATION has and SOURCE lacks")
	command.Flags().BoolVarP(&shared.ComparesContent, "compare-content", "c", false, "compare the bytes of files whose size and time match, and copy those that differ")
}

func (shared *transferCommand) addDryRunFlag(command *cobra.Command, shorthand string) {
	command.Flags().BoolVarP(&shared.IsDryRun, "dry-run", shorthand, false, "print each change, and make none")
}

func (shared *transferCommand) execute(command *cobra.Command, arguments []string, run transferFunc) (err error) {
	if shared.Parallelism < 1 || shared.Parallelism > transfer.MaxParallelism {
		return usageError{fmt.Errorf("--parallelism is %d: expected 1 to %d", shared.Parallelism, transfer.MaxParallelism)}
	}
	if shared.User, err = getUnprivilegedUser(); err != nil {
		return err
	}
	shared.Connect = shared.clients.connect
	shared.setCallbacks(command)
	ctx, progress, start := command.Context(), &transfer.Progress{}, time.Now()
	describe := func() string { return summarizeTransfer(progress, start).format(command.Name() == "import") }
	if runOnce := func() error { return run(ctx, arguments, shared.Options, progress) }; shared.isQuiet {
		err = runOnce()
	} else {
		err = runWithProgress(command, describe, runOnce)
	}
	var printErr error
	switch summary := summarizeTransfer(progress, start); {
	case err != nil && summary.Scanned+summary.Deleted+summary.Failed == 0:
	case shared.isJSON:
		printErr = printJSON(command, summary)
	case shared.IsDryRun && !shared.isQuiet:
		_, printErr = fmt.Fprintln(command.OutOrStdout(), describe(), "(dry run)")
	case !shared.isQuiet:
		_, printErr = fmt.Fprintln(command.OutOrStdout(), describe())
	}
	if err = errors.Join(err, printErr, shared.clients.closeAll(ctx)); err != nil {
		return escapedError{err}
	}
	return nil
}

// escapedError keeps the bytes of a path from reaching a terminal.
type escapedError struct{ error }

func (err escapedError) Unwrap() error { return err.error }

func (err escapedError) Error() string {
	// Parts of the message are quoted already.
	return strings.NewReplacer(`\"`, `"`, `\\`, `\`).Replace(escapeText([]byte(err.error.Error())))
}

func (shared *transferCommand) setCallbacks(command *cobra.Command) {
	shared.OnFailure = func(path string, err error) {
		if pathErr, isPathErr := errors.AsType[*fs.PathError](err); !isPathErr || pathErr.Path != path {
			err = fmt.Errorf("%s: %w", path, err)
		}
		command.PrintErrln(escapedError{err})
	}
	hasNotified := shared.isQuiet
	shared.OnFallback = func(path string, reason error) {
		if !hasNotified {
			command.PrintErrln(escapedError{fmt.Errorf("%s: going through the mount, which is slower: %w", path, reason)})
		}
		hasNotified = true
	}
	if (shared.isVerbose || shared.IsDryRun) && !shared.isJSON {
		shared.OnChange = func(action transfer.Action, path string) {
			fmt.Fprintln(command.OutOrStdout(), action, escapeText([]byte(path)))
		}
	}
}

// getUnprivilegedUser returns nil if this process may read and change any file.
func getUnprivilegedUser() (*client.Caller, error) {
	const required = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return nil, fmt.Errorf("get the capabilities: %w", err)
	}
	if capabilities[0].Effective&required == required {
		return nil, nil
	}
	groups, err := os.Getgroups()
	user := &client.Caller{UID: uint32(os.Geteuid()), Groups: []uint32{uint32(os.Getegid())}}
	for _, group := range groups {
		user.Groups = append(user.Groups, uint32(group))
	}
	return user, err
}

type transferSummary struct {
	Scanned     uint64  `json:"scanned"`
	Copied      uint64  `json:"copied"`
	CopiedBytes uint64  `json:"copied_bytes"`
	Verified    uint64  `json:"verified"`
	Updated     uint64  `json:"updated"`
	Unchanged   uint64  `json:"unchanged"`
	Deleted     uint64  `json:"deleted"`
	Extra       uint64  `json:"extra"`
	Unstable    uint64  `json:"unstable"`
	Failed      uint64  `json:"failed"`
	Seconds     float64 `json:"seconds"`
}

func summarizeTransfer(progress *transfer.Progress, start time.Time) transferSummary {
	return transferSummary{
		Scanned: progress.Scanned.Load(), Copied: progress.Copied.Load(), CopiedBytes: progress.CopiedBytes.Load(), Verified: progress.Verified.Load(),
		Updated: progress.Updated.Load(), Unchanged: progress.Unchanged.Load(), Deleted: progress.Deleted.Load(), Extra: progress.Extra.Load(),
		Unstable: progress.Unstable.Load(), Failed: progress.Failed.Load(), Seconds: time.Since(start).Seconds(),
	}
}

// format always has the number of failures, and other counts of 0 only if withZeros.
func (s transferSummary) format(withZeros bool) string {
	var counts strings.Builder
	for _, counter := range []struct {
		count uint64
		label string
	}{
		{s.Scanned, "scanned"}, {s.Copied, fmt.Sprintf("copied (%s, %.0f/s)", humanize.IBytes(s.CopiedBytes), float64(s.Copied)/s.Seconds)},
		{s.Verified, "verified"}, {s.Updated, "updated"}, {s.Unchanged, "unchanged"}, {s.Deleted, "deleted"}, {s.Extra, "extra"}, {s.Unstable, "unstable"},
	} {
		// Bytes count before the first file is complete.
		if withZeros || counter.count > 0 || s.CopiedBytes > 0 && strings.HasPrefix(counter.label, "copied") {
			fmt.Fprintf(&counts, "%d %s, ", counter.count, counter.label)
		}
	}
	return fmt.Sprintf("%.1f s: %s%d failed", s.Seconds, &counts, s.Failed)
}
