package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// carry has three of the four stewards run a command, and checks that it takes all three.
func (f *federation) carry(args ...string) {
	f.t.Helper()
	for i, want := range []string{"1 of the 3 votes", "2 of the 3 votes", "carried"} {
		expectAll(f.t, f.machine(f.council[i].name).run(args...), want)
	}
}

func TestStewardsEvictAndPardonAPeerAndItHoldsSeatsAgain(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 4)
	f.join("first")
	f.register()
	f.founder.put("atlas", "maps")
	first := f.machine("first").run("key")
	holds := func(id string) { f.founder.eventually(`"holders":["`+id+`"]`, "where", "atlas", "--json") }
	f.join("second")
	second := f.machine("second").run("key")
	f.founder.eventually(`"peers":2`, "status", "--json")

	f.founder.expect(2, "", "evict", first)
	last := f.machine(f.council[3].name)
	last.expect(2, "", "pardon", first)
	last.run("evict", first)
	expectAll(t, f.founder.run("motions"), "evict "+first, "1 of 3")
	last.run("evict", first, "--withdraw")
	expectAll(t, f.founder.run("motions"), "no motion")

	f.carry("evict", first)
	holds(second)
	expectAll(t, f.founder.run("findings"), "eviction", "the stewards' vote")

	// One steward is away, which leaves just a quorum.
	f.council[3].Stop(patience)
	f.carry("pardon", first)
	f.founder.eventually(`"peers":2`, "status", "--json")
	f.carry("evict", second)
	holds(first)
	f.founder.put("atlas", "more maps")
}

func TestInvitersAndInvitationsCanBeRevoked(t *testing.T) {
	slow.EvenIfShort(t)
	f := found(t, 4)
	f.join("first")
	f.register()
	founder, heir := f.founder.run("key"), f.machine("heir")
	heirID := heir.run("key")
	stranger := func() user { return userOf(t, t.TempDir(), "--genesis", f.genesis) }
	refused := func(invitation string) { t.Helper(); stranger().expect(2, "", "register", invitation) }
	state := func(id string) string {
		type invitation struct{ ID, State string }
		var list []invitation
		check(t, json.Unmarshal([]byte(f.founder.run("invitations", "--json")), &list))
		return list[slices.IndexFunc(list, func(in invitation) bool { return in.ID == id })].State
	}

	// Its inviter cancels one that is in use, and the stewards one that they have never seen.
	var used, unseen struct{ Invitation, ID string }
	check(t, json.Unmarshal([]byte(f.founder.run("invite", "collection", "--quota", "10GB", "--uses", "9", "--json")), &used))
	check(t, json.Unmarshal([]byte(f.founder.run("invite", "peer", "--json")), &unseen))
	stranger().run("register", used.Invitation)
	stranger().expect(2, "", "invitations", "cancel", used.ID)
	expectAll(t, state(used.ID), "open")
	f.founder.run("invitations", "cancel", used.Invitation)
	refused(used.Invitation)
	f.carry("invitations", "cancel", unseen.ID)
	stranger().expect(2, "", "join", unseen.Invitation, "--listen", "127.0.0.1:0")
	expectAll(t, state(used.ID), "cancelled")
	expectAll(t, state(unseen.ID), "cancelled")

	// The founder's key is lost, and another takes its place.
	outstanding := f.founder.run("invite", "collection", "--quota", "10GB")
	heir.expect(2, "", "invite", "collection", "--quota", "10GB", "--genesis", f.genesis)
	f.carry("inviters", "add", heirID)
	f.carry("inviters", "remove", founder)
	if got := strings.Fields(stranger().run("inviters")); !slices.Equal(got, []string{heirID}) {
		t.Errorf("the inviters are %v", got)
	}
	refused(outstanding)
	f.founder.expect(2, "", "invite", "collection", "--quota", "10GB")
	stranger().run("register", heir.run("invite", "collection", "--quota", "10GB"))
	f.founder.put("atlas", "the founder's collection stays")
}

func TestAStewardCancelsItsOwnInvitationByItsID(t *testing.T) {
	f := found(t, 4)
	f.join("first")
	f.register()
	steward := f.machine(f.council[0].name)
	f.carry("inviters", "add", steward.run("key"))
	var made struct{ Invitation, ID string }
	check(t, json.Unmarshal([]byte(steward.run("invite", "collection", "--quota", "1GB", "--uses", "5", "--json")), &made))
	userOf(t, t.TempDir(), "--genesis", f.genesis).run("register", made.Invitation)
	steward.run("invitations", "cancel", made.ID)
	userOf(t, t.TempDir(), "--genesis", f.genesis).expect(2, "", "register", made.Invitation)
}
