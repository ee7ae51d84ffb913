//go:build suite

// The tag spares a plain "go test ./..." from compiling the suite. The script .ci/run gives it.

package main

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/versity/versitygw/tests/integration"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// suiteGroups are those of versitygw's tests that are about what docs/s3.md says is supported.
var suiteGroups = regexp.MustCompile(`^(Authentication|PresignedAuth|(Create|Head|Delete)Bucket|ListBuckets|GetBucketLocation|(Put|Get|Delete)(Bucket|Object)Tagging|` +
	`(Put|Head|Get|Copy|Delete)Object|GetObjectAttributes|DeleteObjects|ListObjects(V2)?|ListObjectVersions|(Create|Abort|Complete|Completed)MultipartUpload|UploadPart(Copy)?|` +
	`ListParts|ListMultipartUploads|(Put|Get)BucketVersioning|Versioning|(Uns|S)ignedStreaming?Payload(Trailer)?)_`)

// suiteUnsupported are the tests in those groups that need other users, or features that are not supported.
var suiteUnsupported = regexp.MustCompile(`(?i)acl|lock|retention|legal|worm|policy|ssec|sse_c|as_user|as_admin|non_admin|access_denied|ownership|accesscontrol|_public|data_integrity`)

func TestVersitygwsSuitePasses(t *testing.T) {
	slow.Test(t)
	g := startNetwork(t, "7").gateway()
	list, err := os.ReadFile("testdata/differences.txt")
	check(t, err)
	differences, tests := strings.Split(string(list), "\n"), integration.GetIntTests()
	conf := integration.NewS3Conf(integration.WithAccess(g.keys.Access), integration.WithSecret(g.keys.Secret),
		integration.WithRegion("us-east-1"), integration.WithEndpoint(g.endpoint), integration.WithVersioningEnabled())
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		if suiteGroups.MatchString(name) && !suiteUnsupported.MatchString(name) && !slices.Contains(differences, name) {
			t.Run(name, func(t *testing.T) {
				if !strings.HasPrefix(name, "ListBuckets") { // which would see the others' buckets
					t.Parallel()
				}
				check(t, tests[name](conf))
			})
		}
	}
}
