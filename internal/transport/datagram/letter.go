package datagram

import (
	"crypto/cipher"
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A letter is a message that is sealed with the key of a pair, for a third node to carry.
// No packet starts with letterByte, so neither can pass for the other.
const letterByte = wire.Version<<4 | 15

var errLetter = errors.New("the letter is not from its sender, or not in reply to ours")

// SealLetter returns a letter to another node. If it is a reply, answers is the letter that it is for.
func (k *Keyring) SealLetter(to proof.Key, body, answers []byte) ([]byte, error) {
	pair, err := k.pairWith(to)
	if err != nil {
		return nil, err
	}
	k.pairs.Put(to, pair)
	nonce := k.appendNonce(nil)
	return pair.Seal(nonce, nonce, body, slices.Concat([]byte{letterByte}, k.self[:], answers)), nil
}

// OpenLetter undoes SealLetter. A reply opens only with the letter that it answers, so a carrier cannot pass off an old one.
func (k *Keyring) OpenLetter(from proof.Key, letter, answers []byte) ([]byte, error) {
	pair, err := k.pairWith(from)
	if err != nil || len(letter) < nonceBytes {
		return nil, errLetter
	}
	body, err := pair.Open(nil, letter[:nonceBytes], letter[nonceBytes:], slices.Concat([]byte{letterByte}, from[:], answers))
	if err != nil {
		return nil, errLetter
	}
	return body, nil
}

func (k *Keyring) pairWith(other proof.Key) (cipher.AEAD, error) {
	if pair, ok := k.pairs.Get(other); ok {
		return pair, nil
	}
	return k.derive(other)
}
