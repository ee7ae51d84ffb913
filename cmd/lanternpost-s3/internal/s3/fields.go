package s3

import (
	"cmp"
	"reflect"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
)

// A dozen of S3's requests and replies have the same fields for headers and checksums, but no common type. So they are found by name.

var headerFields = []string{"ContentType", "ContentEncoding", "ContentDisposition", "ContentLanguage", "CacheControl", "Expires", redirectField}

const redirectField = "WebsiteRedirectLocation"

// field returns the text in a struct's field, if it has that field.
func field(of any, name string) string {
	if f := reflect.Indirect(reflect.Indirect(reflect.ValueOf(of)).FieldByName(name)); f.Kind() == reflect.String {
		return f.String()
	}
	return ""
}

// setField sets a field of the struct that a pointer leads to, unless the text is empty or the struct has no such field.
func setField(of any, name, text string) {
	if f := reflect.ValueOf(of).Elem().FieldByName(name); text != "" && f.IsValid() && f.Type() == reflect.TypeFor[*string]() {
		f.Set(reflect.ValueOf(&text))
	}
}

// newRecord returns what a request to make an object says of it.
func newRecord(x *exchange, request any, metadata map[string]string) (_ *record, err error) {
	r := &record{Key: field(request, "Key"), Headers: make(map[string][]byte), Metadata: make(map[string][]byte)}
	if len(r.Key) > maxKeyBytes {
		return nil, s3err.GetKeyTooLongErr(int64(len(r.Key)), maxKeyBytes)
	}
	for _, name := range headerFields {
		if text := field(request, name); text != "" {
			r.Headers[name] = []byte(text)
		}
	}
	for _, given := range []map[string]string{metadata, x.movedMetadata()} {
		for name, text := range given {
			r.Metadata[name] = []byte(text)
		}
	}
	r.Tags, err = backend.ParseObjectTags(field(request, "Tagging"))
	return r, cmp.Or(err, refuseSecrets(map[string]string{"key": r.Key}), refuseSecrets(r.Headers), refuseSecrets(r.Metadata), refuseSecrets(r.Tags))
}

// showHeaders sets a reply's headers, and returns its metadata.
func (r *record) showHeaders(reply any) map[string]string {
	for name, text := range r.Headers {
		setField(reply, name, string(text))
	}
	setField(reply, "ExpiresString", string(r.Headers["Expires"]))
	metadata := make(map[string]string)
	for name, text := range r.Metadata {
		metadata[name] = string(text)
	}
	return metadata
}

// checksumIn returns the checksum that a request gives, or else only the algorithm that it names.
func checksumIn(request any) checksum {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if sum := field(request, "Checksum"+string(algorithm)); sum != "" {
			return checksum{Algorithm: algorithm, Value: sum}
		}
	}
	return checksum{Algorithm: types.ChecksumAlgorithm(field(request, "ChecksumAlgorithm"))}
}

func (c checksum) show(reply any) { setField(reply, "Checksum"+string(c.Algorithm), c.Value) }
