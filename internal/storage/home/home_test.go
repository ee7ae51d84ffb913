package home

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestRacingProcessesAgreeOnOneIdentity(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "home")
	keys := make([]proof.Key, 8)
	var wg sync.WaitGroup
	for i := range keys {
		wg.Go(func() {
			secret, err := Identity(dir)
			if err != nil {
				t.Error(err)
				return
			}
			keys[i] = secret.Key()
		})
	}
	wg.Wait()
	for _, k := range keys {
		if k != keys[0] {
			t.Fatalf("identities differ: %v", keys)
		}
	}
	if info, err := os.Stat(IdentityPath(dir)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file: %v, %v; want mode 0600", info, err)
	}
}

func TestDamageIsReportedAndNeverReplaced(t *testing.T) {
	net := prooftest.New(5, 7)
	flipped := keyFile(net.Owner)
	flipped[len(keyLabel)+5] ^= 1
	identity := func(dir string) error { _, err := Identity(dir); return err }
	for name, c := range map[string]struct {
		path     func(string) string
		contents string
		use      func(dir string) error
	}{
		"empty key":   {IdentityPath, "", identity},
		"lost key":    {FloorsPath, "", identity},
		"flipped key": {IdentityPath, string(flipped), identity},
		"genesis":     {GenesisPath, "{", func(dir string) error { return SetGenesis(dir, net.Genesis) }},
		"empty token": {TokenPath, "\n", func(dir string) error { _, err := GatewayToken(dir); return err }},
		"grant": {
			func(dir string) string { return grantPath(dir, proof.Key{}) }, "x",
			func(dir string) error { _, err := Grant(dir, proof.Key{}); return err },
		},
	} {
		dir := t.TempDir()
		if err := durable.WriteFile(c.path(dir), []byte(c.contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := c.use(dir); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v, want ErrDamaged", name, err)
		}
		if after, _ := os.ReadFile(c.path(dir)); string(after) != c.contents {
			t.Errorf("%s: the file was changed", name)
		}
	}
}

// A new key would be another peer, a stranger to the council, or the owner of an empty collection.
func TestAFolderThatHasLostItsKeyIsNotGivenANewOne(t *testing.T) {
	for _, left := range []string{"floors", "store.id", "store.mark", "consensus/data/x", "epochs", "grants/x"} {
		dir := t.TempDir()
		if err := durable.WriteFile(dir+"/"+left, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := StewardIdentity(dir)
		if names, _ := os.ReadDir(dir); !errors.Is(err, ErrDamaged) || len(names) != 1 {
			t.Errorf("beside %s: got %v, and the folder has %v", left, err, names)
		}
	}
	// A disk may be mounted for the store before the first start.
	dir := t.TempDir()
	if err := durable.MakeDir(StorePath(dir) + "/lost+found"); err != nil {
		t.Fatal(err)
	}
	if _, err := Identity(dir); err != nil {
		t.Error(err)
	}
}

func TestHomeStaysWithItsNetwork(t *testing.T) {
	dir, g := t.TempDir(), prooftest.New(5, 7).Genesis
	if _, err := Genesis(dir); !errors.Is(err, ErrNoGenesis) {
		t.Fatalf("empty home: got %v, want ErrNoGenesis", err)
	}
	if err := SetGenesis(dir, g); err != nil {
		t.Fatal(err)
	}
	if err := SetGenesis(dir, prooftest.New(3, 4).Genesis); !errors.Is(err, ErrOtherNetwork) {
		t.Fatalf("got %v, want ErrOtherNetwork", err)
	}
	if kept, err := Genesis(dir); err != nil || kept.Network != g.Network {
		t.Fatalf("kept %v, %v", kept, err)
	}
}

func TestGrantIsKept(t *testing.T) {
	dir, net := t.TempDir(), prooftest.New(5, 7)
	want := proof.NewGrant(net.Genesis.Network, net.Owner, net.Inviter.Key())
	if err := SetGrant(dir, net.Owner.Key(), want); err != nil {
		t.Fatal(err)
	}
	if got, err := Grant(dir, net.Owner.Key()); err != nil || *got != *want {
		t.Fatalf("got %v, %v; want %v", got, err, want)
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(keyFile(prooftest.Secret("key")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if secret, err := parseKeyFile(file); (err == nil) == secret.IsZero() {
			t.Fatalf("want a secret or an error, have %v", err)
		}
	})
}

// "Retired stewards could sign anything", a second succession included. Genesis files are handed round,
// and every gateway serves one. A home that knows who followed them must not take their word again.
func TestAHomeKeepsItsStewardsAgainstARetiredCouncilsOtherSuccession(t *testing.T) {
	n := prooftest.New(5, 7)
	handingTo := func(heirs string) *proof.Genesis {
		s := proof.Succession{From: 4}
		for i := range 4 {
			s.Stewards = append(s.Stewards, proof.Steward{Contact: proof.Contact{ID: prooftest.Secret("%s %d", heirs, i).Key()}})
		}
		for i, founder := range n.Stewards[:3] {
			s.Retiring.Add(i, founder.Sign(s.Digest(n.Genesis.Network)))
		}
		g := *n.Genesis
		g.Successions = []proof.Succession{s}
		parsed, err := proof.ParseGenesis(g.File())
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	dir, honest := t.TempDir(), handingTo("heir")
	if err := SetGenesis(dir, honest); err != nil {
		t.Fatal(err)
	}
	err := SetGenesis(dir, handingTo("usurper"))
	if kept, _ := Genesis(dir); kept.Successions[0].Stewards[0].ID != honest.Successions[0].Stewards[0].ID {
		t.Errorf("the home now trusts the usurpers and not the serving stewards, and the error is %v", err)
	}
}

// A steward has lost its folder, and a command makes a new key there before the old one is put back from a backup.
func TestAKeyFromABackupDoesNotInheritTheMarkOfANewOne(t *testing.T) {
	dir := t.TempDir()
	if _, err := StewardIdentity(dir); err != nil || !Unused(dir) {
		t.Fatalf("a new key is not marked as unused: %v", err)
	}
	if err := os.WriteFile(IdentityPath(dir), keyFile(proof.NewSecret()), 0o600); err != nil || Unused(dir) {
		t.Errorf("a key that may have signed epochs can found a second ledger: %v", err)
	}
	if err := MarkUnused(dir); err != nil || !Unused(dir) {
		t.Errorf("its owner cannot declare it unused: %v", err)
	}
}
