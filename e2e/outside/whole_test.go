package outside

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func wgetIsSentToTheTarFile(t *testing.T, n *network) {
	n.addTree(t, texts{"index.html": `<a href="a.txt">a</a>`, "a.txt": "a"}.write(t), "site")
	for _, start := range []string{"site", "site/", "site/index.html"} {
		dir := t.TempDir()
		err := runCopier("wget", "-r", "-nd", "-P", dir, n.Gateway+n.files()+start)
		if got := readTexts(t, dir); err == nil || !strings.Contains(err.Error(), "?format=tar") || got["a.txt"] != "" {
			t.Errorf("wget -r from %s ends with %v, and has copied %v", start, err, got)
		}
	}
}

// The download of a tar file breaks half way, after the owner has saved other bytes of the same size. Wget may fail, but joins nothing.
func folderChangesInABrokenDownload(t *testing.T, n *network) {
	const size = 3 << 20
	for name, passOn := range map[string]func(*http.Request){"broken": asItIs, "broken-and-cached": asACache} {
		n.addTree(t, texts{"disk": strings.Repeat("\x01", size)}.write(t), name)
		address, broken := n.breakingOnce(t, name, texts{"disk": strings.Repeat("\x02", size)}, passOn, func(body string) bool { return len(body) > size })
		dir := t.TempDir()
		err := runCopier("wget", "-O", filepath.Join(dir, "whole"), address+"/?format=tar")
		if !broken.Load() {
			t.Errorf("%s: the download never broke: %v", name, err)
		} else if got := readTexts(t, dir)["whole"]; err == nil && !strings.Contains(got, strings.Repeat("\x01", size)) {
			t.Errorf("%s: wget succeeds, with %d old bytes and %d new", name, strings.Count(got, "\x01"), strings.Count(got, "\x02"))
		}
	}
}

// revisionComesAsOneFile has the names and the links that wget -r used to miss or change.
func revisionComesAsOneFile(t *testing.T, n *network) {
	large := make([]byte, 3<<20+1)
	rand.Read(large)
	files := texts{
		"index.html": `<a href="docs">docs</a><p style="background: url(b/c/)">`, "docs/index.html": "docs", "b/c/d": "d", "empty": "",
		"a%20b": "draft", "a b": "final", strings.Repeat("a", 250): "long", "é/写真": "wide", "large": string(large),
	}
	for format, unpack := range map[string][]string{"tar": {"tar", "-xpf", "whole", "-C"}, "zip": {"unzip", "-q", "whole", "-d"}} {
		source, name, scratch := files.write(t), "../wholes/"+format, t.TempDir()
		if format == "tar" { // unzip renames these
			for _, odd := range []string{"a\tb", `a\b`, "\xff"} {
				must(t, os.WriteFile(filepath.Join(source, odd), []byte(odd), 0o600))
			}
		}
		must(t, os.Mkdir(filepath.Join(source, "hollow"), 0o755))
		must(t, os.Symlink("docs", filepath.Join(source, "link")))
		must(t, os.Chmod(source, 0o750))
		dated, long := []string{"b", "b/c", "docs", "hollow"}, time.Unix(1e9, 0)
		for _, sub := range dated {
			must(t, os.Chtimes(filepath.Join(source, sub), long, long))
		}
		n.addTree(t, source, name)
		address := n.files() + "..%2Fwholes%2F" + format + "/?format=" + format
		revision := n.request("HEAD", address, nil).header.Get("Lanternpost-Revision")
		for _, query := range []string{"", "&revision=" + revision} {
			dir, top := t.TempDir(), "_wholes_"+format+"-"+revision
			unpack[2] = filepath.Join(scratch, "whole")
			must(t, runCopier("wget", "-O", unpack[2], n.Gateway+address+query))
			must(t, runCopier(append([]string{"env", "LC_ALL=C.UTF-8"}, append(unpack, dir)...)...))
			must(t, lanternpost(n.Home, nil, "verify", "--json", filepath.Join(dir, top+".receipt"), filepath.Join(dir, top)).decode(new(any)))
			must(t, runCopier("diff", "-r", "--no-dereference", source, filepath.Join(dir, top)))
			if info, err := os.Stat(filepath.Join(dir, top)); err != nil || info.Mode().Perm() != 0o750 {
				t.Errorf("the top in the %s file is %v: %v", format, info, err)
			}
			for _, sub := range dated {
				if info, err := os.Stat(filepath.Join(dir, top, sub)); err != nil || !info.ModTime().Equal(long) {
					t.Errorf("%s in the %s file has lost its time: %v, %v", sub, format, info, err)
				}
			}
			if query == "" {
				must(t, lanternpost(n.Home, nil, "add", texts{"later": "later", `a\b`: ""}.write(t), name, "--remove", ".", "--json").decode(new(any)))
			}
		}
	}
	for path, want := range map[string]int{
		"..%2Fwholes%2Fzip/?format=zip": 400, "site/?format=rar": 400, "site/a.txt?format=tar": 400, "?format=tar": 400, "nothing/?format=tar": 404,
	} {
		if r := n.request("GET", n.files()+path, nil); r.status != want {
			t.Errorf("%s gives %v, want %d", path, r, want)
		}
	}
	if r := n.request("GET", n.files()+"site/?format=tar", nil, "Range: bytes=512-"); r.status != http.StatusPreconditionFailed {
		t.Errorf("the rest of a tar file: %v", r)
	}
}
