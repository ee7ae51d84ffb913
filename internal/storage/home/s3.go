package home

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/pasted"
)

func S3Path(dir string) string { return filepath.Join(dir, "s3.json") }

// s3AccessLabel begins every access key that is made here, so that the file is known for a secret under any name.
const s3AccessLabel = "LANTERNPOST"

// S3Keys are what a request to the S3 gateway must be signed with.
type S3Keys struct {
	Access string `json:"access_key"`
	Secret string `json:"secret_key"`
}

// S3 returns a home's S3 keys, which it makes the first time.
func S3(dir string) (keys S3Keys, err error) {
	file, err := readOrCreate(S3Path(dir), func() []byte {
		made, _ := json.Marshal(S3Keys{s3AccessLabel + rand.Text()[:9], (rand.Text() + rand.Text())[:40]})
		return append(made, '\n')
	})
	if err != nil {
		return keys, err
	}
	if err = json.Unmarshal(pasted.File(file), &keys); err == nil && (keys.Access == "" || keys.Secret == "") {
		err = errors.New("it lacks access_key or secret_key")
	}
	if err != nil {
		return keys, damaged(S3Path(dir), err, "delete it to have new keys made")
	}
	return keys, nil
}
