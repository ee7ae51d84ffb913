package archive

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/client"
)

// sealBag makes a bag of the folder data, with the system's own tools.
const sealBag = `printf 'BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n' > bagit.txt; echo 'Contact-Name: Ann' > bag-info.txt
	find data -type f -exec md5sum {} + > manifest-md5.txt; find data -type f -exec sha512sum {} + > manifest-sha512.txt`

func TestOnlyASoundBagIsAdded(t *testing.T) {
	for commands, want := range map[string]error{
		"sha1sum *.txt > tags; mv tags tagmanifest-sha1.txt": nil,
		`sed -i 's/$/\r/; s/  / *.\//; s/^[a-f0-9]*/\U&/; 1s/^/\xef\xbb\xbf/' manifest-md5.txt; echo 'Payload-Oxum : 29.2' >> bag-info.txt`:    nil,
		`tr '\n' '\r' < manifest-md5.txt > m; mv m manifest-md5.txt; mv data/100% data/100%$(printf '\rx'); sed -i 's/100%/100%25%0Dx/' man*`:  nil,
		`sed -i 's/UTF-8/ISO-8859-1/' bagit.txt; LC_ALL=C sed -i 's/\xc3\xba/\xfa/' man*; mv data/north/* data/north/$(printf 'Peru\314\201')`: nil,
		"sed -i 1d manifest-md5.txt; sed -i s/1.0/0.97/ bagit.txt":                                                                             nil,

		"sed -i 1d manifest-md5.txt":                   ErrCorruptBag,
		"sed -i s/a/b/ data/100%":                      ErrCorruptBag,
		"rm data/100%":                                 ErrCorruptBag,
		"touch data/extra":                             ErrCorruptBag,
		"rm manifest-*":                                ErrCorruptBag,
		": > bagit.txt":                                ErrCorruptBag,
		"mv data/100% moved; ln -s ../moved data/100%": ErrCorruptBag,
		"echo 'Payload-Oxum: 1.2' >> bag-info.txt":     ErrCorruptBag,
		"echo junk >> manifest-md5.txt":                ErrCorruptBag,
		"md5sum ../../notes >> manifest-md5.txt":       ErrCorruptBag,
		"md5sum bagit.txt | sed 's/bagit.txt/data\\/100%/' >> manifest-md5.txt":  ErrCorruptBag,
		"sha1sum *.txt > t; mv t tagmanifest-sha1.txt; echo x: y >>bag-info.txt": ErrCorruptBag,
		"cp manifest-md5.txt manifest-md2.txt":                                   client.ErrBadInput,
	} {
		a, m := newArchive()
		dir := treeOf(t, "notes")
		write(t, dir+"/bags/one/data/100%", []byte("a hundred in all"))
		write(t, dir+"/bags/one/data/north/Perú", []byte("a map of Peru"))
		change(t, dir+"/bags/one", sealBag+"; "+commands)
		if _, err := a.Add(t.Context(), dir, "tree", AddOptions{}); !errors.Is(err, want) || err != nil && m.puts > 0 {
			t.Errorf("%s gives %v, after %d writes", commands, err, m.puts)
		}
		_, err := a.Add(t.Context(), dir, "tree", AddOptions{UncheckedBags: true})
		check(t, err)
	}
}

func TestABagIsCheckedAsItWouldBeStored(t *testing.T) {
	a, m := newArchive()
	dir := treeOf(t, "data/first", "data/inner/bagit.txt", "data/last")
	change(t, dir, sealBag+"; touch data/.DS_Store")
	if _, err := a.Add(t.Context(), dir, "bag", AddOptions{Exclude: []string{".DS_Store", "last"}}); !errors.Is(err, ErrCorruptBag) {
		t.Errorf("without a file of its payload it gives %v", err)
	}
	o := AddOptions{Exclude: []string{".DS_Store"}}
	_, err := a.Add(t.Context(), dir, "bag", o)
	check(t, err)
	o.Added = func(e Entry) {
		if e.Path == bagInfo {
			write(t, dir+"/data/last", []byte("data/lost"))
		}
	}
	if _, err := a.Add(t.Context(), dir, "bag", o); err == nil || len(m.revisions["bag"]) > 1 {
		t.Errorf("with a file that changes after the check it gives %v", err)
	}
}

const bagInfo = "bag-info.txt"

func TestARestoredBagIsSoundAndHasItsReceipt(t *testing.T) {
	a, m := newArchive()
	dir, out := treeOf(t, "north/50%25", "two\nlines"), t.TempDir()+"/bag"
	write(t, dir+"/film", noise(300_000))
	f, err := a.Add(t.Context(), dir, "tree", AddOptions{Title: "Maps\nPayload-Oxum: 1.1"})
	check(t, err)
	saved := maps.Clone(m.revisions)
	m.lose(contentAt(t, f, "film"))
	if err := f.RestoreBag(t.Context(), out, RestoreOptions{}); err == nil || len(snapshot(t, out)) != len(snapshot(t, out+"/data"))+1 {
		t.Fatalf("with a file lost it gives %v, and leaves %q", err, snapshot(t, out))
	}
	m.revisions = saved
	write(t, out+"/data/stray", nil)
	if f.RestoreBag(t.Context(), out, RestoreOptions{}) == nil {
		t.Error("a payload with a stray file is made a bag")
	}
	check(t, errors.Join(os.Remove(out+"/data/stray"), f.RestoreBag(t.Context(), out, RestoreOptions{})))
	change(t, out, "sha256sum -c tagmanifest-sha256.txt; grep film manifest-sha256.txt | sha256sum -c")
	add(t, a, out, "bag")
	var receipt strings.Builder
	check(t, f.WriteReceipt(t.Context(), &receipt))
	if got, _ := os.ReadFile(out + "/" + BagReceipt); string(got) != receipt.String() || !maps.Equal(snapshot(t, out+"/data"), snapshot(t, dir)) {
		t.Error("the bag lacks the receipt, or the files")
	}

	before := snapshot(t, out)
	check(t, os.Symlink("film", dir+"/link"))
	linked, _ := add(t, a, dir, "tree")
	for _, err := range []error{f.RestoreBag(t.Context(), out, RestoreOptions{}), linked.RestoreBag(t.Context(), out+"/new", RestoreOptions{})} {
		if !errors.Is(err, client.ErrBadInput) || !maps.Equal(before, snapshot(t, out)) {
			t.Errorf("over a bag, or with a link, it gives %v", err)
		}
	}
}
