version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - gocognit
    - intrange
    - misspell
    - modernize
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        # Clients and mounts link no server code. The rule also covers each package that they may import, so it holds transitively.
        client:
          files:
            - ${config-path}/client/**
            - ${config-path}/internal/{chunk,client,cluster,mount,pb,posix,process,transport,volume}/**
            - "!${config-path}/internal/chunk/{chunkserver,chunkstore,chunktest}/**"
            - "!$test"
          deny:
            - { pkg: github.com/kivane/kivo/internal/shard, desc: rules that clients and shards share belong in internal/posix }
            - { pkg: github.com/kivane/kivo/internal/node, desc: server code }
            - { pkg: github.com/kivane/kivo/internal/storage, desc: server code }
            - { pkg: github.com/kivane/kivo/internal/chunk/chunkserver, desc: server code }
            - { pkg: github.com/kivane/kivo/internal/chunk/chunkstore, desc: server code }
            - { pkg: github.com/kivane/kivo/internal/chunk/chunktest, desc: test support }
            - { pkg: github.com/kivane/kivo/internal/testing, desc: test support }
            - { pkg: github.com/kivane/kivo/internal/tools, desc: tools may link server code }
            - { pkg: github.com/cockroachdb/pebble, desc: only nodes store data }
            - { pkg: go.etcd.io/raft, desc: only nodes run Raft }
        # The packages of the mount import each other in one direction; see internal/mount/doc.go. An allow entry is more specific.
        mount-middle:
          files: ["${config-path}/internal/mount/{dentry,fusedev}/**"]
          list-mode: lax
          allow: [github.com/kivane/kivo/internal/mount/supervisor]
          deny:
            - { pkg: github.com/kivane/kivo/internal/mount, desc: dentry and fusedev may import only supervisor }
        mount-bottom:
          files: ["${config-path}/internal/mount/{content,mountapi,supervisor,threadinfo}/**", "!$test"]
          deny:
            - { pkg: github.com/kivane/kivo/internal/mount, desc: this package imports no other of the mount }
        mount-content:
          files: ["${config-path}/internal/mount/content/**", "!$test"]
          allow: [bytes$, fmt$, math$, os$, slices$, sync, syscall$, time$, github.com/kivane/kivo/internal/posix/lockrange, github.com/kivane/kivo/internal/volume]
        # Only kivo mount runs the daemon. Other programs use the packages at the bottom.
        mount-users:
          files: ["$all", "!${config-path}/internal/mount/**", "!${config-path}/internal/cli/mount.go"]
          list-mode: lax
          allow:
            - github.com/kivane/kivo/internal/mount/mountapi
            - github.com/kivane/kivo/internal/mount/supervisor
            - github.com/kivane/kivo/internal/mount/threadinfo
          deny:
            - { pkg: github.com/kivane/kivo/internal/mount, desc: only kivo mount runs the daemon }
    gocognit:
      min-complexity: 35
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{ allowTypesBefore: "*testing.T,testing.TB" }]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableChecksOnMethods, disableChecksOnConstants, disableStutteringCheck]
        - name: indent-error-flow
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
  exclusions:
    presets: [std-error-handling]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/kivane/kivo]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
