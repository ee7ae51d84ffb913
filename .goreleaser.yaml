# What a release has. Build one with packaging/release; docs/installing.md describes the result.
version: 2
project_name: lanternpost

# Every program here goes into every archive, package and image. One more takes one line, such as:
#   - {<<: *program, id: NAME, binary: NAME, main: ./cmd/NAME}
builds:
  - &program
    id: lanternpost
    binary: lanternpost
    main: ./cmd/lanternpost
    targets: [linux_amd64, linux_arm64, linux_arm_6, darwin_amd64, darwin_arm64]
    env: [CGO_ENABLED=0, GOFLAGS=-mod=readonly] # in place of the builder's own
    flags: [-trimpath, -buildvcs=false]
    ldflags: ["-s -w -X lanternpost.org/lanternpost/internal/base/release.stamp=v{{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"
  - {<<: *program, id: lanternpost-s3, binary: lanternpost-s3, dir: cmd/lanternpost-s3, main: .} # a module of its own

# A commit without a tag sorts after the last release, and before the next.
snapshot:
  version_template: "{{ incpatch .Version }}-0.{{ .CommitTimestamp }}.g{{ slice .FullCommit 0 8 }}{{ if .IsGitDirty }}.dirty{{ end }}"

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    builds_info: {owner: root, group: root, mode: 0755, mtime: "{{ .CommitDate }}"}
    files:
      - {src: LICENSE, info: &text {owner: root, group: root, mode: 0644, mtime: "{{ .CommitDate }}"}}
      - {src: "{README,CHANGELOG}.md", info: *text}
      - {src: docs/**/*, info: *text}
      - {src: journal/**/*, info: *text}
      - {src: contrib/*/*, info: *text}

nfpms:
  - formats: [deb, rpm]
    file_name_template: "{{ .ProjectName }}_{{ .Version }}_{{ .Os }}_{{ .Arch }}{{ with .Arm }}v{{ . }}{{ end }}"
    description: Peer-to-peer block store for an archive kept by volunteers
    maintainer: The Lanternpost project
    license: Apache-2.0
    section: net
    mtime: "{{ .CommitDate }}"
    rpm: {buildhost: reproducible}
    scripts: {postinstall: packaging/postinstall, preremove: packaging/preremove}
    contents:
      - {src: contrib/systemd/*.service, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: contrib/systemd/*.timer, dst: /usr/lib/systemd/system/, file_info: *text}
      - {src: contrib/systemd/peer.env, dst: /etc/lanternpost/peer.env, type: config|noreplace, file_info: &settings {<<: *text, mode: 0600}}
      - {src: contrib/systemd/watch.env, dst: /etc/lanternpost/watch.env, type: config|noreplace, file_info: *settings}
      - {src: contrib/systemd/gateway.env, dst: /etc/lanternpost/gateway.env, type: config|noreplace, file_info: *settings}
      - {src: LICENSE, dst: /usr/share/doc/lanternpost/copyright, file_info: *text}
      - {src: contrib/sysctl/*.conf, dst: /usr/lib/sysctl.d/, file_info: *text}
      - {src: "{README,CHANGELOG}.md", dst: /usr/share/doc/lanternpost/, file_info: *text}
      - {src: docs, dst: /usr/share/doc/lanternpost/docs, file_info: *text}
      - {src: journal, dst: /usr/share/doc/lanternpost/journal, file_info: *text}

checksum: {name_template: SHA256SUMS}
changelog: {disable: true}
release: {disable: true}
