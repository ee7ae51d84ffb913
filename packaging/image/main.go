// Command image makes a container image of each Linux build that GoReleaser has left in dist, and adds it to the checksums.
// Its argument is the top of the repository. It needs no daemon and no base image, since the programs are static.
package main

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// user is the id that images with no list of users commonly run as.
const user = 65532

// A release is what dist/metadata.json says.
type release struct{ Version, Commit string }

type platform struct{ arch, variant string }

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: image REPOSITORY")
	} else if err := os.Chdir(os.Args[1]); err != nil {
		log.Fatal(err)
	} else if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	var r release
	var artifacts []struct{ Type, Path, Goos, Goarch, Goarm string }
	sums, err := os.ReadFile("dist/SHA256SUMS")
	if err := errors.Join(err, readJSON("dist/metadata.json", &r), readJSON("dist/artifacts.json", &artifacts)); err != nil {
		return err
	}
	programs := make(map[platform][]string)
	for _, a := range artifacts {
		if a.Type == "Binary" && a.Goos == "linux" {
			p := platform{arch: a.Goarch}
			if a.Goarm != "" {
				p.variant = "v" + a.Goarm
			}
			programs[p] = append(programs[p], a.Path)
		}
	}
	hashes := make(map[string][sha256.Size]byte)
	for p, paths := range programs {
		file := fmt.Sprintf("lanternpost_%s_linux_%s%s.image.tar", r.Version, p.arch, p.variant)
		image, err := r.image(p, paths)
		if err != nil {
			return fmt.Errorf("make %s: %w", file, err)
		} else if err := os.WriteFile(filepath.Join("dist", file), image, 0o644); err != nil {
			return err
		}
		hashes[file] = sha256.Sum256(image)
	}
	for _, file := range slices.Sorted(maps.Keys(hashes)) {
		sums = fmt.Appendf(sums, "%x  %s\n", hashes[file], file)
	}
	return os.WriteFile("dist/SHA256SUMS", sums, 0o644)
}

func readJSON(path string, into any) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(file, into)
}

// image returns a file for "docker load", which runs a peer unless it is given another command.
func (r release) image(p platform, programs []string) ([]byte, error) {
	files, built, err := rootWith(programs)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil })
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: p.arch, Variant: p.variant, Created: v1.Time{Time: built}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User: fmt.Sprint(user, ":", user), Entrypoint: []string{"/usr/bin/lanternpost"}, Cmd: []string{"peer"},
			Env: []string{"PATH=/usr/bin", "LANTERNPOST_HOME=/data"}, WorkingDir: "/data", Volumes: map[string]struct{}{"/data": {}},
			ExposedPorts: map[string]struct{}{"4640/tcp": {}, "4640/udp": {}},
			Labels:       map[string]string{"org.opencontainers.image.version": r.Version, "org.opencontainers.image.revision": r.Commit},
		},
	})
	if err != nil {
		return nil, err
	} else if image, err = mutate.AppendLayers(image, layer); err != nil {
		return nil, err
	}
	tag, err := name.NewTag("lanternpost:" + r.Version)
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = tarball.Write(tag, image, &file)
	return file.Bytes(), err
}

// rootWith returns the image's files as a tar, and their time. That is the commit's, which GoReleaser has given the programs.
func rootWith(programs []string) (_ []byte, built time.Time, _ error) {
	info, err := os.Stat(programs[0])
	if err != nil {
		return nil, built, err
	}
	built = info.ModTime().UTC()
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, dir := range []tar.Header{{Name: "data/", Mode: 0o700, Uid: user, Gid: user}, {Name: "tmp/", Mode: 0o1777}, {Name: "usr/", Mode: 0o755}, {Name: "usr/bin/", Mode: 0o755}} {
		dir.Typeflag, dir.ModTime = tar.TypeDir, built
		err = errors.Join(err, w.WriteHeader(&dir))
	}
	add := func(from, to string, mode int64) {
		data, unread := os.ReadFile(from)
		err = errors.Join(err, unread, w.WriteHeader(&tar.Header{Name: to, Mode: mode, Size: int64(len(data)), ModTime: built}))
		_, unwritten := w.Write(data)
		err = errors.Join(err, unwritten)
	}
	add("LICENSE", "LICENSE", 0o644)
	for _, path := range slices.Sorted(slices.Values(programs)) {
		add(path, "usr/bin/"+filepath.Base(path), 0o755)
	}
	err = errors.Join(err, w.Close())
	return files.Bytes(), built, err
}
