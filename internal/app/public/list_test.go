package public

import (
	"bytes"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

var (
	key = proof.Key(bytes.Repeat([]byte{0xab}, 32))
	id  = key.String()
)

func TestAPathIsDeniedHoweverItIsWritten(t *testing.T) {
	for _, line := range []string{
		id + "/old maps/Perú", "\ufeff " + strings.ToUpper(id) + "/old maps//Peru\u0301/ \r", id + "/old maps/Perú  # by order", id + `/old maps\Perú`, id + "/old maps",
		"https://example.org/below/files/" + id + "/old%20maps/Per%C3%BA?revision=1.2", "http://example.org/read/#/" + id + "/old%20maps/Per%C3%BA", id + "/old maps／Perú",
	} {
		l, err := Parse([]byte("# a remark\r\r" + strings.TrimPrefix(line, "\ufeff")))
		if strings.HasPrefix(line, "\ufeff") {
			l, err = Parse([]byte(line))
		}
		if err != nil || !l.HasPath(key, "old maps/Perú") || !l.HasFile(key, "old maps", archive.Entry{Path: "Perú/north"}) {
			t.Errorf("%q does not deny it: %v", line, err)
		} else if l.HasPath(proof.Key{}, "old maps/Perú") || l.HasPath(key, "old maps 2/Perú") || l.HasPath(key, "old") {
			t.Errorf("%q denies too much", line)
		}
	}
}

func TestAnObjectIsDeniedByItsKey(t *testing.T) {
	for _, object := range []string{"a film", strings.Repeat("long ", 200) + "film"} {
		block := shelf.Name(key, shelf.ObjectStem("maps", object))
		for line, denied := range map[string]bool{"s3/maps/" + object: true, "s3/maps": true, "s3/maps/" + object + "s": false} {
			if l, err := Parse([]byte(id + "/" + line)); err != nil || l.HasPath(key, block) != denied {
				t.Errorf("%.30q denies %.30q: %v, %v", line, block, !denied, err)
			}
		}
	}
}

func TestALineThatWouldDenyNothingIsRefused(t *testing.T) {
	for _, line := range []string{"maps/peru", id[1:], id + "0", id + "/maps/*", id + "/maps/peru;;", id + "/maps/peru\tby order", id + ",by order", `"` + id + `/maps"`} {
		if _, err := Parse([]byte("\n" + line)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %v", line, err)
		}
	}
	for _, line := range []string{id + "  film.mp4", "SHA256:" + id, `\` + id + " *a\\nb"} {
		if l, err := Parse([]byte(line)); err != nil || !l.HasHash(archive.Digest(key)) {
			t.Errorf("%q gives %v", line, err)
		}
	}
}

func TestADenyFileThatBreaksStaysInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/deny"
		if _, err := NewPolicy(nil, path, nil); err == nil {
			t.Error("a file that is missing is taken")
		}
		os.WriteFile(path, nil, 0o600)
		p, _ := NewPolicy([]proof.Key{key}, path, slog.New(slog.DiscardHandler))
		for _, step := range []struct {
			text string
			want error
		}{{id, ErrDenied}, {"a slip", ErrDenied}, {"gone", ErrDenied}, {"# " + id, nil}} {
			if os.WriteFile(path, []byte(step.text), 0o600); step.text == "gone" {
				os.Remove(path)
			}
			if time.Sleep(rereadAfter); p.Admit(key) != step.want || p.Admit(proof.Key{}) != ErrNotServed {
				t.Errorf("after %q it gives %v", step.text, p.Admit(key))
			}
		}
	})
}

func TestNoAddressIsLeftInAText(t *testing.T) {
	got := WithoutAddresses("revision 3.120 at 12:04:05: dial [/ip4/192.0.2.1/udp/4640] /dns/ann.example/tcp/1: 192.0.2.7:4640 [2001:db8::1]:4640 lookup bo.example")
	if strings.Contains(got, "192") || strings.Contains(got, "example") || strings.Contains(got, "db8") || !strings.HasPrefix(got, "revision 3.120 at 12:04:05") {
		t.Error(got)
	}
}
