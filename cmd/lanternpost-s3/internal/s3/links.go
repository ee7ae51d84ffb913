package s3

import (
	"cmp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
)

// Whoever presigns a link may move headers into its query. The front end checks the signature over them, and then passes them over.

const (
	// movable are the headers that may stand as queries, in a call that takes them.
	movable = metaPrefix + " x-amz-tagging x-amz-website-redirect-location x-amz-acl x-amz-storage-class x-amz-expected-bucket-owner x-amz-request-payer " +
		"x-amz-content-sha256 x-amz-trailer x-amz-sdk-checksum-algorithm " + checksumPrefix

	metaPrefix, checksumPrefix = "x-amz-meta-", "x-amz-checksum-"
)

// header returns a header's value, wherever the request has it.
func (x *exchange) header(name string) string { return cmp.Or(x.request.Get(name), x.moved[name]) }

// restoreHeaders makes headers of those that were moved. The signature must have been checked, since it does not name them as headers.
func (x *exchange) restoreHeaders() {
	// The JavaScript SDK adds the checksum of an empty body to a link whose body it has not seen.
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if name := checksumPrefix + string(hashType(algorithm)); x.moved[name] != "" {
			if empty, err := utils.NewHashReader(nil, "", hashType(algorithm)); err == nil && empty.Sum() == x.moved[name] {
				delete(x.moved, name)
				delete(x.moved, "x-amz-sdk-checksum-algorithm")
			}
		}
	}
	for name, text := range x.moved {
		if !strings.HasPrefix(name, metaPrefix) { // the front end reads those from the request as it came
			x.request.Request().Header.Set(name, text)
		}
	}
}

// movedMetadata returns the metadata that stand in the query.
func (x *exchange) movedMetadata() map[string]string {
	metadata := make(map[string]string)
	for name, text := range x.moved {
		if name, ok := strings.CutPrefix(name, metaPrefix); ok {
			metadata[name] = text
		}
	}
	return metadata
}
