# What a release holds. deploy/release runs GoReleaser with this file, and docs/install.md describes the result.
#
# Every file's time, owner and mode is given here, because the defaults come from the builder's machine,
# and two builders must get the same bytes.
version: 2
project_name: deaddrop

before:
  hooks:
    - mkdir -p bin/notices
    - sh -c 'deploy/notices deaddrop >bin/notices/deaddrop'
    - sh -c 'deploy/notices deaddrop-server >bin/notices/deaddrop-server'
    - rm -rf bin/manual
    - deploy/manual bin/manual {{ .FullCommit }}

builds:
  - &program
    id: deaddrop
    binary: deaddrop
    main: ./cmd/deaddrop
    goos: [linux, darwin, windows]
    goarch: [amd64, arm64] # at their oldest levels: fast instructions are chosen when the program starts
    env: [CGO_ENABLED=0, GOEXPERIMENT=, GOFIPS140=off, GOFLAGS=-mod=readonly, GOWORK=off]
    flags: [-trimpath, -buildvcs=false]
    ldflags: ["-s -w -X github.com/harborline/deaddrop/internal/host/cli.version={{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"
  - <<: *program
    id: deaddrop-server
    binary: deaddrop-server
    main: ./cmd/deaddrop-server

archives:
  - &archive
    id: deaddrop
    ids: [deaddrop]
    name_template: "{{ .Binary }}_{{ .Version }}_{{ .Os }}_{{ .Arch }}"
    formats: [tar.gz]
    format_overrides: [{goos: windows, formats: [zip]}]
    builds_info: {owner: root, group: root, mode: 0755, mtime: "{{ .CommitDate }}"}
    files:
      - &manual {src: bin/manual, dst: ., info: &archived {owner: root, group: root, mode: 0644, mtime: "{{ .CommitDate }}"}}
      - {src: bin/notices/deaddrop, dst: NOTICES.txt, info: *archived}
  - <<: *archive
    id: deaddrop-server
    ids: [deaddrop-server]
    files:
      - *manual
      - {src: bin/notices/deaddrop-server, dst: NOTICES.txt, info: *archived}

# The packages have no maintainer scripts. Nodes must be restarted one at a time, and a desk's restart is
# visible to an observer, so installing or upgrading a package never starts or stops anything.
nfpms:
  - &package
    id: deaddrop
    ids: [deaddrop]
    package_name: deaddrop
    description: |
      messenger that hides who talks to whom
      This package has the messenger, and a systemd unit for a newsroom's desk.
    formats: [deb]
    file_name_template: "{{ .PackageName }}_{{ .Version }}_{{ .Arch }}"
    section: net
    priority: optional
    maintainer: The deaddrop maintainers <nobody@deaddrop.invalid>
    homepage: https://github.com/harborline/deaddrop
    license: Apache-2.0
    mtime: "{{ .CommitDate }}"
    contents:
      - {src: LICENSE, dst: /usr/share/doc/deaddrop/copyright, file_info: &text {mode: 0644, mtime: "{{ .CommitDate }}"}}
      - {src: bin/notices/deaddrop, dst: /usr/share/doc/deaddrop/NOTICES.txt, file_info: *text}
      - {src: bin/manual/, dst: /usr/share/doc/deaddrop, file_info: *text}
      - {src: deploy/systemd/deaddrop-desk.socket, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: deploy/systemd/deaddrop-desk.service, dst: /usr/lib/systemd/system/, file_info: *text}
  - <<: *package
    id: deaddrop-server
    ids: [deaddrop-server]
    package_name: deaddrop-server
    description: |
      server for the deaddrop messenger
      This package has the nodes, the operator's commands, and their systemd units.
    contents:
      - {src: LICENSE, dst: /usr/share/doc/deaddrop-server/copyright, file_info: *text}
      - {src: bin/notices/deaddrop-server, dst: /usr/share/doc/deaddrop-server/NOTICES.txt, file_info: *text}
      - {src: bin/manual/, dst: /usr/share/doc/deaddrop-server, file_info: *text}
      - {src: deploy/systemd/deaddrop@.service, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: deploy/systemd/deaddrop-renew.service, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: deploy/systemd/deaddrop-renew.timer, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: deploy/position, dst: /usr/share/deaddrop-server/, file_info: {mode: 0755, mtime: "{{ .CommitDate }}"}}
      # These change the whole machine or only some nodes, so the administrator links them into /etc.
      - {src: deploy/systemd/60-deaddrop.conf, dst: /usr/share/deaddrop-server/, file_info: *text}
      - {src: deploy/systemd/low-port.conf, dst: /usr/share/deaddrop-server/, file_info: *text}
      - {src: deploy/systemd/table.conf, dst: /usr/share/deaddrop-server/, file_info: *text}

checksum:
  name_template: SHA256SUMS

# The version of a commit without a tag. It sorts before every tagged version, and does not depend on a clone's tags.
snapshot:
  version_template: "0.0.0-{{ .CommitTimestamp }}.g{{ slice .FullCommit 0 12 }}{{ if .IsGitDirty }}.dirty{{ end }}"

# Nothing is uploaded.
release: {disable: true}
changelog: {disable: true}
