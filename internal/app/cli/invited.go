package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/base/pasted"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// enclosedSeeds keeps an invitation short. Nobody is admitted without the stewards, and a newcomer soon knows other peers.
const enclosedSeeds = 3

// toEnclose returns a genesis with only a few of its seeds. It prefers those with host names, which last longest.
func toEnclose(g proof.Genesis) *proof.Genesis {
	var named, others []proof.Contact
	for _, seed := range g.Seeds {
		if slices.ContainsFunc(seed.Addrs, func(addr string) bool { return strings.HasPrefix(addr, "/dns") }) {
			named = append(named, seed)
		} else {
			others = append(others, seed)
		}
	}
	g.Seeds = append(named, others...)[:min(len(g.Seeds), enclosedSeeds)]
	return &g
}

// readInvitation takes an invitation's text, or the name of a file that has it.
func readInvitation(given string) (*record.Token, error) {
	unquote := func(text string) string { return strings.Trim(pasted.Word(text), "\"'`‘’“”<>") }
	if _, err := os.Stat(given); err != nil && strings.HasPrefix(unquote(given), "lpi") {
		return record.ParseToken(unquote(given))
	} else if err != nil && given != "-" {
		return nil, fmt.Errorf(`%w: "%.24s" is neither a file, nor an invitation, which starts with "lpi"`, record.ErrInvitation, given)
	}
	file, err := readAtMost(given, record.MaxTokenBytes)
	if err != nil {
		return nil, err
	}
	return record.ParseToken(unquote(string(pasted.File(file))))
}

// takeInvitation checks an invitation before anybody waits for the stewards, and then ties a new home to its network.
// It returns the invitation's text. If the invitation is wrong, nothing has changed.
func (g *globals) takeInvitation(given string, purpose record.Purpose) (string, error) {
	token, err := readInvitation(given)
	if err != nil {
		return "", err
	}
	genesis := token.Genesis
	if genesis == nil || g.Genesis != "" {
		if genesis, err = g.genesis(); errors.Is(err, home.ErrNoGenesis) {
			return "", badInput("this invitation is from an earlier release, and does not name its network; give --genesis too")
		} else if err != nil {
			return "", err
		}
	}
	if err := token.Check(genesis, purpose); err != nil {
		return "", err
	}
	dir, err := g.homeDir(genesis)
	if err != nil {
		return "", err
	}
	kept, err := home.Genesis(dir) // which stays, since its seeds may be newer
	if errors.Is(err, home.ErrNoGenesis) {
		if err = home.SetGenesis(dir, genesis); err == nil && g.Home == "" {
			warn("your home in this network is %s; name it with --home or LANTERNPOST_HOME from now on", dir)
		}
	} else if err == nil && kept.Network != genesis.Network {
		err = fmt.Errorf("%w: %s is for %.8s, and the invitation is for %.8s; use another folder", home.ErrOtherNetwork, dir, kept.Network, genesis.Network)
	}
	g.Home, token.Genesis = dir, nil
	return token.String(), err
}
