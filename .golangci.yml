version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - revive
    - unconvert
    - unparam
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use test/bubble, or the race detector may crash
    gocritic:
      enabled-checks: [initClause]
  exclusions:
    generated: lax
    presets:
      - std-error-handling
    rules:
      # Scenarios read better with their harness unqualified.
      - path: _test\.go
        text: dot-imports
      - path: test/bubble/
        linters: [forbidigo]
      # The stored formats are S2, whatever supersedes it.
      - linters: [staticcheck]
        text: S2 is superseded
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
  build-tags: [browser, install, released]
