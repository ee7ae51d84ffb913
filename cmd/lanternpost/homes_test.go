package main

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func testNoSecretIsPut(t *testing.T, n *network) {
	b, token := blocks(t, n)
	owner := n.owner(t)
	key, err := os.ReadFile(home.IdentityPath(n.Home))
	check(t, err)
	owner.expect(2, "", "put", "secret", home.IdentityPath(n.Home))
	owner.expect(2, "", "put", "secret", home.TokenPath(n.Home))
	owner.expect(2, string(key), "put", "secret", "-", "--replace")
	b.put(400, "secret", string(key), token)
	form := func(file string) string {
		return "--edge\r\nContent-Disposition: form-data; name=file; filename=copy\r\n\r\n" + file + "\r\n--edge--\r\n"
	}
	b.put(400, "secret", form(string(key)), token, "Content-Type: multipart/form-data; boundary=edge")
	b.put(200, "no-secret", form("a letter"), token, "Content-Type: multipart/form-data; boundary=edge")

	file, err := os.Open(home.TokenPath(n.Home))
	check(t, err)
	defer file.Close()
	redirected := owner.command("put", "secret", "-")
	redirected.Stdin = file
	if output, _ := redirected.CombinedOutput(); redirected.ProcessState.ExitCode() != 2 {
		t.Errorf("the token on stdin gives %v: %s", redirected.ProcessState, output)
	}
	text, err := os.ReadFile(file.Name())
	check(t, err)
	b.put(400, "secret", string(text), token)
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/mounted secret", text, 0o600))
	check(t, os.Symlink("mounted secret", home.TokenPath(dir)))
	owner.expect(2, "", "put", "secret", home.TokenPath(dir))
	owner.expect(2, "", "add", home.TokenPath(dir), "secret")
	owner.expect(3, "", "get", "secret")
}

func TestAnEarlyBackupOfAHomeReadsADeletedBlockWhileTheStewardsAreDown(t *testing.T) {
	n := ownNetwork(t, "--peers", "4", "--stewards", "1")
	dir, backup := t.TempDir(), t.TempDir()
	owner := userOf(t, dir, "--genesis", n.Genesis)
	owner.expect(3, "", "get", "deed", "--collection", n.owner(t).run("key")) // which makes a key only to read
	check(t, exec.Command("cp", "-a", dir+"/.", backup).Run())
	owner.run("register", n.owner(t).run("invite", "collection", "--quota", "10GB"))
	revision := owner.put("deed", "signed")
	owner.run("delete", "deed")
	check(t, syscall.Kill(home.Holder(n.Nodes[0].Dir), syscall.SIGKILL))
	if out, err := userOf(t, backup).command("get", "deed", "--revision", revision).Output(); string(out) != "signed" {
		t.Errorf("the backup reads %q: %v", out, err)
	}
}
