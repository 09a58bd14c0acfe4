package storetest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/backup/objectstore"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// Bucket exists on the server of StartSeaweedFS.
const Bucket = "backups"

const startPollInterval = 100 * time.Millisecond

// reservePort returns a loopback port that the kernel gives to no other socket until the test ends. Only a listener that names it can bind it.
func reservePort(t *testing.T) int {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	return address.(*syscall.SockaddrInet4).Port
}

// StartSeaweedFS runs an S3 server on loopback until the test ends, and returns once it stores objects.
func StartSeaweedFS(t *testing.T) objectstore.S3Options {
	if testing.Short() {
		t.Skip("an S3 server does not run with -short")
	}
	executable, directory := devtest.RequireTool(t, "weed"), t.TempDir()
	s3Port := reservePort(t)
	options := objectstore.S3Options{Endpoint: fmt.Sprint("http://127.0.0.1:", s3Port), AccessKeyID: "test", SecretAccessKey: "test-secret"}
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		options.AccessKeyID, options.SecretAccessKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.Command(executable, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=1MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0", fmt.Sprint("-s3.port=", s3Port))
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		port := reservePort(t)
		command.Args = append(command.Args, fmt.Sprintf("-%s=%d", name, port))
		if service, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC {
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port)) }) // No flag moves it.
		}
	}
	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer log.Close()
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}, log, log
	exited, err := devtest.StartChild(command)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		if err := <-exited; t.Failed() {
			output, _ := os.ReadFile(log.Name())
			t.Logf("weed has ended with %v:\n%s", err, output)
		}
	})
	client, err := minio.New(net.JoinHostPort("127.0.0.1", fmt.Sprint(s3Port)), &minio.Options{
		Creds: credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, ""), MaxRetries: 1,
	})
	require.NoError(t, err)
	store, err := objectstore.Open("s3://"+Bucket, options)
	require.NoError(t, err)
	for {
		// A write succeeds only once the volume server has joined.
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{})
		if exists, _ := client.BucketExists(t.Context(), Bucket); exists && store.Write(t.Context(), "ready", make([]byte, 1<<20)) == nil {
			return options
		}
		require.NoError(t, command.Process.Signal(syscall.Signal(0)), "weed has exited")
		time.Sleep(startPollInterval)
	}
}
