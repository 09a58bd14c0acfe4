// Command kivo runs, mounts and administers a Kivo volume.
package main

import (
	"os"

	"github.com/kivane/kivo/internal/cli"
)

func main() { os.Exit(cli.Main()) }
