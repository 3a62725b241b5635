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

    # The import rules of docs/architecture.md.
    depguard:
      rules:
        types:
          files: ["**/internal/{media,config}/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/config
            - github.com/bolero-sports/spillway/internal/media
            - github.com/bolero-sports/spillway/internal/node/pki
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: shared types are the lowest layer}
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/config/units
            - github.com/bolero-sports/spillway/internal/media
            - github.com/bolero-sports/spillway/internal/presentation
            - github.com/bolero-sports/spillway/internal/protocol
            - github.com/bolero-sports/spillway/internal/system/prefetch
            - github.com/bolero-sports/spillway/internal/transport/httpcall
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: a format depends only on shared types}
        transport:
          files: ["**/internal/{transport,system}/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/config/units
            - github.com/bolero-sports/spillway/internal/protocol
            - github.com/bolero-sports/spillway/internal/system
            - github.com/bolero-sports/spillway/internal/transport
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: a transport knows no node}
        decisions:
          files: ["**/internal/edge/{admission,congestion,delivery}/**", "**/internal/steering/{firstpart,placement}/**", "**/internal/{viewer,presentation}/**", "**/internal/protocol/{fec,linkmeter,wire}/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/config
            - github.com/bolero-sports/spillway/internal/edge/admission
            - github.com/bolero-sports/spillway/internal/edge/audience
            - github.com/bolero-sports/spillway/internal/edge/congestion
            - github.com/bolero-sports/spillway/internal/media
            - github.com/bolero-sports/spillway/internal/presentation
            - github.com/bolero-sports/spillway/internal/protocol
            - github.com/bolero-sports/spillway/internal/steering/placement
            - github.com/bolero-sports/spillway/internal/system/prefetch
            - github.com/bolero-sports/spillway/internal/transport/owners
            - github.com/bolero-sports/spillway/internal/transport/pacing
            - github.com/bolero-sports/spillway/internal/viewer
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: a decision package imports no mechanism}
            - {pkg: net$, desc: a decision package does no I/O}
            - {pkg: net/http, desc: a decision package does no I/O}
            - {pkg: os, desc: a decision package does no I/O}
            - {pkg: log, desc: a decision package does no I/O}
        edge:
          files: ["!**/internal/{edge,bench,operations}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/edge, desc: only tools import a node}
        origin:
          files: ["!**/internal/{origin,bench,operations}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/origin, desc: only tools import a node}
        shield:
          files: ["!**/internal/{shield,bench,operations}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/shield, desc: only tools import a node}
        steering:
          files: ["!**/internal/{steering,bench,operations}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/steering, desc: only tools import a node}
        publisher:
          files: ["!**/internal/{publisher,bench,operations}/**", "!**/cmd/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/publisher, desc: only tools import a node}
        bench:
          files: ["!**/internal/bench/**", "!**/cmd/**", "!**/test/players/**", "!$test"]
          deny:
            - {pkg: github.com/bolero-sports/spillway/internal/bench, desc: a node must not see impairments}
        checker:
          files: ["**/internal/bench/checker/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/bolero-sports/spillway/internal/bench
            - github.com/bolero-sports/spillway/internal/config/units
          deny:
            - {pkg: github.com/bolero-sports/spillway, desc: the checker shares no logic with the nodes}
