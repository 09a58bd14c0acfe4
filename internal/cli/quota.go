package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/tools/transfer"
	"github.com/kivane/kivo/internal/volume"
)

func init() { register(groupOperate, newQuotaCommand) }

// noLimit is the value of a flag that removes a limit.
const noLimit = "none"

// limitFlag is a flag for one limit. Its value is nil if the flag is absent, and 0 for noLimit.
type limitFlag struct {
	value *uint64
	parse func(text string) (uint64, error)
}

func (*limitFlag) String() string { return "" }
func (*limitFlag) Type() string   { return "limit" }

func (flag *limitFlag) Set(text string) error {
	if flag.value = new(uint64); strings.EqualFold(text, noLimit) {
		return nil
	}
	limit, err := flag.parse(text)
	if *flag.value = limit; err == nil && (limit == 0 || limit > volume.MaxQuota) {
		return fmt.Errorf("expected 1 to %d, or %s", uint64(volume.MaxQuota), noLimit)
	}
	return err
}

func parseSizeLimit(text string) (uint64, error) {
	var size config.ByteSize
	err := size.Set(text)
	return uint64(size), err
}

func parseCountLimit(text string) (uint64, error) {
	decimal, err := config.NormalizeInteger(text)
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(decimal, 10, 64)
}

func newQuotaCommand(global *globalOptions) *cobra.Command {
	size, files := &limitFlag{parse: parseSizeLimit}, &limitFlag{parse: parseCountLimit}
	set := &cobra.Command{
		Use:   "set PATH [--size SIZE] [--files N]",
		Short: "Limit the size or the number of files of a tree",
		Long: `Limit the tree at PATH, from the root of the volume, and make it a tenant if it is none. A limit that is not given stays.
SIZE bounds the sum of the files' sizes, holes included. Calls that would exceed a limit fail with EDQUOT.`,
		Example: "  kivo quota set /sites/blog --size 50GiB --files 1000000\n  kivo quota set /sites/blog --files none",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			if size.value == nil && files.value == nil {
				return errors.New("expected --size or --files")
			}
			return checkVolumePath(arguments[0])
		}),
	}
	set.Flags().Var(size, "size", "largest total `SIZE`, such as 50GiB, or "+noLimit)
	set.Flags().Var(files, "files", "largest number `N` of files, directories and links, or "+noLimit)
	setTenantAction(global, set, func(ctx context.Context, admin *client.Client, arguments []string) ([]client.Tenant, error) {
		limits := client.QuotaChange{Size: size.value, FileCount: files.value}
		tenant, err := setQuota(ctx, admin, strings.TrimPrefix(arguments[0], transfer.VolumePrefix), limits)
		return []client.Tenant{tenant}, err
	})
	command := &cobra.Command{Use: "quota", Short: "Limit and show the usage of trees", Example: "  kivo quota set /sites/blog --size 50GiB\n  kivo quota list"}
	command.AddCommand(set, newTenantListCommand(global, "quota"))
	return command
}

func setQuota(ctx context.Context, admin *client.Client, directoryPath string, limits client.QuotaChange) (client.Tenant, error) {
	root, err := admin.Resolve(ctx, directoryPath)
	if err != nil {
		return client.Tenant{}, err
	}
	tenant, err := admin.FindTenantByRoot(ctx, root.Inode)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return tenant, err
	}
	if err == nil && tenant.Failure == "" {
		return admin.ChangeQuota(ctx, tenant, limits)
	}
	name := deriveTenantName(directoryPath)
	// A concurrent command may have created the tenant since.
	if named, err := admin.FindTenant(ctx, name); err == nil && named.Root != root.Inode || name == "" {
		name = strings.TrimPrefix(fmt.Sprintf("%s-%x", name, root.Inode), "-")
	}
	return createTenantAndAwaitLeases(ctx, admin, name, directoryPath, limits.Apply(tenant.Quota))
}

var nameSeparatorPattern = regexp.MustCompile(`[^A-Za-z0-9._]+`)

// deriveTenantName returns sites-blog for /sites/blog. The result is empty or valid, and leaves room for a suffix.
func deriveTenantName(directoryPath string) string {
	const maxDerivedSize = 100
	name := strings.Trim(nameSeparatorPattern.ReplaceAllString(path.Clean("/"+directoryPath), "-"), "-._")
	return name[:min(len(name), maxDerivedSize)]
}
