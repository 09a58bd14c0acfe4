package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
)

const (
	ownerTimeout    = 30 * time.Second
	ownerHedgeDelay = 500 * time.Millisecond
)

func init() { register(groupInspect, newOwnerCommand) }

// ownerReport is the output of `kivo owner`.
type ownerReport struct {
	Home        string `json:"home"`
	OwnerRegion string `json:"owner_region"`
	Epoch       uint64 `json:"epoch"`
	IsPinned    bool   `json:"pinned"`
	// RecordPath is the subtree that moves as one. It is empty where a shard's default applies.
	RecordPath      string             `json:"record_path"`
	Reason          string             `json:"reason"`
	ChangedAt       time.Time          `json:"changed_at,omitzero"`
	WritesPerSecond map[string]float64 `json:"writes_per_second"`
	// Retentions has an element for each region that retains a lease on the path.
	Retentions []retentionReport `json:"retained_by"`
}

// retentionReport is a lease that its region keeps through other regions' writes.
type retentionReport struct {
	Region string `json:"region"`
	// Path is the retained directory. `kivo top` leaves it out.
	Path string `json:"path,omitempty"`
	// IsRecursive means that the lease covers the subtree of Path, and not only its entries.
	IsRecursive bool      `json:"recursive"`
	Reason      string    `json:"reason"`
	RetainedAt  time.Time `json:"retained_at"`
}

var retentionReasons = map[metapb.RetentionReason]string{
	metapb.RetentionReason_RETENTION_REASON_READS:            "its reads outweigh the delay that it adds to writes",
	metapb.RetentionReason_RETENTION_REASON_READS_AND_WRITES: "it reads and writes here, and its reads outweigh the delay that it adds to writes",
	metapb.RetentionReason_RETENTION_REASON_PARENT:           "it came here from a directory that it retains",
	metapb.RetentionReason_RETENTION_REASON_CHURN:            "its node has lease_retention: churn",
}

var ownerReasons = map[metapb.Reason]string{
	metapb.Reason_REASON_DEFAULT:  "the hub owns what no record covers",
	metapb.Reason_REASON_CREATED:  "created from this region",
	metapb.Reason_REASON_TRAFFIC:  "most writes came from this region",
	metapb.Reason_REASON_SHARED:   "written from several regions, so the hub owns it",
	metapb.Reason_REASON_PARENT:   "followed its parent",
	metapb.Reason_REASON_OPERATOR: "set by an operator",
}

func newOwnerReport(owner *metapb.Owner, regions []string) ownerReport {
	location := owner.GetLocation()
	record := location.GetRecord()
	report := ownerReport{
		Home: regions[record.GetAssignedRegion()], OwnerRegion: regions[location.GetOwnerRegion()], Epoch: record.GetEpoch(), IsPinned: record.GetIsPinned(),
		RecordPath: escapeText(owner.GetRecordPath()), Reason: ownerReasons[record.GetReason()], WritesPerSecond: map[string]float64{},
		Retentions: []retentionReport{},
	}
	if changed := record.GetChangedUnixNanoseconds(); changed != 0 {
		report.ChangedAt = time.Unix(0, changed).UTC().Truncate(time.Millisecond)
	}
	for region, rate := range location.GetWriteRates() {
		report.WritesPerSecond[regions[region]] = rate
	}
	for _, retention := range location.GetRetentions() {
		report.Retentions = append(report.Retentions, retentionReport{
			Region: regions[retention.Region], IsRecursive: retention.IsRecursive, Reason: retentionReasons[retention.Reason],
			RetainedAt: time.Unix(0, retention.UnixNanoseconds).UTC().Truncate(time.Millisecond),
		})
	}
	for index, path := range owner.GetRetentionPaths() {
		report.Retentions[index].Path = escapeText(path)
	}
	return report
}

func newOwnerCommand(global *globalOptions) *cobra.Command {
	var isJSON bool
	// newRun returns the body of a command that sends change, or only asks if change is nil.
	newRun := func(change *metapb.SetOwnerRequest) func(*cobra.Command, []string) error {
		return func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), ownerTimeout)
			defer cancel()
			report, regions, err := runOwner(ctx, global, arguments, change)
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command, report)
			}
			return printOwner(command, report, regions)
		}
	}
	command := &cobra.Command{
		Use:   "owner PATH",
		Short: "Show which region owns a path, and why",
		Long: `Show which region owns a path, the recent writes of each region, and the reason for the last move.
A region that retains a lease on the path reads it locally, and confirms each write as the owner does.
PATH is a path inside a mount, or else a path from the root of the volume that --config names.
The owner differs from the assigned region (Home) while that region is down.`,
		Example: "  kivo owner /mnt/kivo/uploads\n  kivo owner /uploads/2027 --config admin.yaml --json",
		Args:    cobra.ExactArgs(1),
		RunE:    newRun(nil),
	}
	command.PersistentFlags().BoolVar(&isJSON, "json", false, "print JSON")
	command.AddCommand(&cobra.Command{
		Use: "pin PATH [REGION]", Short: "Keep a subtree in a region, or in its currently assigned one",
		Example: "  kivo owner pin /uploads europe", Args: cobra.RangeArgs(1, 2), RunE: newRun(&metapb.SetOwnerRequest{IsPinned: true}),
	}, &cobra.Command{
		Use: "unpin PATH", Short: "Let a subtree follow its writers again",
		Example: "  kivo owner unpin /uploads", Args: cobra.ExactArgs(1), RunE: newRun(&metapb.SetOwnerRequest{}),
	}, &cobra.Command{
		Use: "move PATH REGION", Short: "Hand a subtree to a region now, and leave it free to move again",
		Example: "  kivo owner move /uploads west", Args: cobra.ExactArgs(2), RunE: newRun(&metapb.SetOwnerRequest{}),
	})
	return command
}

func runOwner(ctx context.Context, global *globalOptions, arguments []string, change *metapb.SetOwnerRequest) (ownerReport, []string, error) {
	configPath, inode, err := resolveOwnerPath(ctx, global, arguments[0], change != nil)
	if err != nil {
		return ownerReport{}, nil, err
	}
	clientConfig, err := config.LoadClient(configPath)
	if err != nil {
		return ownerReport{}, nil, err
	}
	if len(arguments) == 2 {
		region, err := clientConfig.Cluster.FindRegion(arguments[1])
		if err != nil {
			return ownerReport{}, nil, usageError{err}
		}
		change.AssignedRegion = new(uint32(region))
	}
	endpoint, err := transport.LoadEndpoint(clientConfig)
	if err != nil {
		return ownerReport{}, nil, err
	}
	if change != nil {
		change.Inode = uint64(inode)
	}
	nodes := newConfiguredNodes(endpoint)
	defer nodes.Close()
	owner, err := callAnyNode(nodes, ownerHedgeDelay, func(connection grpc.ClientConnInterface) (*metapb.Owner, error) {
		service := metapb.NewOwnershipClient(connection)
		if change == nil {
			return service.GetOwner(ctx, &metapb.GetOwnerRequest{Inode: uint64(inode)})
		}
		return service.SetOwner(ctx, change)
	})
	if err != nil {
		return ownerReport{}, nil, fmt.Errorf("%q: %w", arguments[0], err)
	}
	return newOwnerReport(owner, endpoint.Cluster.Regions), endpoint.Cluster.Regions, nil
}

// resolveOwnerPath returns the inode of path and the configuration to ask about it with.
func resolveOwnerPath(ctx context.Context, global *globalOptions, path string, isChange bool) (configPath string, inode client.Inode, err error) {
	configPath, configErr := global.getConfigPath()
	location, mountErr := mountapi.GetLocation(path)
	switch {
	case configErr != nil && isChange:
		return "", 0, fmt.Errorf("changing an owner needs the administrator's configuration: %w", configErr)
	case configErr != nil && mountErr != nil:
		return "", 0, errors.Join(mountErr, configErr)
	case configErr != nil:
		return location.ConfigPath, location.Inode, nil
	case mountErr == nil:
		// An inode number means another file in another cluster.
		configured, err := config.LoadClient(configPath)
		if err == nil && configured.Cluster.ID != location.ClusterID {
			err = fmt.Errorf("%q is in a mount of cluster %s, but %s is of cluster %s", path, location.ClusterID, configPath, configured.Cluster.ID)
		}
		return configPath, location.Inode, err
	case !isOutsideMounts(mountErr):
		return "", 0, mountErr
	}
	connection, err := connectInRegion(ctx, client.Options{ConfigPath: configPath, Name: "kivo owner"})
	if err != nil {
		return "", 0, err
	}
	attributes, err := connection.Resolve(ctx, path)
	return configPath, attributes.Inode, errors.Join(err, connection.Close(ctx))
}

// isOutsideMounts reports whether err of [mountapi.GetLocation] allows the path to be resolved from the root of the volume.
func isOutsideMounts(err error) bool {
	return errors.Is(err, mountapi.ErrNotMounted) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

func printOwner(command *cobra.Command, report ownerReport, regions []string) error {
	table := newTable(command.OutOrStdout())
	fmt.Fprintf(table, "Owner:\t%s\nHome:\t%s\nEpoch:\t%d\nPinned:\t%t\n", report.OwnerRegion, report.Home, report.Epoch, report.IsPinned)
	if report.RecordPath != "" {
		fmt.Fprintf(table, "Record:\t%s, set at %s\n", report.RecordPath, report.ChangedAt.Format(time.RFC3339))
	}
	fmt.Fprintf(table, "Reason:\t%s\nWrites/s:\t%s\n", report.Reason, formatWriteRates(report, regions))
	for _, retention := range report.Retentions {
		extent := "the entries of"
		if retention.IsRecursive {
			extent = "everything below"
		}
		fmt.Fprintf(table, "Retained:\t%s, for %s %s since %s: %s\n", retention.Region, extent, retention.Path, retention.RetainedAt.Format(time.RFC3339), retention.Reason)
	}
	return table.Flush()
}

func formatWriteRates(report ownerReport, regions []string) string {
	rates := make([]string, len(regions))
	for index, region := range regions {
		rates[index] = fmt.Sprintf("%s %.1f", region, report.WritesPerSecond[region])
	}
	return strings.Join(rates, ", ")
}
