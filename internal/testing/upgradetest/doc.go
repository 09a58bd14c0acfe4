// Package upgradetest runs dev clusters whose nodes and mounts are a mix of this checkout's build and the previous release.
// `make test-upgrade` builds that release, and passes it to the tests.
package upgradetest
