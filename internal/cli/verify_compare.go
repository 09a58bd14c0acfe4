package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/verify/compare"
)

func (options *verifyOptions) newCompareCommand() *cobra.Command {
	var config compare.Config
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare random programs on several mounts with a local directory",
		Long: `Run seeded random programs on the mounts of the dev cluster in --dir, or on those of --mount, and on a
directory in $TMPDIR. Compare every result and the final tree. A program keeps descriptors open across
calls of other mounts and, if run as root, acts as several users. Files stay in verify/RUN-ID.
The exit status is 1 if a program differs. The report then has a shortened program and its replay command.`,
		Example: `  kivo verify compare --programs 1000
  kivo verify compare --mount east=/mnt/east --mount west=/mnt/west --programs 1 --seed 7`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.comparePrograms(command, config) },
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", ".kivo", "`directory` of the dev cluster")
	flags.StringArrayVar(&options.mounts, "mount", nil, "run on the mount `REGION=PATH`; repeatable")
	flags.Uint64Var(&config.FirstSeed, "seed", 0, "seed of the first program; the others have the following seeds (default: random)")
	flags.IntVar(&config.ProgramCount, "programs", 100, "number of programs")
	flags.IntVar(&config.StepCount, "steps", 60, "calls per program")
	flags.IntVar(&config.JobCount, "jobs", 16, "programs that run at a time")
	flags.DurationVar(&config.ShrinkTimeout, "shrink-timeout", time.Minute, "longest search for a shorter program after a failure")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

func (options *verifyOptions) comparePrograms(command *cobra.Command, config compare.Config) (err error) {
	var layout *devcluster.Layout
	config.ReplayCommand = command.CommandPath()
	if len(options.mounts) == 0 {
		if layout, err = devcluster.GetLayout(command.Context(), options.directory); err != nil {
			return err
		}
		config.ReplayCommand += fmt.Sprintf(" --dir %q", options.directory)
	}
	for _, value := range options.mounts {
		config.ReplayCommand += fmt.Sprintf(" --mount %q", value)
	}
	config.ReplayCommand += fmt.Sprintf(" --steps %d --programs 1 --seed", config.StepCount)
	config.RunDirectory, config.FirstSeed = path.Join("verify", generateRunID()), cmp.Or(config.FirstSeed, rand.Uint64N(1e9)+1)
	if config.Mounts, err = options.listMounts(layout); err != nil {
		return err
	}
	if err := config.Validate(); err != nil {
		return usageError{err}
	}
	slog.Info("comparing", "seed", config.FirstSeed, "programs", config.ProgramCount)
	report, err := compare.Run(command.Context(), config)
	if report == nil {
		return err
	}
	if len(report.Failures) > 0 {
		err = errors.Join(err, fmt.Errorf("%d programs differ from a local directory", len(report.Failures)))
	}
	return errors.Join(err, printReport(command, report, options.isJSON), command.Context().Err())
}
