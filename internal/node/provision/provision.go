// Package provision writes the configuration and credentials of a cluster.
//
// A cluster directory holds the certificate authority and the administrator's
// configuration. Each subdirectory of nodes/ and clients/ is self-contained, so
// it can be copied to its host:
//
//	cluster.yaml ca.crt ca.key admin.yaml tls.crt tls.key bootstrapped
//	nodes/NAME/{node.yaml,cluster.yaml,ca.crt,tls.crt,tls.key}
//	clients/NAME/{client.yaml,cluster.yaml,ca.crt,tls.crt,tls.key}
package provision

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/volume"
)

// Names within a cluster directory.
const (
	AdminFileName   = "admin.yaml"
	ClusterFileName = "cluster.yaml"

	authorityCertificateName = "ca.crt"
	authorityKeyName         = "ca.key"
	certificateName          = "tls.crt"
	keyName                  = "tls.key"
	adminName                = "admin"
	clusterIDLength          = 12
)

// Directory is an open cluster directory.
type Directory struct {
	Path    string // Absolute.
	Cluster *config.Cluster
	// Validity is the lifetime of the certificates that the methods issue.
	Validity time.Duration
	// authority.Certificate lists every trusted authority.
	authority *pki.Authority
}

// NewCluster returns a cluster with a random ID, default sizes and no nodes.
func NewCluster(regions []string) *config.Cluster {
	return &config.Cluster{
		Version: config.FormatVersion, ID: generateID(), Regions: regions,
		ShardCount: volume.DefaultShardCount, PlacementGroupCount: clustermap.DefaultPlacementGroupCount,
	}
}

func generateID() string { return strings.ToLower(rand.Text()[:clusterIDLength]) }

// AddInitialMember appends a node named REGION-node-INDEX to a cluster that has not been created yet.
func AddInitialMember(cluster *config.Cluster, region, address string) {
	index := 0
	for _, member := range cluster.Nodes {
		if member.Region == region {
			index++
		}
	}
	cluster.Nodes = append(cluster.Nodes, config.Member{
		ID: volume.NodeID(len(cluster.Nodes) + 1), Name: fmt.Sprintf("%s-node-%d", region, index), Region: region, Address: address,
	})
}

// Create writes a new cluster directory at path, which must be absent or empty. It contains an
// authority, an administrator, one client per region, and each initial node with the settings of template.
func Create(path string, cluster *config.Cluster, template config.Node) (*Directory, error) {
	if err := cluster.Validate(); err != nil {
		return nil, err
	}
	template.Member = cluster.Nodes[0]
	if err := new(completeNode(cluster, template)).Validate(); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(path); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty: it contains %q", path, entries[0].Name())
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(cluster.ID)
	if err != nil {
		return nil, err
	}
	directory := &Directory{Path: path, Cluster: cluster, Validity: pki.DefaultValidity, authority: authority}
	failures := []error{
		directory.writeBundle(filepath.Join(path, AdminFileName), pki.Identity{Role: pki.RoleAdmin, Name: adminName}, config.Client{Connection: newConnection("")}),
		replaceFile(filepath.Join(path, authorityKeyName), authority.Key, 0o600),
	}
	for _, region := range cluster.Regions {
		failures = append(failures, directory.WriteClient(region, pki.RoleClient, config.Client{Region: region}))
	}
	for _, template.Member = range cluster.Nodes {
		failures = append(failures, directory.WriteNode(template))
	}
	return directory, cmp.Or(failures...)
}

// Open opens the cluster directory at path, which must contain the authority's key.
func Open(path string) (*Directory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	directory := &Directory{Path: path, Validity: pki.DefaultValidity}
	if directory.Cluster, err = config.LoadCluster(filepath.Join(path, ClusterFileName)); err != nil {
		return nil, err
	}
	certificate, certificateError := os.ReadFile(filepath.Join(path, authorityCertificateName))
	key, keyError := os.ReadFile(filepath.Join(path, authorityKeyName))
	if err := cmp.Or(certificateError, keyError); err != nil {
		return nil, fmt.Errorf("%s is not the directory that `kivo init` wrote: %w", path, err)
	}
	if directory.authority, err = pki.ParseAuthority(pki.KeyPair{Certificate: certificate, Key: key}); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return directory, nil
}

// GetNodePath returns the path of a node's configuration in the cluster directory at root.
func GetNodePath(root, name string) string { return filepath.Join(root, "nodes", name, "node.yaml") }

// GetClientPath returns the path of a client's configuration in the cluster directory at root.
func GetClientPath(root, name string) string {
	return filepath.Join(root, "clients", name, "client.yaml")
}

// ListNodeNames returns the names of the nodes that have a configuration, sorted.
func (directory *Directory) ListNodeNames() ([]string, error) {
	names, err := directory.findFiles(GetNodePath(".", "*"))
	for index, path := range names {
		names[index] = filepath.Base(filepath.Dir(path))
	}
	return names, err
}

// findFiles returns the relative paths that match pattern.
func (directory *Directory) findFiles(pattern string) ([]string, error) {
	return fs.Glob(os.DirFS(directory.Path), pattern)
}

// WriteNode writes settings and a new certificate at GetNodePath. It sets the
// paths of the cluster file and the credentials; the data directory defaults to data/ in their directory.
func (directory *Directory) WriteNode(settings config.Node) error {
	settings = completeNode(directory.Cluster, settings)
	if err := settings.Validate(); err != nil {
		return err
	}
	identity := pki.Identity{Role: pki.RoleNode, Name: settings.Name, Node: settings.ID}
	return directory.writeBundle(GetNodePath(directory.Path, settings.Name), identity, settings)
}

// SetAddedNodes replaces added_nodes in every copy of the cluster file.
func (directory *Directory) SetAddedNodes(members []config.Member) error {
	updated := *directory.Cluster
	updated.AddedNodes = members
	if err := updated.Validate(); err != nil {
		return err
	}
	directory.Cluster = &updated
	return directory.forEachBundle(func(bundle string) error { return config.Save(filepath.Join(bundle, ClusterFileName), &updated) })
}

// WriteClient writes settings and a new certificate with role at GetClientPath.
func (directory *Directory) WriteClient(name string, role pki.Role, settings config.Client) error {
	return directory.WriteIdentity(pki.Identity{Role: role, Name: name}, settings)
}

// WriteIdentity is WriteClient for an identity that may be restricted.
func (directory *Directory) WriteIdentity(identity pki.Identity, settings config.Client) error {
	name, role := identity.Name, identity.Role
	if role != pki.RoleClient && (identity.IsReadOnly || identity.Tenant != 0) {
		return fmt.Errorf("role is %q: only a certificate of role %s can be restricted", role, pki.RoleClient)
	}
	if err := config.ValidateName("client name", name); err != nil {
		return err
	}
	if role != pki.RoleClient && role != pki.RoleAdmin {
		return fmt.Errorf("role is %q: expected %s or %s", role, pki.RoleClient, pki.RoleAdmin)
	}
	if _, err := directory.Cluster.FindRegion(settings.Region); err != nil && settings.Region != "" {
		return err
	}
	settings.Connection = newConnection(settings.Proxy)
	return directory.writeBundle(GetClientPath(directory.Path, name), identity, settings)
}

func completeNode(cluster *config.Cluster, settings config.Node) config.Node {
	settings.Connection = newConnection(settings.Proxy)
	settings.Cluster, settings.DataDirectory = cluster, cmp.Or(settings.DataDirectory, "data")
	return settings
}

func newConnection(proxy string) config.Connection {
	return config.Connection{
		ClusterFile: ClusterFileName, Proxy: proxy, TLS: config.TLS{CA: authorityCertificateName, Certificate: certificateName, Key: keyName},
	}
}

// writeBundle writes settings at path, and in its directory every file that they refer to.
func (directory *Directory) writeBundle(path string, identity pki.Identity, settings any) error {
	bundle := filepath.Dir(path)
	if err := os.MkdirAll(bundle, 0o755); err != nil {
		return err
	}
	return cmp.Or(
		config.Save(filepath.Join(bundle, ClusterFileName), directory.Cluster),
		directory.writeTrust(bundle),
		directory.writeCertificate(bundle, identity),
		config.Save(path, settings),
	)
}

func (directory *Directory) writeTrust(bundle string) error {
	return replaceFile(filepath.Join(bundle, authorityCertificateName), directory.authority.Certificate, 0o644)
}

func (directory *Directory) writeCertificate(bundle string, identity pki.Identity) error {
	identity.ClusterID = directory.Cluster.ID
	pair, err := directory.authority.Issue(identity, directory.Validity)
	if err != nil {
		return err
	}
	return cmp.Or(
		replaceFile(filepath.Join(bundle, keyName), pair.Key, 0o600),
		replaceFile(filepath.Join(bundle, certificateName), pair.Certificate, 0o644),
	)
}

// replaceFile writes path atomically, because running processes read their credentials again.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	return renameio.WriteFile(path, content, mode, renameio.WithStaticPermissions(mode), renameio.WithTempDir(filepath.Dir(path)))
}
