package client_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// The examples need a cluster, so they have no Output comments. TestExamples runs them.

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Save a file in one region and read it in another. $KIVO_CONFIG names the client configuration.
func Example() {
	ctx := context.Background()
	west, err := client.Connect(ctx, client.Options{Region: "west"})
	check(err)
	defer west.Close(ctx)
	europe, err := client.Connect(ctx, client.Options{Region: "europe"})
	check(err)
	defer europe.Close(ctx)

	check(west.MkdirAll(ctx, "uploads", 0o755))
	check(west.WriteFile(ctx, "uploads/hello.txt", []byte("hello"), 0o644))
	content, err := europe.ReadFile(ctx, "uploads/hello.txt")
	check(err)
	fmt.Println(string(content))
}

// Replace a file atomically. Readers see the old content or the new, whatever fails.
func ExampleClient_Rename() {
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{})
	check(err)
	defer volume.Close(ctx)

	check(volume.WriteFile(ctx, "index.html.tmp", []byte("<h1>News</h1>"), 0o644))
	check(volume.Rename(ctx, "index.html.tmp", "index.html"))
}

// Append a record under a lock that excludes other clients and mounts.
func ExampleHandle_SetLock() {
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{})
	check(err)
	defer volume.Close(ctx)

	file, err := volume.OpenFile(ctx, "journal.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	check(err)
	check(file.Handle().SetLock(ctx, client.Lock{Kind: client.LockKindFlock, Owner: 1, Mode: client.LockModeExclusive}, true))
	_, err = io.WriteString(file, "published\n")
	check(err)
	// Close makes the record durable, and then releases the lock.
	check(file.Close())
}

// Use the volume wherever an fs.FS is accepted.
func ExampleClient_FS() {
	ctx := context.Background()
	volume, err := client.Connect(ctx, client.Options{})
	check(err)
	defer volume.Close(ctx)

	names, err := fs.Glob(volume.FS(ctx), "*.*")
	check(err)
	fmt.Println(names)
}

func TestExamples(t *testing.T) {
	cluster := devtest.Start(t, "--mounts-per-region=0", "--shards=2")
	t.Setenv("KIVO_CONFIG", cluster.ClientConfigs["east"])
	output, err := os.Create(t.TempDir() + "/output")
	require.NoError(t, err)
	standardOutput := os.Stdout
	os.Stdout = output
	defer func() { os.Stdout = standardOutput }()

	Example()
	ExampleClient_Rename()
	ExampleHandle_SetLock()
	ExampleClient_FS()

	require.NoError(t, output.Close())
	printed, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Equal(t, "hello\n[index.html journal.log]\n", string(printed))
}
