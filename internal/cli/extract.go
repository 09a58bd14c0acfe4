package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/tools/archivetree"
	"github.com/kivane/kivo/internal/tools/transfer"
)

func init() { register(groupOperate, newExtractCommand) }

func newExtractCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "extract ARCHIVE DIRECTORY",
		Short: "Unpack a zip or tar archive into the volume, and publish it by one rename",
		Long: `Make DIRECTORY hold the entries of ARCHIVE, which is - for standard input. DIRECTORY appears complete or not at all.
It must be absent or empty, unless you pass --replace. A tar archive may be compressed by gzip, bzip2 or zstd.
An entry that leaves DIRECTORY is an error, and nothing is written then. The caller owns the files, and its umask applies.` + transferPathHelp,
		Example: `  kivo extract shop.zip /mnt/kivo/plugins/shop --strip-components 1 --replace
  xz -dc site.tar.xz | kivo extract --config client.yaml - kivo:/releases/42`,
		Args: cobra.ExactArgs(2),
	}
	var archive transfer.Archive
	maxSize := config.ByteSize(archivetree.DefaultMaxSize)
	newTransferCommand(global, command, func(ctx context.Context, arguments []string, options transfer.Options, progress *transfer.Progress) error {
		if archive.MaxSize = int64(maxSize); archive.StripCount < 0 || archive.MaxSize <= 0 || archive.MaxSize == math.MaxInt64 {
			return usageError{errors.New("--strip-components must be 0 or more, and --max-size above 0 and below 8 EiB")}
		}
		umask := syscall.Umask(0o077)
		syscall.Umask(umask)
		archive.Name, archive.Input, archive.Umask = arguments[0], command.InOrStdin(), uint32(umask)
		if archive.Name != "-" {
			file, err := os.Open(archive.Name)
			if err != nil {
				return err
			}
			defer file.Close()
			archive.Input, options.InputPaths = file, []string{archive.Name}
		} else {
			options.InputPaths = []string{os.Stdin.Name()}
		}
		err := transfer.Extract(ctx, archive, arguments[1], options, progress)
		if errors.Is(err, archivetree.ErrTooLarge) {
			return fmt.Errorf("%w of %v, which --max-size sets", err, &maxSize)
		}
		return err
	})
	flags := command.Flags()
	flags.BoolVar(&archive.IsReplacing, "replace", false, "exchange the tree with an existing DIRECTORY, and remove all that that held")
	flags.IntVar(&archive.StripCount, "strip-components", 0, "remove this `number` of leading components from each path")
	flags.BoolVar(&archive.AllowsExternalLinks, "allow-external-links", false, "accept symbolic links that are absolute or lead out of DIRECTORY")
	flags.Var(&maxSize, "max-size", "limit on the unpacked `size`, for which $TMPDIR needs room")
	return command
}
