package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/mountapi"
)

const (
	// watchProgressInterval is the longest time between two lines of JSON.
	watchProgressInterval = 5 * time.Second
	// watchCacheSize is small because a watcher reads no file.
	watchCacheSize = client.MinCacheSize
	// The kinds of the lines that report no change.
	eventReady, eventProgress client.EventKind = "ready", "progress"
)

func init() { register(groupInspect, newWatchCommand) }

// watchLine is one line of `kivo watch --json`. Its names have the escapes of a Go string.
type watchLine struct {
	Event       client.EventKind `json:"event"`
	Name        string           `json:"name,omitempty"`
	OldName     string           `json:"old_name,omitempty"`
	IsDirectory bool             `json:"directory,omitempty"`
	Cursor      string           `json:"cursor"`
}

func newWatchCommand(global *globalOptions) *cobra.Command {
	var cursor string
	var isJSON bool
	clients := &bulkClients{global: global, name: "kivo watch", cacheSize: watchCacheSize}
	command := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print the changes in a directory, from every mount and region",
		Long: `Print one line for each change in the directory PATH: created, saved, attributes, removed, renamed, moved_in or moved_out.
The contents of subdirectories are not covered. A line "gap" means that changes may be missing: list the directory again.
With --json each line has a cursor, from which --since continues. The first line is "ready".
PATH is a path inside a mount, or else a path from the root of the volume that --config names.`,
		Example: "  kivo watch /mnt/kivo/spool/new\n  kivo watch /spool/new --config client.yaml --json --since \"$(cat cursor)\"",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			watcher, err := openWatcher(ctx, clients, arguments[0], cursor)
			if err == nil {
				err = printEvents(ctx, watcher, newLinePrinter(command, arguments[0], isJSON))
			}
			if err = cmp.Or(err, clients.closeAll(ctx)); err != nil {
				return escapedError{fmt.Errorf("%s: %w", arguments[0], err)}
			}
			return nil
		},
	}
	clients.addRegionFlag(command.Flags())
	command.Flags().StringVar(&cursor, "since", "", "continue after this `cursor` of an earlier run (default: start now)")
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON object on each line")
	return command
}

// openWatcher applies the permissions of this process's user.
func openWatcher(ctx context.Context, clients *bulkClients, path, cursor string) (*client.Watcher, error) {
	user, err := getUnprivilegedUser()
	if err != nil {
		return nil, err
	}
	if user != nil {
		ctx = client.WithCaller(ctx, *user)
	}
	location, mountErr := mountapi.GetLocation(path)
	if mountErr != nil {
		if !isOutsideMounts(mountErr) {
			return nil, mountErr
		}
		if _, err := clients.global.getConfigPath(); err != nil {
			return nil, fmt.Errorf("%w; %w", mountErr, err)
		}
		connection, err := clients.connect(ctx, nil)
		if err != nil {
			return nil, err
		}
		watcher, err := connection.Watch(ctx, strings.TrimPrefix(path, "kivo:"), cursor)
		return watcher, errors.Unwrap(err) // The caller names the path.
	}
	connection, err := clients.connect(ctx, &location)
	if err != nil {
		return nil, err
	}
	// An inode number means another file in another cluster.
	if clusterID := connection.Inodes().ClusterID(); clusterID != location.ClusterID {
		return nil, fmt.Errorf("the mount is of cluster %s, but the configuration is of cluster %s", location.ClusterID, clusterID)
	}
	return connection.Inodes().Watch(ctx, location.Inode, cursor)
}

// printEvents returns nil when ctx ends, after a last cursor.
func printEvents(ctx context.Context, watcher *client.Watcher, printLine func(watchLine) error) error {
	defer watcher.Close()
	err := printLine(watchLine{Event: eventReady, Cursor: watcher.GetCursor()})
	for err == nil && ctx.Err() == nil {
		nextCtx, cancel := context.WithTimeout(ctx, watchProgressInterval)
		var event client.Event
		switch event, err = watcher.Next(nextCtx); {
		case err == nil:
			err = printLine(watchLine{event.Kind, escapeText([]byte(event.Name)), escapeText([]byte(event.OldName)), event.Type == syscall.S_IFDIR, event.Cursor})
		case nextCtx.Err() != nil && errors.Is(err, syscall.EINTR):
			err = printLine(watchLine{Event: eventProgress, Cursor: watcher.GetCursor()})
		}
		cancel()
	}
	return err
}

func newLinePrinter(command *cobra.Command, path string, isJSON bool) func(watchLine) error {
	if isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetEscapeHTML(false)
		return func(line watchLine) error { return encoder.Encode(line) }
	}
	return func(line watchLine) error {
		if line.Event == eventReady {
			command.PrintErrln("watching", escapeText([]byte(path)))
			return nil
		}
		return printTextLine(command.OutOrStdout(), line)
	}
}

// printTextLine separates the fields by tabs, which names have only as escapes.
func printTextLine(output io.Writer, line watchLine) (err error) {
	if line.IsDirectory {
		line.Name, line.OldName = line.Name+"/", line.OldName+"/"
	}
	switch line.Event {
	case eventProgress:
	case client.EventGap:
		_, err = fmt.Fprintln(output, line.Event)
	case client.EventRenamed:
		_, err = fmt.Fprintf(output, "%s\t%s\t%s\n", line.Event, line.Name, line.OldName)
	default:
		_, err = fmt.Fprintf(output, "%s\t%s\n", line.Event, line.Name)
	}
	return err
}
