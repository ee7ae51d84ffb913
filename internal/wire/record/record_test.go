package record

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var (
	net    = prooftest.New(5, 7)
	sender = prooftest.Secret("sender")
	token  = Invite(net.Genesis.Network, net.Inviter, prooftest.Secret("bearer"), Offer{For: ForPeers, Uses: 3, Operator: "library"})
)

func TestEveryByteOfATransactionIsSigned(t *testing.T) {
	body := &Enrol{Admission: token.Admit(sender.Key()), VotingKey: proof.Key{1}, Addrs: []string{"/dns/here"}}
	good := codec.Encode(Sign(net.Genesis.Network, sender, body))
	if _, err := Parse(net.Genesis, good); err != nil {
		t.Fatal(err)
	}
	if _, err := Parse(prooftest.New(3, 4).Genesis, good); !errors.Is(err, ErrSignature) {
		t.Errorf("on another network: %v", err)
	}
	for i := range good {
		bad := bytes.Clone(good)
		bad[i] ^= 1
		if _, err := Parse(net.Genesis, bad); err == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

func TestLargestTransactionsFit(t *testing.T) {
	long := strings.Repeat("x", proof.MaxAddrBytes)
	steward := proof.Steward{Contact: proof.Contact{Addrs: slices.Repeat([]string{long}, proof.MaxAddrs)}, Consensus: long}
	for _, body := range []Body{
		&Observe{make([]proof.Key, MaxObserved), make([]proof.Key, MaxObserved)},
		&Vote{Motion: Motion{Stewards: slices.Repeat(proof.Council{steward}, proof.MaxSigners)}},
	} {
		if size := len(codec.Encode(SignSerial(proof.Hash{}, sender, 1<<63, body))); size > MaxTxBytes {
			t.Errorf("%T takes %d bytes", body, size)
		}
	}
}

func TestDamagedTokenIsRefused(t *testing.T) {
	text := token.String()
	if got, err := ParseToken(" " + text + "\n"); err != nil || *got != *token {
		t.Fatal(got, err)
	}
	for _, bad := range []string{"", text[:len(text)-4], text + "AAAA", "lpi2" + text[4:], text[:len(text)-9] + "AAAAAAAAA"} {
		if _, err := ParseToken(bad); !errors.Is(err, ErrInvitation) {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

// The invitations of 753a175 have the same prefix, and lack the capacity.
func TestAnInvitationOfAnOlderReleaseIsNotJustCalledDamaged(t *testing.T) {
	offer, whole := codec.Encode(&Offer{For: ForPeers, Uses: 1}), codec.Encode(token)
	old := append(offer[:len(offer)-1], whole[len(codec.Encode(&token.Offer)):]...)
	_, err := ParseToken(tokenPrefix + base64.RawURLEncoding.EncodeToString(old))
	if !errors.Is(err, ErrInvitation) || !strings.Contains(err.Error(), "release") || !strings.Contains(err.Error(), "new one") {
		t.Error(err)
	}
}

func FuzzDecodersAreCanonical(f *testing.F) {
	values := func() []codec.Value {
		return []codec.Value{new(Tx), new(Token), new(Peer), new(SignedCollection), new(Report), new(Status), new(Cell), new(SignedEdition), new(Address)}
	}
	for _, newBody := range bodies {
		f.Add(codec.Encode(Sign(net.Genesis.Network, sender, newBody())))
	}
	for _, v := range append(values()[1:], token) {
		f.Add(codec.Encode(v))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, v := range values() {
			if codec.Decode(b, v) == nil && !bytes.Equal(codec.Encode(v), b) {
				t.Errorf("%T has two encodings", v)
			}
		}
		_, _ = Parse(net.Genesis, b)
		_, _ = ParseToken(tokenPrefix + string(b))
	})
}
