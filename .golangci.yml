version: "2"

run:
  allow-parallel-runners: true

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/bolero-sports/spillway]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - godox
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - predeclared
    - promlinter
    - reassign
    - revive
    - sloglint
    - thelper
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign

  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [bodyclose, dupl, funlen, gocognit, unparam]

  settings:
    exhaustive:
      default-signifies-exhaustive: true
    funlen:
      lines: 70
      statements: 45
    gocognit:
      min-complexity: 25
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: blank-imports
        - name: context-as-argument
          arguments: [{allow-types-before: "*testing.T,testing.TB"}]
        - name: early-return
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disable-stuttering-check]
        - name: file-length-limit
          arguments: [{max: 600}]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unexported-return
        - name: unused-parameter
        - name: var-naming
    sloglint:
      key-naming-case: snake
    thelper:
      test: {begin: false}
      benchmark: {begin: false}
      tb: {begin: false, name: false}

    # The layers of docs/architecture.md. A package imports from its own layer and the layers that precede it in that table.
    depguard:
      rules:
        formats:
          files:
            - "**/internal/{auth,config,media,pki,secrets,strictyaml,telemetry,units,wire}/**"
            - "!$test"
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/auth
            - github.com/bolero-sports/spillway/internal/config
            - github.com/bolero-sports/spillway/internal/media
            - github.com/bolero-sports/spillway/internal/pki
            - github.com/bolero-sports/spillway/internal/strictyaml
            - github.com/bolero-sports/spillway/internal/units
            - github.com/bolero-sports/spillway/internal/wire
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: shared types and formats are the lowest layer}
        decisions:
          files:
            - "**/internal/{admission,congestion,delivery,fec,placement,playout}/**"
            - "!$test"
          deny:
            - {pkg: net$, desc: a decision package does no I/O}
            - {pkg: net/http, desc: a decision package does no I/O}
            - {pkg: os, desc: a decision package does no I/O}
            - {pkg: log, desc: a decision package does no I/O}
            - {pkg: github.com/bolero-sports/spillway/internal/cache, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/feed, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/hls, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/node, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/relay, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/udp, desc: mechanisms are a higher layer}
            - {pkg: github.com/bolero-sports/spillway/internal/wait, desc: a decision package has no clock}
        edge:
          files: ["!**/internal/{edge,bench,operations,dashboard}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/edge, desc: only tools import a node}
        origin:
          files: ["!**/internal/{origin,bench,operations,dashboard}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/origin, desc: only tools import a node}
        shield:
          files: ["!**/internal/{shield,bench,operations,dashboard}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/shield, desc: only tools import a node}
        steering:
          files: ["!**/internal/{steering,bench,operations,dashboard}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/steering, desc: only tools import a node}
        publisher:
          files: ["!**/internal/{publisher,ingest,bench}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/publisher, desc: only tools and ingest import the publisher}
        bench:
          files: ["!**/internal/bench/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/bench, desc: a node must not see impairments}
        checker:
          files: ["**/internal/bench/checker/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/bench
            - github.com/bolero-sports/spillway/internal/units
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: the checker shares no logic with the nodes}
