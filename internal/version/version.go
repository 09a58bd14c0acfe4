// Package version identifies the running build.
package version

import "runtime/debug"

// Get returns the module version that the go command derived from the repository's tags and commit.
func Get() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
