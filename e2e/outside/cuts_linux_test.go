package outside

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// The cuts are made by the firewall of a network namespace that the test has to itself. Each node
// runs in a group of its own, by which its packets are marked as they leave, and dropped as they arrive.
func (s *storm) mark(n *node) int { return 50_000 + slices.Index(s.Nodes, n) }

func (s *storm) run(stdin string, argv ...string) {
	s.t.Helper()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(stdin)
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%q with %q: %v: %s", argv, stdin, err, out)
	}
}

// firewall adds a table with one chain, and returns what removes it.
func (s *storm) firewall(hook string, rules ...string) (undo func()) {
	table := fmt.Sprint("ip cut", int64(now()))
	s.run(fmt.Sprintf("table %s {\nchain c {\ntype filter hook %s priority 0\n%s\n}\n}\n", table, hook, strings.Join(rules, "\n")), "nft", "-f", "-")
	return func() { s.run("delete table "+table, "nft", "-f", "-") }
}

// allowCuts takes effect at each node's next start.
func (s *storm) allowCuts() {
	var rules []string
	for _, node := range s.Nodes {
		node.within = []string{"setpriv", "--keep-groups", "--regid", fmt.Sprint(s.mark(node)), "--pdeathsig", "keep"}
		rules = append(rules, fmt.Sprintf("meta skgid %d meta mark set %[1]d", s.mark(node)))
	}
	s.firewall("output", rules...)
	s.upheavals = append(s.upheavals, s.partition, s.swapTheReachable)
	s.moreOutages = append(s.moreOutages,
		fault{"cut off", func(victim *node) func() {
			undo := s.firewall("input", append(dropTo("", victim), fmt.Sprintf("meta mark %d drop", s.mark(victim)))...)
			victim.goesOut()
			return func() {
				victim.comesBack()
				undo()
			}
		}},
		fault{"cut off from callers", func(victim *node) func() { return s.firewall("input", dropTo("", victim)...) }},
	)
}

// dropTo returns rules that drop the packets that match, and are sent to an address on which one of the nodes listens.
func dropTo(match string, nodes ...*node) (rules []string) {
	for _, node := range nodes {
		for _, flag := range []string{"--listen", "--consensus"} {
			if host, port, found := strings.Cut(node.flag(flag), ":"); found {
				rules = append(rules, fmt.Sprintf("%s ip daddr %s th dport %s drop", match, host, port))
			}
		}
	}
	return rules
}

// partition parts the nodes in two, with one steward or two on the smaller side, for longer than a quick lease. The clients reach both sides.
func (s *storm) partition() {
	some := func(role string, count int) []*node {
		nodes := s.withRole(role)
		s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		return nodes[:count]
	}
	side := slices.Concat(some("steward", 1+s.random.IntN(2)), some("peer", 2+s.random.IntN(4)))
	s.tell("partition", side...)
	var rules []string
	for _, node := range s.Nodes {
		across := side
		if slices.Contains(side, node) {
			across = without(s.Nodes, side...)
		}
		rules = append(rules, dropTo(fmt.Sprint("meta mark ", s.mark(node)), across...)...)
	}
	defer s.firewall("input", rules...)()
	time.Sleep(8 * time.Second)
}

// swapTheReachable has two honest peers miss some writes, and then be the only honest ones within reach.
// Unlike members that have restarted, they have kept their leases, and still confirm what they have.
func (s *storm) swapTheReachable() {
	honest := without(s.withRole("peer"), s.bad...)
	s.random.Shuffle(len(honest), func(i, j int) { honest[i], honest[j] = honest[j], honest[i] })
	s.check(resumes, func() { s.load.works("before two are cut off") }) // or they would miss nothing
	s.tell("stale members with leases alone", honest[:2]...)
	reachTheStale := s.firewall("input", dropTo("", honest[:2]...)...)
	time.Sleep(4 * time.Second)
	var rules []string
	for _, peer := range without(s.withRole("peer"), honest[:2]...) {
		if slices.Contains(honest, peer) || len(s.liars) == 0 {
			rules = append(append(rules, dropTo("", peer)...), fmt.Sprintf("meta mark %d drop", s.mark(peer))) // or it would bring them up to date
		}
	}
	defer s.firewall("input", rules...)()
	reachTheStale()
	time.Sleep(5 * time.Second)
}
