package devcluster

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"time"
)

// attachment is a controller that runs only the mounts. The nodes and proxies belong to a remote controller.
type attachment struct {
	*controller
	remoteURL string
}

// Attach moves the mounts of a running cluster to this kernel and calls run. They end with this process.
// directory is a private copy of
// the cluster's directory, at the same path. controlAddress is a TCP address that leads to the control socket
// of the original. GetLayout and Fault work on directory as they do on the original.
func Attach(ctx context.Context, directory, executable, controlAddress string, run func() error) error {
	cluster := attachment{&controller{executable: executable, httpPorts: portAllocator{"127.0.0.1", firstHTTPPort}}, "http://" + controlAddress}
	layout, err := cluster.callRemote(ctx, http.MethodGet, "/layout")
	if err != nil {
		return err
	}
	for _, mount := range layout.Mounts {
		if _, err := cluster.callRemote(ctx, http.MethodPost, formatFaultPath(Stop, mount.Name, 0)); err != nil {
			return err
		}
		address, err := cluster.httpPorts.findFreeAddress()
		if err != nil {
			return err
		}
		mount.HTTPAddress, mount.PID, mount.SupervisorPID = address, 0, 0
		cluster.members = append(cluster.members, &member{Member: mount, isMount: true, directory: layout.Directory, executable: executable})
	}
	lock, err := lockAndCleanUp(ctx, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	stopControl, err := serveControl(ctx, directory, cluster, func() {})
	if err != nil {
		return err
	}
	defer stopControl()
	if err := cluster.startAll(ctx); err != nil {
		return err
	}
	return run()
}

func (cluster attachment) callRemote(ctx context.Context, method, path string) (*Layout, error) {
	body, err := exchangeHTTP(ctx, endpointClient, method, cluster.remoteURL+path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{}
	return layout, json.Unmarshal(body, layout)
}

// startAll starts the mounts, and leaves the nodes and partitions as they are.
func (cluster attachment) startAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// Under emulation, mounts that connect at once slow each other's handshakes.
	for mounts := range slices.Chunk(cluster.members, 1) {
		if err := applyToAll(ctx, mounts, (*member).start); err != nil {
			return err
		}
	}
	return applyToAll(ctx, cluster.members, (*member).waitUntilWritable)
}

func (cluster attachment) injectFault(ctx context.Context, action Action, target string, delay time.Duration) error {
	index := slices.IndexFunc(cluster.members, func(mount *member) bool { return mount.Name == target })
	if definition, isKnown := processActions[action]; isKnown && !definition.needsDisk && index >= 0 {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		return applyToAll(ctx, cluster.members[index:index+1], definition.operation)
	}
	_, err := cluster.callRemote(ctx, http.MethodPost, formatFaultPath(action, target, delay))
	return err
}

func (cluster attachment) getLayout() *Layout {
	layout, err := cluster.callRemote(context.Background(), http.MethodGet, "/layout")
	if err != nil {
		slog.Error("cannot read the layout of the remote controller", "url", cluster.remoteURL, "error", err)
		layout = &Layout{}
	}
	layout.Mounts = nil
	for _, mount := range cluster.members {
		layout.Mounts = append(layout.Mounts, mount.describe())
	}
	return layout
}
