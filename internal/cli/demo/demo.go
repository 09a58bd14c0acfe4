// Package demo shows the main job on a temporary dev cluster: a save in one
// region, reads in the others, and the loss of the region that owns the file.
package demo

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
)

const (
	fileSize  = 10_000
	saveCount = 9
	// articleName is in a directory that east creates and uses, and therefore owns.
	articleName = "east/article"
	// timeout bounds the steps after the cluster has started.
	timeout = 2 * time.Minute
)

// Run starts a dev cluster with the kivo binary at executable, prints each step with its measured time, and removes the cluster.
func Run(ctx context.Context, executable string, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "kivo-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w (the logs are in %s/logs)", err, directory)
		} else if err = os.RemoveAll(directory); err == nil {
			fmt.Fprintln(output, "\nStopped the cluster and removed its files.")
		}
	}()
	mountsPerRegion := 1
	if err := supervisor.CheckDevice(); err != nil {
		fmt.Fprintf(output, "FUSE is unavailable, so this demo uses the Go API: %v\n", err)
		mountsPerRegion = 0
	}
	if err := devcluster.Prepare(directory, devcluster.Options{MountsPerRegion: &mountsPerRegion}); err != nil {
		return err
	}
	ctx, stopCluster := context.WithCancel(ctx)
	defer stopCluster()
	var scenarioError error
	clusterError := devcluster.Run(ctx, directory, executable, func(layout *devcluster.Layout) {
		scenarioError = runScenario(ctx, layout, output)
		stopCluster()
	})
	return errors.Join(scenarioError, clusterError)
}

type scenario struct {
	layout  *devcluster.Layout
	output  io.Writer
	regions map[string]fileSystem
}

func runScenario(ctx context.Context, layout *devcluster.Layout, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	demo := &scenario{layout: layout, output: output, regions: map[string]fileSystem{}}
	for _, region := range layout.Regions {
		files, openError := openFileSystem(ctx, layout, region)
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, files.Close(ctx)) }()
		demo.regions[region] = files
	}
	fmt.Fprintf(output, "Started three regions on this machine, with round trips %s.\n", layout.RoundTrips)
	fmt.Fprintf(output, "\nSave a 10 KB file so that it survives the loss of any region (median of %d):\n", saveCount)
	for _, region := range layout.Regions {
		if err := demo.measureSaves(ctx, region); err != nil {
			return err
		}
	}
	return demo.showFailover(ctx)
}

func (demo *scenario) measureSaves(ctx context.Context, region string) error {
	files := demo.regions[region]
	if err := files.Mkdir(ctx, region, 0o755); err != nil {
		return err
	}
	var durations []time.Duration
	for index := range saveCount {
		content, startTime := generateContent(), time.Now()
		if err := files.WriteFile(ctx, fmt.Sprintf("%s/%d", region, index), content, 0o644); err != nil {
			return err
		}
		durations = append(durations, time.Since(startTime))
	}
	slices.Sort(durations)
	demo.printStep("save in "+region, durations[saveCount/2])
	return nil
}

func (demo *scenario) showFailover(ctx context.Context) error {
	first, second := generateContent(), generateContent()
	steps := []struct {
		heading, label string
		run            func() error
	}{
		{"Save a file in east, and read the same bytes in the other regions:", "save in east", demo.newSave(ctx, "east", first)},
		{"", "first read in west", demo.newRead(ctx, "west", first)},
		{"", "first read in europe", demo.newRead(ctx, "europe", first)},
		{"", "second read in europe", demo.newRead(ctx, "europe", first)},
		{"Cut off east, which owns the file:", "", demo.newFault(ctx, devcluster.Partition)},
		{"", "read in west", demo.newRead(ctx, "west", first)},
		{"", "overwrite in west, with the failover", demo.newSave(ctx, "west", second)},
		{"", "read the new bytes in europe", demo.newRead(ctx, "europe", second)},
		{"Reconnect east:", "", demo.newFault(ctx, devcluster.Heal)},
		{"", "read the new bytes in east", demo.newRead(ctx, "east", second)},
	}
	for _, step := range steps {
		if step.heading != "" {
			fmt.Fprintf(demo.output, "\n%s\n", step.heading)
		}
		startTime := time.Now()
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", cmp.Or(step.label, "fault"), err)
		}
		if step.label != "" {
			demo.printStep(step.label, time.Since(startTime))
		}
	}
	return nil
}

func (demo *scenario) newSave(ctx context.Context, region string, content []byte) func() error {
	return func() error { return demo.regions[region].WriteFile(ctx, articleName, content, 0o644) }
}

func (demo *scenario) newRead(ctx context.Context, region string, expected []byte) func() error {
	return func() error {
		actual, err := demo.regions[region].ReadFile(ctx, articleName)
		if err == nil && !bytes.Equal(actual, expected) {
			err = errors.New("the content differs from the last save")
		}
		return err
	}
}

func (demo *scenario) newFault(ctx context.Context, action devcluster.Action) func() error {
	return func() error { return devcluster.Fault(ctx, demo.layout.Directory, action, "east") }
}

func (demo *scenario) printStep(label string, duration time.Duration) {
	fmt.Fprintf(demo.output, "  %-38s %8.2f ms\n", label, duration.Seconds()*1000)
}

func generateContent() []byte {
	content := make([]byte, fileSize)
	rand.Read(content)
	return content
}
