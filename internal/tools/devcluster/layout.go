package devcluster

import "github.com/kivane/kivo/internal/tools/netsim"

// States of a node or mount.
const (
	StateRunning = "running"
	StatePaused  = "paused"
	StateStopped = "stopped"
)

// Layout describes a running dev cluster. All paths are absolute.
type Layout struct {
	Directory   string            `json:"directory"`
	AdminConfig string            `json:"admin_config"`
	Regions     []string          `json:"regions"`
	RoundTrips  netsim.RoundTrips `json:"round_trips"`
	// ClientConfigs has a configuration for the Go API, or for further mounts, in each region.
	ClientConfigs map[string]string `json:"client_configs"`
	Nodes         []Member          `json:"nodes"`
	Mounts        []Member          `json:"mounts"`
	Partitions    []string          `json:"partitions"`
	// ControllerPID is the process that runs the proxies and started all others.
	ControllerPID int `json:"controller_pid"`
}

// Member is a node or a mount.
type Member struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	// Path is a node's data directory, or a mount point.
	Path   string `json:"path"`
	Config string `json:"config"`
	Log    string `json:"log"`
	// Address is where a node serves. It is empty for a mount.
	Address string `json:"address,omitempty"`
	// HTTPAddress serves metrics, health and pprof.
	HTTPAddress string `json:"http_address"`
	State       string `json:"state"`
	// PID is the node or the mount's daemon, and SupervisorPID the mount's supervisor.
	PID           int `json:"pid,omitempty"`
	SupervisorPID int `json:"supervisor_pid,omitempty"`
}

// GetMountPath returns the mount point called name, such as east-0, or "" if there is none.
func (layout *Layout) GetMountPath(name string) string {
	for _, mount := range layout.Mounts {
		if mount.Name == name {
			return mount.Path
		}
	}
	return ""
}
