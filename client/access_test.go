package client_test

import (
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// dialNode returns a connection from host to the node with id.
func dialNode(t *testing.T, host *testcluster.Client, id volume.NodeID) grpc.ClientConnInterface {
	pool := transport.NewPool(host.Endpoint, func() *clusterpb.ClusterMap { return nil })
	t.Cleanup(pool.Close)
	return pool.Get(id, transport.ClassMetadata)
}

// rawStream sends requests that package client would not.
type rawStream struct {
	t        *testing.T
	opened   *controlpb.OpenSessionResponse
	stream   metapb.Metadata_AttachClient
	sequence uint64
}

func openRawStream(t *testing.T, host *testcluster.Client) *rawStream {
	connection := dialNode(t, host, 1)
	request := &controlpb.OpenSessionRequest{
		ProtocolVersion: controlpb.ProtocolVersion, Nonce: uint64(time.Now().UnixNano()),
		Build: &controlpb.ClientBuild{SupportedVersion: uint32(volume.LatestClusterVersion)},
	}
	opened, err := controlpb.NewControlClient(connection).OpenSession(t.Context(), request)
	require.NoError(t, err)
	stream, err := metapb.NewMetadataClient(connection).Attach(t.Context())
	require.NoError(t, err)
	frame := &metapb.ClientFrame{Attach: opened.Token}
	if opened.RangeGrant != nil {
		frame.RangeGrants = append(frame.RangeGrants, opened.RangeGrant)
	}
	require.NoError(t, stream.Send(frame))
	return &rawStream{t: t, opened: opened, stream: stream}
}

// call sends request to the shard of inode. It numbers an operation.
func (raw *rawStream) call(inode client.Inode, request *metapb.Request) *metapb.Response {
	raw.sequence++
	request.Id, request.Shard, request.IsUncached = raw.sequence, uint32(volume.InodeID(inode).Shard()), true
	if operation := request.GetOperation(); operation != nil {
		operation.Sequence = raw.sequence
	}
	require.NoError(raw.t, raw.stream.Send(&metapb.ClientFrame{Requests: []*metapb.Request{request}}))
	for {
		frame, err := raw.stream.Recv()
		require.NoError(raw.t, err)
		for _, message := range frame.Messages {
			if response := message.GetResponse(); response.GetId() == request.Id {
				return response
			}
		}
	}
}

func (raw *rawStream) execute(inode client.Inode, operation *metapb.Operation) *metapb.Response {
	return raw.call(inode, &metapb.Request{Kind: &metapb.Request_Operation{Operation: operation}})
}

func newRawWrite(write *metapb.Write) *metapb.Operation {
	return metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
}

func newRawLock(inode client.Inode, mode metapb.LockMode) *metapb.Operation {
	requests := []*metapb.LockRequest{{Id: 1, Range: &metapb.LockRange{End: client.LockToEnd, Mode: mode}}}
	return &metapb.Operation{Kind: &metapb.Operation_Lock{Lock: &metapb.LockOperation{Inode: uint64(inode), ClientId: 1, Requests: requests}}}
}

func resolveInode(t *testing.T, connection *client.Client, path string) client.Inode {
	t.Helper()
	attributes, err := connection.Resolve(t.Context(), path)
	require.NoError(t, err)
	return attributes.Inode
}

func TestReadOnlyCertificateReadsAndCannotChange(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, content := t.Context(), bytes.Repeat([]byte("a"), 100<<10)
		writer := testclient.Connect(t, cluster, "east")
		require.NoError(t, writer.WriteFile(ctx, "file", content, 0o666))
		host := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: "cdn", IsReadOnly: true})
		reader := testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host))

		assert.ErrorIs(t, reader.WriteFile(ctx, "file", nil, 0o666), syscall.EROFS)
		assert.ErrorIs(t, reader.WriteFile(ctx, "new", nil, 0o666), syscall.EROFS)
		assert.ErrorIs(t, reader.Mkdir(ctx, "directory", 0o777), syscall.EROFS)
		assert.ErrorIs(t, reader.Remove(ctx, "file"), syscall.EROFS)
		file, err := reader.OpenFile(ctx, "file", os.O_RDONLY, 0)
		require.NoError(t, err)
		assert.ErrorIs(t, file.Handle().SetLock(ctx, client.Lock{Mode: client.LockModeExclusive}, true), syscall.EROFS)
		require.NoError(t, file.Handle().SetLock(ctx, client.Lock{Mode: client.LockModeShared}, true))
		require.NoError(t, file.Close())

		raw, inode := openRawStream(t, host), resolveInode(t, reader, "file")
		truncation := newRawWrite(&metapb.Write{Inode: uint64(inode), TruncateSize: new(uint64(0))})
		assert.Equal(t, syscall.EROFS, raw.execute(inode, truncation).GetResult().GetNamespace().GetError())
		assert.Equal(t, metapb.Status_STATUS_INVALID, raw.execute(inode, newRawLock(inode, metapb.LockMode_LOCK_MODE_EXCLUSIVE)).Status)
		lease := &metapb.Request_AcquireWriteLease{AcquireWriteLease: &metapb.AcquireWriteLease{Inode: uint64(inode)}}
		assert.Zero(t, raw.call(inode, &metapb.Request{Kind: lease}).GetWriteLease().GetToken())
		upload, err := chunkpb.NewChunksClient(dialNode(t, host, 1)).Upload(ctx)
		require.NoError(t, err)
		_, err = upload.Recv()
		assert.Equal(t, codes.PermissionDenied, status.Code(err))

		actual, err := reader.ReadFile(ctx, "file")
		require.NoError(t, err)
		assert.Equal(t, content, actual)
	})
}

func TestRevocationEndsSessionOnEveryNodeWithRegionDown(t *testing.T) {
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx := t.Context()
		host := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: "web"})
		id := host.Credentials.Identity().CertificateID
		revoked, other := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), testclient.Connect(t, cluster, "west")
		require.NoError(t, revoked.WriteFile(ctx, "file", []byte("saved"), 0o666))
		admin := dialNode(t, cluster.Admin(), 1)
		listCallers := func() (names []string) {
			listing, err := controlpb.NewSessionAdminClient(admin).ListSessions(ctx, &controlpb.ListSessionsRequest{})
			require.NoError(t, err)
			for _, session := range listing.Sessions {
				caller := session.Record.Opening.Caller
				assert.NotEmpty(t, caller.Address)
				names = append(names, string(caller.CertificateName))
			}
			return names
		}
		assert.Equal(t, []string{"web", "west"}, listCallers())
		require.NoError(t, cluster.Directory.RenewCertificates())

		cluster.Kill("europe")
		change := &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: &controlpb.Revocation{CertificateId: id}}}
		_, err := controlpb.NewAccessAdminClient(admin).ChangeAccess(ctx, change)
		require.NoError(t, err)
		time.Sleep(volume.SessionTerm / 2)
		assert.ErrorIs(t, revoked.WriteFile(ctx, "file", []byte("changed"), 0o666), syscall.EIO)
		time.Sleep(volume.SessionTerm)
		assert.Equal(t, []string{"west"}, listCallers())

		cluster.Start("europe")
		cluster.WaitUntilHealthy()
		for _, member := range cluster.Directory.Cluster.Nodes {
			_, err := chunkpb.NewChunksClient(dialNode(t, host, member.ID)).Locate(ctx, &chunkpb.ReferenceList{})
			assert.Error(t, err, member.Name)
		}
		_, err = client.Connect(ctx, testclient.GetOptions(cluster, host))
		assert.ErrorContains(t, err, `certificate "web" (`+id+`) is revoked`, "the renewed certificate has the same ID")
		content, err := other.ReadFile(ctx, "file")
		require.NoError(t, err)
		assert.Equal(t, "saved", string(content))
	})
}

func TestRevocationFreesLockOfSilentClientBeforeItsSessionTerm(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, exclusive := t.Context(), client.Lock{Mode: client.LockModeExclusive, Owner: 1}
		host := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: "web"})
		revoked, other := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), testclient.Connect(t, cluster, "east")
		openHandle := func(connection *client.Client, path string) *client.Handle {
			file, err := connection.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE, 0o666)
			require.NoError(t, err)
			return file.Handle()
		}
		unlocked, dropped, waiter := openHandle(revoked, "unlocked"), openHandle(revoked, "dropped"), openHandle(revoked, "dropped")
		require.NoError(t, unlocked.SetLock(ctx, exclusive, true))
		require.NoError(t, dropped.SetLock(ctx, exclusive, true))
		time.Sleep(2 * time.Second) // Virtual time, in which the client renews once.
		host.Disconnect()

		startTime := time.Now()
		revocation := &controlpb.Revocation{CertificateId: host.Credentials.Identity().CertificateID}
		change := &controlpb.AccessChange{Kind: &controlpb.AccessChange_Revoke{Revoke: revocation}}
		_, err := controlpb.NewAccessAdminClient(dialNode(t, cluster.Admin(), 1)).ChangeAccess(ctx, change)
		require.NoError(t, err)
		for _, path := range []string{"unlocked", "dropped"} {
			require.NoError(t, openHandle(other, path).SetLock(ctx, exclusive, true))
		}
		assert.Less(t, time.Since(startTime), 7500*time.Millisecond)

		// The revoked client takes its session to be alive for 2 s more.
		results := make(chan error, 2)
		dropped.DropLocks()
		go func() { results <- waiter.SetLock(ctx, client.Lock{Mode: client.LockModeExclusive, Owner: 2}, true) }()
		go func() { results <- unlocked.SetLock(ctx, client.Lock{Owner: 1}, true) }()
		assert.ErrorIs(t, <-results, syscall.EIO)
		assert.ErrorIs(t, <-results, syscall.EIO)
	})
}
