// Package version identifies the running build.
package version

import "runtime/debug"

// linked is set by the Makefile.
var linked string

// Get returns the version from the Makefile, or else the module version from the go command.
func Get() string {
	if linked != "" {
		return linked
	}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
