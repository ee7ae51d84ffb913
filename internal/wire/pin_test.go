package wire

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// The flag -update saves writing the file by hand, a gain that was not measured. It is off because the test could not then
// notice that a message has changed. Give it for a new message, or a change to one that has not been
// released. See journal/versions.md, which covers the test and not the flag.
var update = flag.Bool("update", false, "rewrite this version's file in testdata")

// Each version has a file, with a line for every message and kind of transaction.
func TestMessagesDoNotChangeUnderOneVersion(t *testing.T) {
	var lines strings.Builder
	for _, k := range kindByCode {
		if k != nil {
			fmt.Fprintf(&lines, "%d %T: %v, at most %d bytes, %s\n", k.code, k.new(), k.class, k.maxBytes, sampleHash(k.new))
		}
	}
	for kind := range 256 {
		if body := bodyOf(byte(kind)); body != nil {
			fmt.Fprintf(&lines, "%d %T: %s\n", kind, body, sampleHash(func() Message { return bodyOf(byte(kind)) }))
		}
	}
	path := fmt.Sprintf("testdata/version-%d.txt", Version)
	if *update {
		if err := os.WriteFile(path, []byte(lines.String()), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if pinned, _ := os.ReadFile(path); string(pinned) != lines.String() {
		t.Errorf(`the messages differ from %s. Run "go test ./internal/wire -update", and see what changed.
A message that has been released must not change: give its successor a new code, as docs/upgrading.md says.`, path)
	}
}

// An admission that AdmissionIn overlooks would pass with no check of its signature or its expiry.
func TestEveryAdmissionInATransactionIsFound(t *testing.T) {
	for kind := range 256 {
		body := bodyOf(byte(kind))
		if body == nil {
			continue
		}
		fields := reflect.ValueOf(body).Elem()
		fill(fields, "")
		for _, field := range reflect.VisibleFields(fields.Type()) {
			if found, _ := record.AdmissionIn(body); field.Type == reflect.TypeOf(found) && fields.FieldByIndex(field.Index).Interface() != found {
				t.Errorf("record.AdmissionIn overlooks %T.%s", body, field.Name)
			}
		}
	}
}

// bodyOf returns an empty body of a transaction, or nil if there is no such kind.
func bodyOf(kind byte) record.Body {
	var tx record.Tx
	codec.Decode(append(make([]byte, len(tx.Sender)+1), kind), &tx) // cut short after the kind
	return tx.Body
}

// sampleHash sums up the encodings of enough samples to tell any two bools apart.
func sampleHash(empty func() Message) string {
	sum := sha256.New()
	for sample := range 16 {
		m := empty()
		fill(reflect.ValueOf(m).Elem(), fmt.Sprint(sample))
		sum.Write(codec.Encode(m))
	}
	return fmt.Sprintf("%.8x", sum.Sum(nil))
}

// fill gives every field a value that depends only on its path, and so not on its place in a struct.
func fill(v reflect.Value, path string) {
	dice := sha256.Sum256([]byte(path))[0]
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() {
				fill(v.Field(i), path+"."+field.Name)
			}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), fmt.Sprint(path, i))
		}
	case reflect.Pointer:
		if strings.HasSuffix(path, ".From.From") { // a chain of grants must end
			return
		}
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), path)
	case reflect.Interface:
		v.Set(reflect.ValueOf(new(record.Leave)))
	case reflect.Bool:
		v.SetBool(dice%2 == 1)
	case reflect.String:
		v.SetString(path)
	default:
		v.Set(reflect.ValueOf(dice).Convert(v.Type()))
	}
}
