package wire

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
)

// The flag -update saves writing the file by hand, a gain that was not measured. It is off because the test could not then
// notice that a message has changed. Give it for a new message, or a change to one that has not been
// released. See journal/versions.md, which covers the test and not the flag.
var update = flag.Bool("update", false, "rewrite "+unreleasedFile)

// These files have a line for every message and kind of transaction. The first is as 73da3cd6 released it, and never changes.
const (
	releasedFile   = "testdata/version-7.txt"
	releasedSum    = "3d78ad3579ea8fead7156f377342368cd88cc04139ee6815119488869ac74c43"
	unreleasedFile = "testdata/level-8.txt"
)

func TestMessagesDoNotChangeUnderOneVersion(t *testing.T) {
	released, err := os.ReadFile(releasedFile)
	if err != nil || Version != 7 || fmt.Sprintf("%x", sha256.Sum256(released)) != releasedSum {
		t.Fatalf("%s is not what was released, or not of this version (%v)", releasedFile, err)
	}
	added := describeMessages()
	for line := range strings.Lines(string(released)) {
		i := slices.Index(added, line)
		if i < 0 {
			t.Errorf("a released message has changed or gone. Give its successor a new code, as docs/upgrading.md says: %s", line)
			continue
		}
		added = slices.Delete(added, i, i+1)
	}
	if *update && !t.Failed() {
		if err := os.WriteFile(unreleasedFile, []byte(strings.Join(added, "")), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if pinned, _ := os.ReadFile(unreleasedFile); string(pinned) != strings.Join(added, "") {
		t.Errorf(`the new messages differ from %s. Run "go test ./internal/wire -update", and see what changed.`, unreleasedFile)
	}
}

func describeMessages() (lines []string) {
	for _, k := range kindByCode {
		if k != nil {
			lines = append(lines, fmt.Sprintf("%d %T: %v, at most %d bytes, %s\n", k.code, k.new(), k.class, k.maxBytes, sampleHash(k.new)))
		}
	}
	for kind := range 256 {
		if body := bodyOf(byte(kind)); body != nil {
			lines = append(lines, fmt.Sprintf("%d %T: %s\n", kind, body, sampleHash(func() Message { return bodyOf(byte(kind)) })))
		}
	}
	return lines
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
