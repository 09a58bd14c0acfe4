package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/mount/mountapi"
)

const (
	progressInterval = 2 * time.Second
	// bulkSessionTimeout bounds the opening and the closing of a session.
	bulkSessionTimeout = 30 * time.Second
)

// bulkClients opens the sessions of a command on demand. It is not safe for concurrent use.
type bulkClients struct {
	global *globalOptions
	// These four are those of [client.Options].
	name, region               string
	cacheSize, writeBufferSize int64
	results                    map[clientKey]connectResult
}

type clientKey struct{ configPath, region string }

type connectResult struct {
	client *client.Client
	err    error
}

func (clients *bulkClients) addRegionFlag(flags *pflag.FlagSet) {
	flags.StringVar(&clients.region, "region", "", "region that this host is in (default: from the configuration)")
}

// connect implements transfer.ConnectFunc. For a mount whose configuration is unusable, it tries that of the command.
func (clients *bulkClients) connect(ctx context.Context, location *mountapi.Location) (*client.Client, error) {
	configPath, configErr := clients.global.getConfigPath()
	if location == nil {
		if configErr != nil {
			return nil, configErr
		}
		return clients.connectOnce(ctx, clientKey{configPath, clients.region})
	}
	region := cmp.Or(clients.region, location.Region)
	connection, err := clients.connectOnce(ctx, clientKey{location.ConfigPath, region})
	if err != nil && configErr == nil {
		return clients.connectOnce(ctx, clientKey{configPath, region})
	}
	return connection, err
}

func (clients *bulkClients) connectOnce(ctx context.Context, key clientKey) (*client.Client, error) {
	if result, isKnown := clients.results[key]; isKnown {
		return result.client, result.err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkSessionTimeout)
	defer cancel()
	var result connectResult
	result.client, result.err = connectInRegion(ctx, client.Options{
		ConfigPath: key.configPath, Region: key.region, Name: clients.name, CacheSize: clients.cacheSize, WriteBufferSize: clients.writeBufferSize,
	})
	if clients.results == nil {
		clients.results = map[clientKey]connectResult{}
	}
	clients.results[key] = result
	return result.client, result.err
}

// connectInRegion uses the region of the configuration if options has none.
func connectInRegion(ctx context.Context, options client.Options) (*client.Client, error) {
	clientConfig, err := config.LoadClient(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	// An administrator has no region. A client moves on by itself if the first one is down.
	options.Region = cmp.Or(options.Region, clientConfig.Region, clientConfig.Cluster.Regions[0])
	options.InheritsNoFiles = true
	return client.Connect(ctx, options)
}

// closeAll ends the sessions, even if ctx has ended.
func (clients *bulkClients) closeAll(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), bulkSessionTimeout)
	defer cancel()
	for _, result := range clients.results {
		if result.err == nil {
			err = errors.Join(err, result.client.Close(ctx))
		}
	}
	return err
}

// runWithProgress prints the result of describe to standard error at intervals, until run returns.
func runWithProgress(command *cobra.Command, describe func() string, run func() error) error {
	done := make(chan error)
	go func() { done <- run() }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			command.PrintErrln(describe())
		case err := <-done:
			return err
		}
	}
}
