package storetest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/storage/store/disk"
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// Import returns a disk with the log and the saved index of the store in a folder, just as they are.
func Import(dir string) (*Disk, error) {
	d := NewDisk(proof.StoreID{1})
	segments, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range segments {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		d.files[filepath.Base(path)] = file{data, len(data)}
	}
	saved, err := disk.New(dir).ReadTable()
	if err != nil {
		return nil, err
	}
	cursor := saved.Open(index.Range{From: []byte{0}, To: []byte{0xff}})
	for key, value := cursor.Next(); key != nil; key, value = cursor.Next() {
		d.table = append(d.table, index.Change{Key: bytes.Clone(key), Value: append([]byte{}, value...)})
	}
	return d, errors.Join(cursor.Close(), saved.Close())
}
