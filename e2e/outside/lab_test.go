package outside

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// lanternlab runs the lab, and expects an exit code.
func lanternlab(t *testing.T, code int, args ...string) result {
	t.Helper()
	r := execute(3*patience, nil, nil, "lanternlab", args...)
	if r.code != code {
		t.Fatalf("%q: want exit %d, have %d: %s\n%s", args, code, r.code, r.stdout, r.stderr)
	}
	return r
}

func runScenario(t *testing.T, dir string, args ...string) (figures map[string]any) {
	r := lanternlab(t, done, append([]string{"run", "--json", "--cores", "2", "--out", dir}, args...)...)
	must(t, r.decode(&figures))
	hasFields(t, figures, "violations faults_fired history")
	hasFields(t, figures["repair"], "copies left seconds")
	for _, kind := range []string{"reads", "damaged_reads", "writes"} {
		hasFields(t, figures[kind], "count misses p50_ms p99_ms p999_ms")
	}
	t.Logf("reads %v, writes %v, repair %v", figures["reads"], figures["writes"], figures["repair"])

	var verdict map[string]any
	must(t, lanternlab(t, done, "check", figures["history"].(string), "--json").decode(&verdict))
	if figures["violations"] != 0.0 || verdict["violations"] != 0.0 {
		t.Errorf("violations: %v", verdict)
	}
	return figures
}

func TestScenarios(t *testing.T) {
	onlyIfLong(t)
	files, err := filepath.Glob("scenarios/*.toml")
	must(t, err)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { runScenario(t, begin(t), file) })
	}
}

func TestATraceIsReplayedCallForCall(t *testing.T) {
	onlyIfLong(t)
	const file = "scenarios/edges.csv"
	trace, err := os.ReadFile(file)
	must(t, err)
	figures := runScenario(t, begin(t), "smoke", "--trace", file, "--seed", "2")
	for kind, op := range map[string]string{"reads": ",get,", "writes": ",put,"} {
		if have, want := figures[kind].(map[string]any)["count"], strings.Count(string(trace), op); have != float64(want) {
			t.Errorf("%v %s, want %d", have, kind, want)
		}
	}
}

func TestTheLabsInterfaceIsAsDocumented(t *testing.T) {
	slow.EvenIfShort(t)
	dir := begin(t)
	var figures map[string]any
	must(t, lanternlab(t, done, "sim", "--seeds", "3", "--seed", "11", "--json").decode(&figures))
	if figures["runs"] != 3.0 || figures["violations"] != 0.0 {
		t.Errorf("sim: %v", figures)
	}

	file := filepath.Join(dir, "input")
	lanternlab(t, badInput, "run", file)
	lanternlab(t, badInput, "check", file)
	const header = "at_us,client,op,key,size\n"
	for _, text := range []string{"", "a,b\n", header + "0,0,eat,k,1\n", header + "-1,0,get,k,1\n", header + "0,0,put,k,1048577\n", header + "0,0,put\n"} {
		must(t, os.WriteFile(file, []byte(text), 0o644))
		lanternlab(t, badInput, "run", "smoke", "--trace", file)
		lanternlab(t, badInput, "check", file)
	}
	for _, text := range []string{"[", "colour = 1", "[network]\nthreshold = 3", "[[fault]]\nat = \"1s\"\ndo = \"sulk\""} {
		must(t, os.WriteFile(file, []byte(text), 0o644))
		lanternlab(t, badInput, "run", file)
	}
}

func TestTheBenchmarkGivesItsFields(t *testing.T) {
	onlyIfLong(t)
	var rows []any
	must(t, lanternlab(t, done, "bench", "--json", "--dir", begin(t), "--sizes", "4096", "--duration", "1s").decode(&rows))
	if len(rows) != 3 {
		t.Errorf("want put, get and get-first, have %v", rows)
	}
	for _, row := range rows {
		hasFields(t, row, "system op size ops_per_s cpu_ms_per_op p50_ms p99_ms")
	}
}
