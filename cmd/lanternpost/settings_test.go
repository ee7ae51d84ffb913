package main

import (
	"bufio"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func TestAPeerRemembersItsFlags(t *testing.T) {
	dir := t.TempDir()
	founder, genesis := userOf(t, filepath.Join(dir, "founder")), filepath.Join(dir, "genesis.json")
	founder.run("genesis", "-o", genesis, "--steward", founder.run("key")+",127.0.0.1:1,127.0.0.1:2")
	volunteer := userOf(t, filepath.Join(dir, "peer"), "--genesis", genesis)
	start := func(flags ...string) (log string) {
		peer := volunteer.command(append([]string{"peer"}, flags...)...)
		stderr, err := peer.StderrPipe()
		check(t, err)
		check(t, peer.Start())
		defer peer.Wait()
		defer peer.Process.Kill()
		for lines := bufio.NewScanner(stderr); !strings.Contains(log, "peer started") && lines.Scan(); {
			log += lines.Text() + "\n"
		}
		return log
	}
	start("--listen", "127.0.0.2:0", "--announce", "127.0.0.3:9", "--metrics", "127.0.0.4:0", "--no-port-mapping")
	if log := start("--listen", "nowhere"); strings.Contains(log, "peer started") {
		t.Fatalf("it started at no address:\n%s", log)
	}
	for _, address := range []string{"a.example :4640", "0.0.0.0:4640", "a.example:0"} {
		if log := start("--announce", address); strings.Contains(log, "peer started") {
			t.Errorf("it announces %q, which nobody can dial:\n%s", address, log)
		}
	}
	if log := start(); !strings.Contains(log, "127.0.0.3/tcp/9") || !strings.Contains(log, "http://127.0.0.4:") {
		t.Errorf("with no flags:\n%s", log)
	}
	if log := start("--announce=", "--metrics="); !strings.Contains(log, "127.0.0.2/tcp/") || strings.Contains(log, "serving metrics") {
		t.Errorf("with two flags emptied:\n%s", log)
	}
	if kept, err := os.ReadFile(filepath.Join(dir, "peer", "reach.json")); string(kept) != `{"listen":["127.0.0.2:0"],"no_port_mapping":true}`+"\n" {
		t.Errorf("it has kept %s, %v", kept, err)
	}
	start("--log-level", "debug")
	start()
	if kept, err := home.PeerReach(filepath.Join(dir, "peer")); kept.LogLevel != slog.LevelDebug {
		t.Errorf("it has kept the level %v, %v", kept.LogLevel, err)
	}
	start("--max-disk", "80GB")
	for _, name := range []string{"reach.json", "limits.json"} {
		check(t, os.WriteFile(filepath.Join(dir, "peer", name), []byte("z"), 0o644))
		if log := start(); !strings.Contains(log, "127.0.0.2/tcp/") || !strings.Contains(log, "max_disk=\"75 GiB") || !strings.Contains(log, "was damaged: "+name) {
			t.Errorf("with %s damaged:\n%s", name, log)
		}
		if log := start(); strings.Contains(log, "damaged") {
			t.Errorf("%s was not put right:\n%s", name, log)
		}
	}
}
