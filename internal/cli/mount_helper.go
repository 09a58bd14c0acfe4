package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// mountHelperCommand is also the name of the link to this executable that mount(8) runs for type kivo.
const mountHelperCommand = "mount.kivo"

var (
	// valueMountOptions are the options that map to the flag of the same name.
	valueMountOptions = []string{"region", "name", "subdir", "cache-size", "metrics-address", "log-file", "log-level", "log-format", "state-file"}
	// ignoredMountOptions concern mount(8) itself, or name what every mount does.
	ignoredMountOptions = []string{
		"", "rw", "defaults", "auto", "noauto", "nofail", "_netdev", "user", "users", "nouser",
		"owner", "group", "nosuid", "nodev", "noatime", "nodiratime", "relatime", "async", "allow_other", "default_permissions",
	}
)

func init() {
	register(groupRun, newMountHelperCommand)
	if filepath.Base(os.Args[0]) == mountHelperCommand {
		os.Args = append([]string{"kivo", mountHelperCommand}, os.Args[1:]...)
	}
}

func newMountHelperCommand(*globalOptions) *cobra.Command {
	var optionLists []string
	var isSloppy, isFake bool
	command := &cobra.Command{
		Use:     mountHelperCommand + " CONFIG MOUNTPOINT [-o OPTIONS]",
		Short:   "Mount the volume for mount -t kivo",
		Example: "  mount -t kivo -o region=europe,subdir=/sites/blog,ro /etc/kivo/client.yaml /srv/blog",
		Hidden:  true,
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			flags, err := translateMountOptions(strings.Join(optionLists, ","), isSloppy)
			if err != nil || isFake {
				return err
			}
			root := newRootCommand()
			root.SetArgs(slices.Concat([]string{"mount", "--detach", "--config=" + arguments[0]}, flags, []string{"--", arguments[1]}))
			return root.ExecuteContext(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringArrayVarP(&optionLists, "options", "o", nil, "comma-separated `options`: "+describeMountOptions())
	flags.BoolVarP(&isSloppy, "sloppy", "s", false, "ignore unknown options")
	flags.BoolVarP(&isFake, "fake", "f", false, "check the options without mounting")
	flags.BoolP("no-mtab", "n", false, "accepted for mount(8)")
	flags.BoolP("verbose", "v", false, "accepted for mount(8)")
	flags.StringP("types", "t", "", "accepted for mount(8)")
	return command
}

func describeMountOptions() string {
	return "ro, noexec, idmap, " + snapshotsOption + ", " + hiddenCallersOption + ", or KEY=VALUE for " + strings.Join(valueMountOptions, ", ")
}

// translateMountOptions converts the options of fstab into flags of kivo mount.
func translateMountOptions(optionList string, isSloppy bool) ([]string, error) {
	var flags []string
	for option := range strings.SplitSeq(optionList, ",") {
		key, _, hasValue := strings.Cut(option, "=")
		switch {
		case option == "ro":
			flags = append(flags, "--read-only")
		case option == "noexec" || option == "exec":
			flags = append(flags, fmt.Sprintf("--no-exec=%t", option == "noexec"))
		case option == "idmap" || option == hiddenCallersOption || option == snapshotsOption:
			flags = append(flags, "--"+option)
		case hasValue && slices.Contains(valueMountOptions, key):
			flags = append(flags, "--"+option)
		case isSloppy || slices.Contains(ignoredMountOptions, key) || strings.HasPrefix(key, "x-"):
		default:
			return nil, usageError{fmt.Errorf("mount option %q is not supported: expected %s", option, describeMountOptions())}
		}
	}
	return flags, nil
}
