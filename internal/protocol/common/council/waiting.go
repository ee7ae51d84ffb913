package council

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// AskWaiting asks stewards what keeps them from voting, and returns the answers that come in time.
func AskWaiting(link rpc.Link, stewards proof.Council, timeout time.Duration) map[proof.Key]*wire.Waiting {
	request, answers := new(wire.AskWaiting), make(map[proof.Key]*wire.Waiting)
	for _, s := range stewards {
		link.Ask(s.Contact, request, timeout)
	}
	for a := range answersTo(link, request, len(stewards), timeout) {
		if answer, err := rpc.As[*wire.Waiting](a); err == nil {
			answers[a.From.ID] = answer
		} else if errors.Is(err, wire.ErrFull) {
			answers[a.From.ID] = &wire.Waiting{Wait: wire.WaitForRoom}
		}
	}
	return answers
}

// Explain says whom a steward waits for and what its operator can do, in words that follow "It". It returns "" if nothing is amiss.
func Explain(s *wire.Waiting) string {
	missing := names(s.Missing)
	var flags []string
	for _, id := range s.Missing {
		flags = append(flags, "--without "+id.String())
	}
	remedy := fmt.Sprintf("Start what is missing, or check its address. If it is off for good, and only then, restart the waiting stewards with %s; "+
		"whatever only the missing have of the ledger is then lost. If that includes an epoch that a peer holds, as after a write, "+
		"a cancellation or a carried motion, writes stay stopped until a newer copy of the ledger is found.", strings.Join(flags, " "))
	switch {
	case s.Wait == wire.WaitToBeLetIn:
		return "is not in the council, and waits until the stewards have voted for it with `nominate`."
	case s.Wait == wire.WaitToBeLetInForgetful:
		return "is not in the council, and waits until the stewards have voted for it with `nominate`. " +
			"Its key was not made in its folder, so it may have voted before, and will need a quorum of the others to start."
	case s.Wait == wire.WaitForQuorum:
		return fmt.Sprintf("waits for %s, because too few stewards answer to agree on anything. Start them, or check their addresses.", missing)
	case s.Wait == wire.WaitForAll:
		return fmt.Sprintf("waits for %s, because most stewards have just started, and cannot tell that from a return from backups. %s", missing, remedy)
	case s.Wait == wire.WaitForPeers:
		return "waits for half of the peers, because most stewards have just started, and only peers can show that they have not come back from backups. " +
			"Start the peers, or check that they can reach the stewards. If there are none yet, or most are off for good, and no steward was restored from a backup, " +
			"restart the waiting stewards with --without-peers."
	case s.Wait == wire.WaitForgetful:
		return fmt.Sprintf("waits for %s, because it has forgotten its votes, and only a quorum of the others can show them. %s", missing, remedy)
	case s.Wait == wire.WaitForLedger:
		return "has no ledger, or one older than an epoch that others hold, and no steward that answers has more. " +
			"Start a steward that has the newest ledger, or restore the newest backup. If this network has never run, start it with --found."
	case s.Wait == wire.WaitForRoom:
		return "has a disk that takes no writes, and counts as missing until it does. Make room on it, and it goes on by itself."
	case s.Wait == wire.WaitForked:
		return "holds a second history: its ledger went on without blocks that the stewards had agreed on, as after a return from backups. It takes no part. " + giveUpLedger
	case s.Wait == wire.WaitContradicted:
		return fmt.Sprintf("keeps its ledger, which that of %s contradicts, so there are two histories. Decide which one the network keeps. %s", missing, giveUpLedger)
	case len(s.Unreached) > 0:
		return fmt.Sprintf("cannot connect to %s for consensus. Check the second address in the genesis, the firewalls and --consensus.", names(s.Unreached))
	}
	return ""
}

const giveUpLedger = "To have a steward give up its history, stop it and every other that has that history, move all but identity.key and genesis.json out of its folder, and start it again."

// ExplainAll returns a sentence or two for each group of stewards that say the same of their trouble, in the order of their seats.
// If some have answered, it also names those who have not.
func ExplainAll(stewards proof.Council, answers map[proof.Key]*wire.Waiting) (sentences []string) {
	var troubles []string
	who := make(map[string][]proof.Key)
	var silent []proof.Key
	for _, s := range stewards {
		if answers[s.ID] == nil {
			silent = append(silent, s.ID)
			continue
		}
		// A steward that waits for its disk has closed its port, so that is no fault of a firewall.
		answer := *answers[s.ID]
		answer.Unreached = slices.DeleteFunc(slices.Clone(answer.Unreached), func(id proof.Key) bool {
			return answers[id] != nil && answers[id].Wait == wire.WaitForRoom
		})
		if trouble := Explain(&answer); trouble != "" {
			if who[trouble] = append(who[trouble], s.ID); len(who[trouble]) == 1 {
				troubles = append(troubles, trouble)
			}
		}
	}
	if len(silent) > 0 && len(silent) < len(stewards) {
		sentences = append(sentences, fmt.Sprintf("There is no answer from the %s.", names(silent)))
	}
	for _, trouble := range troubles {
		subject := "The"
		if len(who[trouble]) > 1 {
			subject = "Each of the"
		}
		sentences = append(sentences, fmt.Sprintf("%s %s says that it %s", subject, names(who[trouble]), trouble))
	}
	return sentences
}

// names returns words such as "stewards 1a2b and 3c4d".
func names(ids []proof.Key) string {
	var short []string
	for _, id := range ids {
		short = append(short, id.Short())
	}
	if last := len(short) - 1; last > 0 {
		return "stewards " + strings.Join(short[:last], ", ") + " and " + short[last]
	}
	return "steward " + strings.Join(short, "")
}
