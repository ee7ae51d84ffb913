package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// specExample returns the named values of the specification's example. A line without a name continues the one before.
func specExample(t *testing.T) map[string][]byte {
	text, err := os.ReadFile("../../../docs/datagram.md")
	must(t, err)
	_, block, _ := strings.Cut(string(text), "```example\n")
	block, _, _ = strings.Cut(block, "```")
	values, name := make(map[string][]byte), ""
	for line := range strings.Lines(block) {
		fields := strings.Fields(line)
		if len(fields) == 2 {
			name = fields[0]
		}
		values[name], err = hex.AppendDecode(values[name], []byte(fields[len(fields)-1]))
		must(t, err)
	}
	return values
}

func TestPacketsAreAsTheSpecificationShows(t *testing.T) {
	example := specExample(t)
	check := func(name string, got []byte) {
		t.Helper()
		if !bytes.Equal(got, example[name]) {
			t.Errorf("%s is %x, but the specification has %x", name, got, example[name])
		}
	}
	keyring := func(seed string, noncePrefix byte) *Keyring {
		k := NewKeyring(proof.Hash(example["network"]), proof.SecretFromSeed([32]byte(example[seed])), 1)
		k.noncePrefix = [4]byte(bytes.Repeat([]byte{noncePrefix}, 4))
		k.nonce.Store(0)
		return k
	}
	caller, server := keyring("caller-seed", 0xaa), keyring("server-seed", 0xbb)
	check("caller-id", caller.self[:])
	check("server-id", server.self[:])
	callers, err := caller.derive(server.self)
	must(t, err)
	servers, err := server.derive(caller.self)
	must(t, err)
	block, err := aes.NewCipher(example["pair-key"])
	must(t, err)
	printed, err := cipher.NewGCM(block)
	must(t, err)

	now := time.Now()
	cookies := cookieSigner{secret: [32]byte(example["cookie-secret"]), start: now.Add(-7 * time.Second)}
	given := cookies.issue(caller.self, netip.MustParseAddrPort("192.0.2.1:4001"), now)
	check("cookie", given[:])

	const call = 0x0102030405060708
	asks := func(name string, a ask) {
		t.Helper()
		check(name, caller.appendAsk(nil, callers, a, false))
		body, _ := open(printed, example[name], askClearBytes)
		if parsed, ok := parseAsk(body); !ok || !reflect.DeepEqual(parsed, a) {
			t.Errorf("%s is read as %+v", name, parsed)
		}
	}
	want := []span{{0, firstWindow}, paritySpan}
	asks("first-ask", ask{call: call, want: want, request: []byte("hello")})
	asks("second-ask", ask{call: call, cookie: given, want: want, request: []byte("hello")})
	asks("last-ask", ask{call: call, cookie: given, request: []byte{}, report: report{fragments: 9, late: 1500 * time.Microsecond, spread: 2000 * time.Microsecond}})

	check("again", server.appendAnswer(nil, servers, call, answer{kind: again, cookie: given}))
	check("wait", server.appendAnswer(nil, servers, call, answer{kind: wait, cookie: given}))
	reply := make([]byte, 9381)
	for i := range reply {
		reply[i] = byte(i % 251)
	}
	sum := paritiesOf(reply, 1)[0]
	server.nonce.Add(8) // for the fragments that the example leaves out
	check("fragment-8", server.appendAnswer(nil, servers, call, answer{fragment, given, 0xcafef00d, len(reply), 8, reply[8*fragmentBytes:]}))
	digest := sha256.Sum256(server.appendAnswer(nil, servers, call, answer{parity, given, 0xcafef00d, len(reply), 0, sum}))
	check("parity-sha256", digest[:])
}

func TestLimitsAreAsTheSpecificationSays(t *testing.T) {
	got := []int{packetBytes, MaxRequestBytes, fragmentBytes, MaxReplyBytes, maxSpans, maxWindow, minWindow, firstWindow, amplification, int(cookieLife.Seconds())}
	if want := []int{1232, 1052, 1172, 1_200_128, 24, 512, 8, 96, 3, 10}; !reflect.DeepEqual(got, want) {
		t.Fatalf("the limits are %v, but docs/datagram.md has %v", got, want)
	}
}
