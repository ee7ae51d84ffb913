// Package home keeps the small files in a node's or a client's folder.
//
//	identity.key    the lasting secret: a node's id, or the owner of a collection
//	genesis.json    the network that the folder belongs to
//	routes          cached routes, which may be deleted at any time
//	witnessed       the highest signed epoch seen, and any two of one number
//	unused          there while a new key may still found a network as its steward
//	inviter         there once the key has been made an inviter or has invited, so that its loss is noticed
//	lock            held by the daemon that runs from the folder
//
// A client's home also has:
//
//	floors          the newest revision seen of each block (package floors)
//	has-floors      there once the floors are, so that their loss is noticed
//	grants/         permission to write to other owners' collections
//	visitor         names a key that was made here, until its collection is seen to be registered
//	collection      the one that its key has taken over, by a recovery key
//	recovery.key    until its owner has moved that offline
//	s3.json         the keys that requests to lanternpost-s3 are signed with
//	gateway.token   what a PUT through the gateway must present
//
// And a peer's:
//
//	store/          its blocks (package store)
//	store.disks     where the store is mounted, if it has a disk to itself; the store keeps it
//	store.id        which store that was, so that a replaced one is noticed
//	store.mark      how far it had got, so that a rolled-back one is; store.mark.checked has the same with a checksum
//	directory       who sits where, with the peer's own routes; directory.routes has those as they have been since
//	findings        what the peer has to report (package findings)
//	limits.json     how much disk and bandwidth its owner allows it
//	reach.json      where it listens, and how else its owner wants it reached
//	*.json.copy     those two again, with checksums
//	invitation.kept there until the peer has been admitted
//	store.former    when earlier stores went missing, until a leave has shown that nothing went with them
//	leaving         there while the peer is leaving, so that a restart does not cancel that
//	left            there once the peer has handed its data over
//	spare           an empty file that becomes left, since the disk may have no inode for that by then
//	spare.leaving   the same for leaving
//	unaccounted     there instead, if it could not show that nothing is left behind; it says why
//
// A file that is there but cannot be understood is an error. It is never
// replaced: a new key would be another peer, or another collection.
package home

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrDamaged reports a file in a home that cannot be understood.
	ErrDamaged = errors.New("damaged home")
	// ErrNoGenesis reports a home that belongs to no network yet.
	ErrNoGenesis = errors.New("no genesis file")
	// ErrOtherNetwork reports an attempt to move a home to another network.
	ErrOtherNetwork = errors.New("home belongs to another network")
)

const (
	keyLabel      = "lanternpost-key-1"
	minTokenBytes = 16
)

func IdentityPath(dir string) string  { return filepath.Join(dir, "identity.key") }
func GenesisPath(dir string) string   { return filepath.Join(dir, "genesis.json") }
func FloorsPath(dir string) string    { return filepath.Join(dir, "floors") }
func DirectoryPath(dir string) string { return filepath.Join(dir, "directory") }
func RoutesPath(dir string) string    { return filepath.Join(dir, "routes") }
func StorePath(dir string) string     { return filepath.Join(dir, "store") }
func FindingsPath(dir string) string  { return filepath.Join(dir, "findings") }
func LeftPath(dir string) string      { return filepath.Join(dir, "left") }
func StoreIDPath(dir string) string   { return filepath.Join(dir, "store.id") }
func MarkPath(dir string) string      { return filepath.Join(dir, "store.mark") }
func TokenPath(dir string) string     { return filepath.Join(dir, "gateway.token") }

func LaterRoutesPath(dir string) string  { return DirectoryPath(dir) + ".routes" }
func CheckedMarkPath(dir string) string  { return MarkPath(dir) + ".checked" }
func FormerStoresPath(dir string) string { return filepath.Join(dir, "store.former") }
func LeavingPath(dir string) string      { return filepath.Join(dir, "leaving") }
func UnaccountedPath(dir string) string  { return filepath.Join(dir, "unaccounted") }

func sparePath(dir string) string { return filepath.Join(dir, "spare") }

func spareLeavingPath(dir string) string { return filepath.Join(dir, "spare.leaving") }

// HasKey reports whether a folder has a key file, sound or not.
func HasKey(dir string) bool {
	_, err := os.Stat(IdentityPath(dir))
	return err == nil
}

// IsNew reports whether [Identity] would make a key for a folder.
func IsNew(dir string) bool {
	_, err := os.Stat(IdentityPath(dir))
	return errors.Is(err, fs.ErrNotExist) && len(tracesOfKey(dir)) == 0
}

// ReserveLeft makes the files that [NoteLeaving] and [NoteLeft] will need, if the disk allows.
func ReserveLeft(dir string) {
	_ = os.WriteFile(sparePath(dir), nil, 0o644)
	_ = os.WriteFile(spareLeavingPath(dir), nil, 0o644)
}

// NoteLeaving durably replaces the note that a peer is leaving.
func NoteLeaving(dir string, note []byte) error {
	f, err := os.OpenFile(spareLeavingPath(dir), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	_, err = f.Write(note)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), LeavingPath(dir))
	}
	if err != nil {
		return err
	}
	_ = os.WriteFile(spareLeavingPath(dir), nil, 0o644) // an earlier note has just given its inode back
	return durable.SyncDir(dir)
}

// NoteLeft durably notes that a peer has handed its data over.
func NoteLeft(dir string) error {
	if os.Rename(sparePath(dir), LeftPath(dir)) == nil {
		return durable.SyncDir(dir)
	}
	return durable.WriteFile(LeftPath(dir), nil, 0o644)
}

// Identity returns the secret of a home, making one if it has never had one.
func Identity(dir string) (proof.Secret, error) {
	path := IdentityPath(dir)
	if traces := tracesOfKey(dir); len(traces) > 0 {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			remedy := "restore it from a backup; to go on under a new id instead, with none of the old one's seats or rights, move away " + strings.Join(traces, " and ")
			return proof.Secret{}, damaged(path, fs.ErrNotExist, remedy)
		}
	}
	made := proof.NewSecret()
	if IsNew(dir) { // first, so that a failure leaves no key without its mark
		if err := markVisitor(dir, made.Key()); err != nil {
			return proof.Secret{}, err
		}
	}
	file, err := readOrCreate(path, func() []byte { return keyFile(made) })
	if err != nil {
		return proof.Secret{}, err
	}
	secret, err := parseKeyFile(file)
	if err != nil {
		return proof.Secret{}, damaged(path, err, "restore it from a backup")
	}
	return secret, nil
}

// tracesOfKey returns those files of a home that a client, a peer, a steward or an inviter makes only after it has its key.
// The store is not among them, since a disk may be mounted there before the first start.
func tracesOfKey(dir string) (traces []string) {
	for _, path := range []string{
		FloorsPath(dir), floorsTracePath(dir), filepath.Join(dir, "grants"), StoreIDPath(dir), MarkPath(dir), filepath.Join(dir, "epochs"), filepath.Join(dir, "consensus", "data"), inviterPath(dir),
	} {
		if info, err := os.Stat(path); err == nil && !(path == inviterPath(dir) && info.IsDir()) { // such a folder is the user's own
			traces = append(traces, path)
		}
	}
	return traces
}

func inviterPath(dir string) string { return filepath.Join(dir, "inviter") }

// MarkInviter leaves a trace of an inviter's key, whose home may have no other. A home that cannot be written needs none, since it gets no new key either.
func MarkInviter(dir string) {
	_ = durable.CreateFile(inviterPath(dir), nil, 0o644)
}

// StewardIdentity is Identity, except that a secret that it makes is marked as unused.
func StewardIdentity(dir string) (proof.Secret, error) {
	_, before := os.Stat(IdentityPath(dir))
	secret, err := Identity(dir)
	if err == nil && errors.Is(before, fs.ErrNotExist) {
		err = MarkUnused(dir)
	}
	return secret, err
}

// SetIdentity gives a home that has no secret yet the given one.
func SetIdentity(dir string, secret proof.Secret) error {
	return durable.CreateFile(IdentityPath(dir), keyFile(secret), 0o600)
}

// keyFile writes the public key beside the seed, where it serves as a checksum.
func keyFile(s proof.Secret) []byte {
	return fmt.Appendf(nil, "%s %x %v\n", keyLabel, s.Seed(), s.Key())
}

func parseKeyFile(file []byte) (proof.Secret, error) {
	fields := strings.Fields(string(pasted.File(file)))
	if len(fields) != 3 || fields[0] != keyLabel {
		return proof.Secret{}, fmt.Errorf("not a key in the format %s", keyLabel)
	}
	var seed proof.Hash
	err := seed.UnmarshalText([]byte(fields[1]))
	secret := proof.SecretFromSeed(seed)
	if err != nil || secret.Key().String() != fields[2] {
		return proof.Secret{}, errors.New("the secret does not match its public key")
	}
	return secret, nil
}

// Genesis returns the genesis of the network that a home belongs to.
func Genesis(dir string) (*proof.Genesis, error) {
	path := GenesisPath(dir)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoGenesis, dir)
	} else if err != nil {
		return nil, err
	}
	g, err := proof.ParseGenesis(file)
	if err != nil {
		return nil, damaged(path, err, "replace it with a good copy")
	}
	return g, nil
}

// SetGenesis ties a home to a network for good. Another copy of the same
// network's genesis replaces the kept one, unless it knows of fewer changes of
// stewards: forgetting one would mean trusting retired keys again. For the same
// reason, a copy that tells of other changes than the kept one is refused.
// A copy without seeds leaves the home those that it has.
func SetGenesis(dir string, g *proof.Genesis) error {
	kept, err := Genesis(dir)
	switch {
	case errors.Is(err, ErrNoGenesis):
		if err := durable.CreateFile(GenesisPath(dir), g.File(), 0o644); !errors.Is(err, fs.ErrExist) {
			return err
		}
		if kept, err = Genesis(dir); err != nil { // another process came first
			return err
		}
	case err != nil:
		return err
	}
	if kept.Network != g.Network {
		return fmt.Errorf("%w: %s is for %.8s, not %.8s; use another folder", ErrOtherNetwork, dir, kept.Network, g.Network)
	}
	for i := range min(len(g.Successions), len(kept.Successions)) {
		if !g.Successions[i].SameAs(&kept.Successions[i]) {
			return fmt.Errorf("%w: change %d of its stewards is not the one that %s knows of, so retired stewards have signed twice; do not use this file",
				proof.ErrGenesis, i+1, dir)
		}
	}
	if len(g.Seeds) == 0 {
		g = new(*g)
		g.Seeds = kept.Seeds
	}
	if len(g.Successions) < len(kept.Successions) || string(g.File()) == string(kept.File()) {
		return nil
	}
	return durable.WriteFile(GenesisPath(dir), g.File(), 0o644)
}

// GatewayToken returns the token of a home, making one if it has none.
func GatewayToken(dir string) (string, error) {
	path := TokenPath(dir)
	file, err := readOrCreate(path, func() []byte { return []byte(tokenLabel + rand.Text() + "\n") })
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(pasted.File(file)))
	if len(token) < minTokenBytes {
		return "", damaged(path, fmt.Errorf("shorter than %d characters", minTokenBytes), "delete it to get a new token")
	}
	return token, nil
}

func grantPath(dir string, collection proof.Key) string {
	return filepath.Join(dir, "grants", collection.String())
}

// Grant returns a home's permission to write to a collection, or nil if it has none.
func Grant(dir string, collection proof.Key) (*proof.Grant, error) {
	path := grantPath(dir, collection)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var key proof.Key
	writer, text, _ := strings.Cut(strings.TrimSpace(string(file)), " ")
	unread := key.UnmarshalText([]byte(writer))
	g, err := ParseGrant(key, text)
	if err = errors.Join(unread, err); err != nil {
		return nil, damaged(path, err, "delete it and ask the owner for the grant again")
	}
	return g, nil
}

// SetGrant keeps a permission to write to a collection.
func SetGrant(dir string, collection proof.Key, g *proof.Grant) error {
	return durable.WriteFile(grantPath(dir, collection), fmt.Appendf(nil, "%v %s\n", g.Writer, GrantText(g)), 0o600)
}

// readOrCreate returns a private file, the same one to every process that asks.
func readOrCreate(path string, contents func() []byte) ([]byte, error) {
	file, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := durable.CreateFile(path, contents(), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return os.ReadFile(path)
}

func damaged(path string, err error, remedy string) error {
	return fmt.Errorf("%w: %s: %w; %s", ErrDamaged, path, err, remedy)
}
