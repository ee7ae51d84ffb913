package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"
)

// The front end passes over a query or a header that it does not know, and so takes an append for a put. Only what is listed here reaches it.

// A call is one that the gateway carries out. Each field but the first two is a list of words.
type call struct {
	method string
	on     target
	// A request is this call if it has all of these queries, or the header, and no call before it fits.
	marks string
	// These are the other queries and headers that it may have. A word that ends with a dash stands for all that begin so.
	queries, headers string
}

type target int

const (
	onService target = iota
	onBucket
	onObject
)

const (
	copyHeader = "x-amz-copy-source"

	anyQueries = "x-id x-amz-algorithm x-amz-credential x-amz-date x-amz-expires x-amz-signedheaders x-amz-signature x-amz-security-token " +
		"x-amz-user-agent " +
		"awsaccesskeyid signature expires" // of version 2 signatures, which the front end refuses in better words
	anyHeaders = "x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-user-agent x-amz-api-version x-amz-te x-amz-expected-bucket-owner " +
		"x-amz-request-payer x-amz-sdk-checksum-algorithm x-amz-checksum- x-amz-trailer x-amz-decoded-content-length"

	listQueries  = "prefix delimiter encoding-type "
	readQueries  = "versionId partNumber response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"
	listHeaders  = "x-amz-optional-object-attributes"
	readHeaders  = "range if-range if-match if-none-match if-modified-since if-unmodified-since"
	makeHeaders  = "x-amz-meta- x-amz-tagging x-amz-website-redirect-location x-amz-acl x-amz-storage-class "
	matchHeaders = "if-match if-none-match "
	copyHeaders  = "x-amz-copy-source-if-match x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since x-amz-source-expected-bucket-owner "
	lockHeaders  = "x-amz-bypass-governance-retention " // there are no locks to bypass
)

var calls = []call{
	{"GET", onService, "", "prefix max-buckets continuation-token bucket-region", ""},

	{"PUT", onBucket, "tagging", "", ""},
	{"PUT", onBucket, "versioning", "", ""},
	{"PUT", onBucket, "", "", "x-amz-acl x-amz-object-ownership x-amz-bucket-object-lock-enabled"},
	{"HEAD", onBucket, "", "", ""},
	{"DELETE", onBucket, "tagging", "", ""},
	{"DELETE", onBucket, "", "", ""},
	{"POST", onBucket, "delete", "", lockHeaders},
	{"GET", onBucket, "location", "", ""},
	{"GET", onBucket, "tagging", "", ""},
	{"GET", onBucket, "versioning", "", ""},
	{"GET", onBucket, "acl", "", ""},
	{"GET", onBucket, "ownershipControls", "", ""},
	{"GET", onBucket, "policy", "", ""},
	{"GET", onBucket, "cors", "", ""},
	{"GET", onBucket, "object-lock", "", ""},
	{"GET", onBucket, "uploads", listQueries + "key-marker upload-id-marker max-uploads uploadId", ""}, // the front end refuses the last in S3's words
	{"GET", onBucket, "versions", listQueries + "key-marker version-id-marker max-keys", listHeaders},
	{"GET", onBucket, "list-type", listQueries + "continuation-token start-after fetch-owner max-keys", listHeaders},
	{"GET", onBucket, "", listQueries + "marker max-keys start-after continuation-token", listHeaders}, // and the last two

	{"HEAD", onObject, "", readQueries, readHeaders},
	{"GET", onObject, "tagging", "versionId", ""},
	{"GET", onObject, "attributes", "versionId", "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"},
	{"GET", onObject, "uploadId", "max-parts part-number-marker", ""},
	{"GET", onObject, "receipt", "versionId", ""},
	{"GET", onObject, "", readQueries, readHeaders},
	{"DELETE", onObject, "tagging", "versionId", ""},
	{"DELETE", onObject, "uploadId", "", "x-amz-if-match-initiated-time"},
	{"DELETE", onObject, "", "versionId", lockHeaders + "if-match x-amz-if-match-last-modified-time x-amz-if-match-size"},
	{"POST", onObject, "uploadId", "", matchHeaders + "x-amz-mp-object-size"},
	{"POST", onObject, "uploads", "", makeHeaders},
	{"PUT", onObject, "tagging", "versionId", ""},
	{"PUT", onObject, "uploadId partNumber " + copyHeader, "", copyHeaders + "x-amz-copy-source-range"},
	{"PUT", onObject, "uploadId partNumber", "", ""},
	{"PUT", onObject, copyHeader, "", makeHeaders + matchHeaders + copyHeaders + "x-amz-metadata-directive x-amz-tagging-directive"},
	{"PUT", onObject, "", "", makeHeaders + matchHeaders},
}

// onlyValues has the headers and queries that may ask only for what the gateway does in any case.
var onlyValues = map[string][]string{
	"x-amz-acl":                        {"private", "bucket-owner-full-control"},
	"x-amz-storage-class":              {"STANDARD"},
	"x-amz-object-ownership":           {"BucketOwnerEnforced"},
	"x-amz-bucket-object-lock-enabled": {"false", "False"},
	"list-type":                        {"2"},
}

const (
	// neverEmpty are the queries and headers that limit what a call acts on. The front end takes an empty one for none.
	neverEmpty = "partNumber x-amz-copy-source-range x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since " +
		"x-amz-mp-object-size x-amz-expected-bucket-owner x-amz-source-expected-bucket-owner"
	// repeatable are the headers of which every line is read. Of any other, and of a query, only the first would be.
	repeatable = metaPrefix + " if-match if-none-match x-amz-copy-source-if-match x-amz-copy-source-if-none-match " + listHeaders + " x-amz-object-attributes"
)

func isAmong(name, words string) bool {
	for word := range strings.FieldsSeq(words) {
		if name == word || strings.HasSuffix(word, "-") && strings.HasPrefix(name, word) {
			return true
		}
	}
	return false
}

// mayChangeMeaning is false for the headers that only HTTP, proxies and tracing care about, and for those that describe content.
func mayChangeMeaning(header string) bool {
	return isAmong(header, "x-amz- if- if range content-range x-http-method-override x-update-range")
}

func unsupported(format string, args ...any) error {
	return s3err.APIError{Code: "NotImplemented", Description: fmt.Sprintf(format, args...), HTTPStatusCode: http.StatusNotImplemented}
}

func invalid(format string, args ...any) error {
	return s3err.APIError{Code: "InvalidArgument", Description: fmt.Sprintf(format, args...), HTTPStatusCode: http.StatusBadRequest}
}

func targetOf(path string) target {
	switch bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/"); {
	case key != "":
		return onObject
	case bucket != "":
		return onBucket
	}
	return onService
}

// checkCall refuses a request that is not one of the calls, or that has anything which its call would pass over. The path is unescaped.
// It notes the headers that stand in the query.
func (x *exchange) checkCall(path string) error {
	c := x.request
	request, on := c.Request(), targetOf(path)
	query := request.URI().QueryArgs()
	i := slices.IndexFunc(calls, func(call call) bool {
		return call.method == c.Method() && call.on == on && !slices.ContainsFunc(strings.Fields(call.marks), func(mark string) bool {
			if mark == copyHeader {
				return c.Get(mark) == ""
			}
			return !query.Has(mark)
		})
	})
	if i < 0 || string(query.Peek("x-id")) == "ListDirectoryBuckets" { // nothing else tells that from ListBuckets
		return unsupported("This gateway does not support that call.")
	}
	call, seen := calls[i], make(map[string]bool)
	isHeader := func(name string) bool { return isAmong(name, call.headers) || isAmong(name, anyHeaders) }
	checkValue := func(name string, value []byte) error {
		again := seen[name]
		seen[name] = true
		switch only := onlyValues[name]; {
		case only != nil && len(value) > 0 && !slices.Contains(only, string(value)):
			return unsupported("This gateway supports %s only as %s.", name, only[0])
		case len(value) == 0 && name == "versionId":
			return errEmptyVersion
		case len(value) == 0 && isAmong(name, neverEmpty):
			return invalid("%s is empty. Give it a value, or leave it out.", name)
		case again && !isAmong(name, repeatable):
			return invalid("%s is given twice.", name)
		}
		return nil
	}
	for key, value := range request.Header.All() {
		if name := strings.ToLower(string(key)); !mayChangeMeaning(name) {
			continue
		} else if !isAmong(name, call.marks) && !isHeader(name) {
			return s3err.GetNotImplementedErr(name, "This gateway does not support that header in this call.")
		} else if err := checkValue(name, value); err != nil {
			return err
		}
	}
	for key, value := range query.All() {
		switch name, lower := string(key), strings.ToLower(string(key)); {
		case isAmong(lower, anyQueries):
		case isAmong(lower, movable) && isHeader(lower):
			if c.Get(lower) == string(value) && len(value) > 0 {
				continue
			} else if seen[lower] {
				return invalid("%s is given twice.", lower)
			} else if !httpguts.ValidHeaderFieldName(lower) || !httpguts.ValidHeaderFieldValue(string(value)) {
				return invalid("The query %q stands for a header, and has a character that a header cannot have.", name)
			} else if err := checkValue(lower, value); err != nil {
				return err
			}
			x.moved[lower] = string(value)
		case name == copyHeader || !isAmong(name, call.marks) && !isAmong(name, call.queries):
			return unsupported("This gateway does not support the query %q in this call.", name)
		default:
			if err := checkValue(name, value); err != nil {
				return err
			}
		}
	}
	return nil
}
