package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/mount/mountapi"
	"github.com/kivane/kivo/internal/pb/backuppb"
	"github.com/kivane/kivo/internal/tools/backup"
	"github.com/kivane/kivo/internal/tools/backup/repository"
	"github.com/kivane/kivo/internal/transport"
)

// backupCreateCommand is one run of kivo backup create.
type backupCreateCommand struct {
	backup.CreateOptions
	options       *repositoryOptions
	output        *backupOutput
	clients       bulkClients
	isUnencrypted bool
}

func newBackupCreateCommand(global *globalOptions, options *repositoryOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Take a snapshot, and add it to the repository",
		Long: `Take a snapshot, and send what the repository lacks of it. The snapshot stays until the next backup, which
reads only what has changed since. An empty location becomes a repository. Run the same command again to resume.
A path that is damaged in the volume is named and left out. The backup then has all other paths, and the exit status is 1.`,
		Example: "  kivo backup create --config admin.yaml --key backup.key --repository s3://backups/kivo --s3-endpoint https://s3.example.com",
		Args:    cobra.NoArgs,
	}
	create := &backupCreateCommand{options: options, output: newBackupOutput(command), clients: bulkClients{global: global, name: "backup"}}
	command.Flags().BoolVar(&create.IsFull, "full", false, "send everything again, as after damage")
	command.Flags().BoolVar(&create.isUnencrypted, "no-encryption", false, "let a new repository have no key")
	create.clients.addRegionFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		if create.isUnencrypted && options.getKeyPath() != "" {
			return usageError{errors.New("--no-encryption and a key exclude each other")}
		}
		return options.runAction(func(target *repository.Repository) error {
			return errors.Join(create.createBackup(command.Context(), target), create.clients.closeAll(command.Context()))
		})
	}
	return command
}

func (create *backupCreateCommand) checkInput(ctx context.Context, target *repository.Repository) error {
	clientConfig, err := create.clients.global.loadClientConfig()
	if err != nil {
		return err
	}
	endpoint, err := transport.LoadEndpoint(clientConfig)
	if err != nil {
		return err
	}
	if endpoint.Credentials.Identity().Role != pki.RoleAdmin {
		return errors.New("a backup takes a snapshot, which needs an admin certificate: pass --config admin.yaml")
	}
	switch _, err := target.ReadCatalog(ctx); {
	case !errors.Is(err, repository.ErrAbsent):
		return err
	case create.options.getKeyPath() == "" && !create.isUnencrypted:
		return errors.New("a new repository needs --key FILE, which 'kivo backup new-key' writes, or --no-encryption")
	}
	return nil
}

// isInCluster reports whether location is, or would be created, in a mount of the cluster with clusterID.
func isInCluster(location, clusterID string) bool {
	if strings.Contains(location, "://") {
		return false
	}
	mount, err := mountapi.GetLocation(location)
	if err != nil && !errors.Is(err, mountapi.ErrNotMounted) {
		mount, err = mountapi.GetLocation(filepath.Dir(filepath.Clean(location)))
	}
	return err == nil && mount.ClusterID == clusterID
}

func (create *backupCreateCommand) createBackup(ctx context.Context, target *repository.Repository) error {
	if err := create.checkInput(ctx, target); err != nil {
		return err
	}
	connection, err := create.clients.connect(ctx, nil)
	if err != nil {
		return err
	}
	if isInCluster(create.options.getLocation(), connection.Inodes().ClusterID()) {
		return errors.New("the repository is inside the volume, and would be lost with it")
	}
	if create.Location, err = create.options.getAbsoluteLocation(); err != nil {
		return err
	}
	output := create.output
	if !output.isQuiet {
		create.OnNotice = func(message string) { output.command.PrintErrln(message) }
	}
	describe := func() string {
		return fmt.Sprintf("%s, %s sent", output.describeReads(), humanize.IBytes(output.progress.StoredBytes.Load()))
	}
	create.OnDamage = output.reportDamage
	var created *backuppb.Backup
	err = output.runWithProgress(describe, func() (err error) {
		created, err = backup.Create(ctx, connection, target, create.CreateOptions, &output.progress)
		return err
	})
	if created == nil && ctx.Err() != nil {
		return fmt.Errorf("stopped early, and running the command again resumes it: %w", context.Cause(ctx))
	} else if created == nil {
		return err
	}
	summary := summarizeBackup(created)
	summary.DamagedPaths = output.damagedPaths
	return errors.Join(err, output.printResult(summary, fmt.Sprintf("%s\nCreated backup %s.", describe(), created.Name)))
}
