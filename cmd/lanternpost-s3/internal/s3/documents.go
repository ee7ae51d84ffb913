package s3

import (
	"encoding/xml"

	"github.com/versity/versitygw/s3err"
)

// The front end passes over the elements of a request's XML that it does not know, and keeps only the last of one that is repeated.
// Where that would change what a call does, the gateway reads the document again.

// unknown takes the elements that no other field does.
type unknown []struct{ XMLName xml.Name }

// checkDeletes refuses the body of a DeleteObjects in which a condition or a version would be passed over, as one that is misspelt would.
func checkDeletes(document []byte) error {
	var d struct {
		Object []struct {
			Key, VersionId, ETag, LastModifiedTime, Size []string
			Other                                        unknown `xml:",any"`
		}
	}
	if err := xml.Unmarshal(document, &d); err != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	for _, o := range d.Object {
		if len(o.Other) > 0 || max(len(o.Key), len(o.VersionId), len(o.ETag), len(o.LastModifiedTime), len(o.Size)) > 1 {
			return s3err.GetAPIError(s3err.ErrMalformedXML)
		}
	}
	return nil
}

// checkVersioning refuses the body of a PutBucketVersioning that asks for more than a status.
func checkVersioning(document []byte) error {
	var d struct {
		Status, MfaDelete, MFADelete []string
		Other                        unknown `xml:",any"`
	}
	if err := xml.Unmarshal(document, &d); err != nil || len(d.Status) > 1 {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	} else if len(d.Other) > 0 {
		return unsupported("This gateway does not support %s in a bucket's versioning.", d.Other[0].XMLName.Local)
	}
	for _, mfa := range append(d.MfaDelete, d.MFADelete...) {
		if mfa != "Disabled" {
			return unsupported("This gateway supports MfaDelete only as Disabled.")
		}
	}
	return nil
}
