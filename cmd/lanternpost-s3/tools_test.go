package main

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Each script works in a folder that has a tree, and stops at its first failure.
var roundTrips = map[string]string{
	"aws": `
		s3() { aws --endpoint-url "$ENDPOINT" s3 "$@"; }
		aws configure set default.s3.signature_version s3v4 # which only the links of version 1 need
		s3 mb s3://aws
		s3 mb s3://aws
		touch begun
		s3 sync tree s3://aws/tree
		s3 mv s3://aws/tree s3://aws/moved --recursive
		s3 sync s3://aws/moved back
		diff -r tree back
		curl -sSf "$(s3 presign s3://aws/moved/film)" | cmp - tree/film
		s3 rb --force s3://aws`,
	"rclone": `
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_ENDPOINT="$ENDPOINT" RCLONE_S3_UPLOAD_CUTOFF=8M
		touch begun
		rclone sync tree :s3:rclone
		rclone check --download tree :s3:rclone
		touch -d 2001-01-01 tree/film
		rm "tree/letter 1"
		rclone sync tree :s3:rclone
		rclone sync :s3:rclone back
		diff -r tree back
		test "$(date -r back/film +%Y)" = 2001
		rclone purge :s3:rclone
		export RCLONE_LOW_LEVEL_RETRIES=1 # it repeats a listing that it cannot parse before it asks for another encoding
		mkdir -p odd/$'reels\e[A'
		echo sound >odd/$'reels\e[A/\x01one'
		rclone sync odd :s3:odd
		rclone sync :s3:odd odd-back
		diff -r odd odd-back
		rclone purge :s3:odd`,
	"restic": `
		export RESTIC_REPOSITORY="s3:$ENDPOINT/restic" RESTIC_PASSWORD=secret
		restic init
		touch begun
		restic backup tree
		rm tree/film
		restic backup tree
		restic check --read-data
		restic forget --keep-last 1 --prune
		restic check --read-data
		restic restore latest --target back
		diff -r tree back/tree`,
}

func TestArchivesOwnToolsMakeRoundTripsWhilePeersDie(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, tool := range []string{"aws", "rclone", "restic"} {
		t.Run(tool, func(t *testing.T) {
			if _, err := exec.LookPath(tool); err != nil {
				t.Skip(".ci/run installs it: ", err)
			}
			n := startNetwork(t, "10")
			g, dir := n.gateway(), t.TempDir()
			check(t, os.Mkdir(dir+"/tree", 0o755))
			check(t, os.WriteFile(dir+"/tree/film", noise(20<<20), 0o644))
			for i := range 20 {
				check(t, os.WriteFile(fmt.Sprint(dir, "/tree/letter ", i), noise(i*i*100), 0o644))
			}
			script := exec.Command("bash", "-euxo", "pipefail", "-c", roundTrips[tool])
			script.Dir, script.Env = dir, []string{
				"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "ENDPOINT=" + g.endpoint, "AWS_EC2_METADATA_DISABLED=true",
				"AWS_DEFAULT_REGION=us-east-1", "AWS_ACCESS_KEY_ID=" + g.keys.Access, "AWS_SECRET_ACCESS_KEY=" + g.keys.Secret,
			}
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				if out, err := script.CombinedOutput(); err != nil {
					t.Errorf("%v:\n%s", err, out[max(len(out)-3000, 0):])
				}
			}()
			// Two peers die once the first upload has stored something.
			eventually(t, "the upload has begun", func() bool {
				_, err := os.Stat(dir + "/begun")
				objects, _ := n.run("ls", "--blocks", "--prefix", "s3/")
				return err == nil && len(objects) > 0 || t.Failed()
			})
			n.signalPeers(syscall.SIGKILL, 2)
			select {
			case <-ended:
				t.Error("the round trip had ended before any peer died")
			default:
			}
			<-ended
		})
	}
}
