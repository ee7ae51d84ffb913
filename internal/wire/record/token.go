package record

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/proof"
)

// The start of a token's text says whether its network's genesis is enclosed.
const tokenPrefix, enclosingPrefix = "lpi1-", "lpi2-"

// MaxTokenBytes bounds a token's text, and the genesis in it once that is inflated.
const MaxTokenBytes = 4 << 20

// genesisDictionary is what most genesis files have in common, and halves the length of a token. Tokens that exist need it as it is.
const genesisDictionary = `{"version":1,"network":"","name":"lanternpost","created_unix_ms":17,"cohort_size":7,"threshold":5,"founding_peers":7,` +
	`"seats_per_peer":12,"timing":{"heartbeat":"5s","lease":"20s","silence":"10m0s","outage":"24h0m0s","rekey":"20s","handover":"15m0s",` +
	`"write_off":"168h0m0s","charter":"336h0m0s","tenure":"2160h0m0s","stamp":"10m0s","reconcile":"10m0s","audit":"1m0s","release":"24h0m0s"},` +
	`"rules":5,"inviters":[""],"stewards":[{"id":"","addrs":["/dns//tcp/4640","/ip4//udp/4640"],"consensus":":4641"},{"id":""}],"seeds":[{"id":"`

// A Token is an invitation with its bearer's secret. The secret never reaches
// the ledger, so a steward that sees one use cannot help itself to the others.
type Token struct {
	Invitation
	seed [32]byte

	// Genesis, if set, travels in the token's text, so that its bearer needs nothing else. The invitation is signed for its hash.
	Genesis *proof.Genesis
}

// Invite makes a token. The bearer is a new secret, as from [proof.NewSecret].
func Invite(network proof.Hash, inviter, bearer proof.Secret, offer Offer) *Token {
	t := &Token{Invitation: Invitation{Offer: offer, Inviter: inviter.Key(), Bearer: bearer.Key()}, seed: bearer.Seed()}
	t.Signature = inviter.Sign(t.Hash(network))
	return t
}

// Admit spends t on one peer or collection.
func (t *Token) Admit(guest proof.Key) *Admission {
	return &Admission{t.Invitation, proof.SecretFromSeed(t.seed).Sign(admissionDigest(guest))}
}

// Code leaves out the genesis.
func (t *Token) Code(c *codec.Coder) {
	t.Invitation.Code(c)
	c.Fixed(t.seed[:])
}

// An envelope is a token, and its genesis as deflated JSON. The checksum of that covers the addresses, which the network's id does not.
type envelope struct {
	token   *Token
	genesis []byte
}

func (e *envelope) Code(c *codec.Coder) {
	e.token.Code(c)
	c.Bytes(&e.genesis, MaxTokenBytes)
}

// String returns t as one word, to be kept as secret as a password.
func (t *Token) String() string {
	if t.Genesis == nil {
		return tokenPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(t))
	}
	var deflated bytes.Buffer
	w, _ := zlib.NewWriterLevelDict(&deflated, zlib.BestCompression, []byte(genesisDictionary))
	if err := errors.Join(json.NewEncoder(w).Encode(t.Genesis), w.Close()); err != nil {
		panic(err) // every field has a JSON form, and the buffer takes everything
	}
	return enclosingPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(&envelope{t, deflated.Bytes()}))
}

// ParseToken parses what [Token.String] returns.
func ParseToken(s string) (*Token, error) {
	version, text, _ := strings.Cut(pasted.Word(s), "-")
	t := new(Token)
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	switch version + "-" {
	case tokenPrefix:
		err = errors.Join(err, codec.Decode(b, t))
	case enclosingPrefix:
		err = errors.Join(err, t.openEnvelope(b))
	default:
		return nil, fmt.Errorf("%w: this program reads invitations that start with %q or %q", ErrInvitation, tokenPrefix, enclosingPrefix)
	}
	if err != nil || proof.SecretFromSeed(t.seed).Key() != t.Bearer {
		return nil, fmt.Errorf("%w: it is damaged, or another release made it; check that all of it was copied, or ask for a new one", ErrInvitation)
	}
	return t, nil
}

func (t *Token) openEnvelope(b []byte) error {
	e := &envelope{token: t}
	if err := codec.Decode(b, e); err != nil {
		return err
	}
	r, err := zlib.NewReaderDict(bytes.NewReader(e.genesis), []byte(genesisDictionary))
	if err != nil {
		return err
	}
	file, err := io.ReadAll(io.LimitReader(r, MaxTokenBytes))
	if err == nil {
		t.Genesis, err = proof.ParseGenesis(file)
	}
	return err
}
