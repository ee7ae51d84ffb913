package home

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/proof"
)

// RecoveryPath is where a recovery key is written if no other place is named. It is not meant to stay there.
func RecoveryPath(dir string) string { return filepath.Join(dir, "recovery.key") }

// A recovery key's file is like an identity's, with this word and its collection after that.
const recoversWord = "recovers"

// MakeRecoveryKey writes a new recovery key to a file, unless that exists. It returns the key that the file then has.
func MakeRecoveryKey(path string, collection proof.Key) (proof.Secret, error) {
	_, err := readOrCreate(path, func() []byte { return fmt.Appendf(keyFile(proof.NewSecret()), "%s %v\n", recoversWord, collection) })
	if err != nil {
		return proof.Secret{}, err
	}
	key, of, err := RecoveryKey(path)
	if err == nil && of != collection {
		err = damaged(path, errors.New("it is another collection's recovery key"), "name another file")
	}
	return key, err
}

// RecoveryKey reads a recovery key, and the collection that it is for.
func RecoveryKey(path string) (key proof.Secret, collection proof.Key, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return key, collection, err
	}
	secret, id, _ := bytes.Cut(pasted.File(file), []byte(recoversWord))
	if key, err = parseKeyFile(secret); err == nil && collection.UnmarshalText(bytes.TrimSpace(id)) != nil {
		err = errors.New("it is a key, but no recovery key")
	}
	if err != nil {
		return key, collection, damaged(path, err, `name the file that "register" or "recovery add" wrote`)
	}
	return key, collection, nil
}

func collectionPath(dir string) string { return filepath.Join(dir, "collection") }

// SetCollection makes a collection that a home's key has taken over the one that the home uses by default.
func SetCollection(dir string, collection proof.Key) error {
	return durable.WriteFile(collectionPath(dir), fmt.Appendln(nil, collection), 0o644)
}

// Collection returns the collection that a home has taken over, and its grant, which is nil if there is none.
func Collection(dir string) (collection proof.Key, grant *proof.Grant, _ error) {
	file, err := os.ReadFile(collectionPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return collection, nil, nil
	} else if err != nil {
		return collection, nil, err
	}
	if err = collection.UnmarshalText(bytes.TrimSpace(pasted.File(file))); err == nil {
		if grant, err = Grant(dir, collection); grant != nil || err != nil {
			return collection, grant, err
		}
		err = errors.New("the home has no grant for that collection")
	}
	return collection, nil, damaged(collectionPath(dir), err, `delete it, and run "lanternpost recovery replace-owner" again`)
}
