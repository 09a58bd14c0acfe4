"""WriteFile fails with EIO ("the write lease expired") in a healthy cluster.

Trigger: two clients call WriteFile on one name from several goroutines, while others remove that name.
Expected: every call succeeds. --control leaves the removals out, so that only the first calls create the file.
"""

from devcluster import DevCluster, PromiseBroken, build_go_program, run_script

PROGRAM_SOURCE = """
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

func main() {
	ctx := context.Background()
	var volumes []*client.Client
	for range 2 {
		volume, err := client.Connect(ctx, client.Options{ConfigPath: os.Args[1]})
		if err != nil {
			log.Fatal(err)
		}
		volumes = append(volumes, volume)
	}
	var group sync.WaitGroup
	deadline := time.Now().Add(25 * time.Second)
	for fileIndex := range 8 {
		name := fmt.Sprint("/file", fileIndex)
		if err := volumes[0].WriteFile(ctx, name, nil, 0o644); err != nil {
			log.Fatal(err)
		}
		for index := range 16 {
			group.Go(func() {
				for volume := volumes[index%2]; time.Now().Before(deadline); {
					if startTime := time.Now(); index < 12 {
						if err := volume.WriteFile(ctx, name, []byte("x"), 0o644); err != nil {
							fmt.Println("after", time.Since(startTime).Round(time.Millisecond), err)
						}
					} else if os.Args[2] == "True" {
						return
					} else if volume.Remove(ctx, name) != nil {
						time.Sleep(10 * time.Millisecond)
					}
				}
			})
		}
	}
	group.Wait()
}
"""


def check(is_control: bool) -> None:
    with DevCluster("--shards", "4", "--mounts-per-region", "0") as cluster:
        program = build_go_program(cluster, PROGRAM_SOURCE)
        result = cluster.run_command(program, cluster.directory / "clients/europe/client.yaml", str(is_control))
        if failures := result.stdout.splitlines():
            print(*failures[:12], sep="\n")
            raise PromiseBroken("no failed call", f"{len(failures)}, the first {failures[0]}")


run_script(check)
