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
