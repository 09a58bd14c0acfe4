"""A program that creates many empty files through the Go API."""

from pathlib import Path

from devcluster import DevCluster, build_go_program

SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
)

func main() {
	const batchSize = 250
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{Region: "east"})
	if err != nil {
		log.Fatal(err)
	}
	defer volume.Close(ctx)
	directory, err := volume.Resolve(ctx, os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fileCount, _ := strconv.Atoi(os.Args[2])
	var batches errgroup.Group
	batches.SetLimit(32)
	for start := 0; start < fileCount; start += batchSize {
		batches.Go(func() error {
			files := make([]client.NewFile, batchSize)
			for index := range files {
				files[index] = client.NewFile{Name: fmt.Sprintf("%s-%08d.jpg", os.Args[3], start+index), Mode: 0o644, AccessTime: time.Now(), ModifyTime: time.Now()}
			}
			for _, outcome := range volume.Inodes().CreateFiles(ctx, directory.Inode, files) {
				if outcome.Err != nil {
					log.Fatal(outcome.Err)
				}
			}
			return nil
		})
	}
	_ = batches.Wait()
}
"""


def build_file_creator(cluster: DevCluster) -> Path:
    """Returns the program. Its arguments are a directory of the volume, the number of files, and the prefix of their names."""
    return build_go_program(cluster, SOURCE)
