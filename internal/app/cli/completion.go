package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// The scripts ask the program itself what may come next, so they never go out
// of date. Where it suggests nothing, they fall back on the names of files.
var completionScripts = map[string]string{
	"bash": `_lanternpost() { mapfile -t COMPREPLY < <(lanternpost complete -- "${COMP_WORDS[@]:1:COMP_CWORD}"); }
complete -o default -F _lanternpost lanternpost
`,
	"zsh": `_lanternpost() {
	local -a next=(${(f)"$(lanternpost complete -- "${(@)words[2,CURRENT]}")"})
	if (( $#next )); then compadd -a next; else _files; fi
}
compdef _lanternpost lanternpost
`,
	"fish": `function __lanternpost
	set -l last (commandline -ct)
	lanternpost complete -- (commandline -opc)[2..] "$last"
end
complete -c lanternpost -f -n 'count (__lanternpost) >/dev/null' -a '(__lanternpost)'
`,
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish. To use it now: source <(lanternpost completion bash)"`
}

func (cmd *completionCommand) Run() error {
	_, err := os.Stdout.WriteString(completionScripts[cmd.Shell])
	return err
}

type completeCommand struct {
	Words []string `arg:"" help:"The command line so far. The last word is the one to complete."`
}

func (cmd *completeCommand) Run(k *kong.Context) error {
	last := len(cmd.Words) - 1
	for _, word := range suggest(k.Model.Node, cmd.Words[:last], strings.HasPrefix(cmd.Words[last], "-")) {
		if strings.HasPrefix(word, cmd.Words[last]) {
			fmt.Println(word)
		}
	}
	return nil
}

// suggest returns the flags, or else the commands and fixed values, that may follow words.
func suggest(node *kong.Node, words []string, wantFlag bool) (next []string) {
	var open *kong.Flag // whose value comes next
	for _, word := range words {
		if open != nil {
			open = nil
		} else if i := slices.IndexFunc(node.Children, func(c *kong.Node) bool { return c.Name == word }); i >= 0 {
			node = node.Children[i]
		} else {
			for _, f := range slices.Concat(node.AllFlags(true)...) {
				if !f.IsBool() && (word == "--"+f.Name || word == "-"+string(f.Short)) {
					open = f
				}
			}
		}
	}
	choices := func(v *kong.Value) []string { return strings.FieldsFunc(v.Enum, func(r rune) bool { return r == ',' }) }
	switch {
	case open != nil:
		return choices(open.Value)
	case wantFlag:
		for _, f := range slices.Concat(node.AllFlags(true)...) {
			next = append(next, "--"+f.Name)
		}
		return next
	}
	for _, child := range node.Children {
		if !child.Hidden {
			next = append(next, child.Name)
		}
	}
	for _, arg := range node.Positional {
		next = append(next, choices(arg)...)
	}
	return next
}
