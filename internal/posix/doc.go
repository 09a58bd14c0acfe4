// Package posix holds the file system rules and limits that clients and shards both apply.
// A change of any result that apply uses needs a new cluster version.
package posix
