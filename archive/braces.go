package archive

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// maxAlternatives bounds what the braces of one pattern may stand for.
const maxAlternatives = 1024

// expandBraces returns the patterns that one with "{a,b}" or "{1..3}" in it stands for, as a shell would, or some number above maxAlternatives.
// The matcher knows the first kind too, but each alternative may be a name, a path from the top or a path on the disk.
func expandBraces(pattern string) (texts []string) {
	var open [][]int // for each brace that is open, where it and its commas are
	for i := 0; i < len(pattern); i++ {
		switch c, top := pattern[i], len(open)-1; {
		case c == '\\':
			i++
		case c == '{':
			open = append(open, []int{i})
		case c == ',' && top >= 0:
			open[top] = append(open[top], i)
		case c == '}' && top >= 0:
			marks := append(open[top], i)
			choices := sequence(pattern[marks[0]+1 : i])
			for k := 1; k < len(marks) && len(marks) > 2; k++ {
				choices = append(choices, pattern[marks[k-1]+1:marks[k]])
			}
			for k := 0; k < len(choices) && len(texts) <= maxAlternatives; k++ {
				texts = append(texts, expandBraces(pattern[:marks[0]]+choices[k]+pattern[i+1:])...)
			}
			if open = open[:top]; texts != nil {
				return texts
			}
		}
	}
	return []string{pattern}
}

var sequencePattern = regexp.MustCompile(`^(?:(-?\d+)\.\.(-?\d+)|([A-Za-z])\.\.([A-Za-z]))(?:\.\.-?(\d+))?$`)

// sequence returns what a text such as "01..12", "1..9..2" or "a..f" counts, up to one more than maxAlternatives. Any other text counts nothing.
func sequence(text string) (items []string) {
	m := sequencePattern.FindStringSubmatch(text)
	if m == nil {
		return nil
	}
	number := func(digits string) int64 {
		n, _ := strconv.ParseInt(digits, 10, 62) // which gives the nearest that fits
		return n
	}
	from, to, step, format := number(m[1]), number(m[2]), max(number(m[5]), 1), "%d"
	padded := func(digits string) bool {
		return digits != "0" && strings.HasPrefix(strings.TrimPrefix(digits, "-"), "0")
	}
	if m[3] != "" {
		from, to, format = int64(m[3][0]), int64(m[4][0]), "%c"
	} else if padded(m[1]) || padded(m[2]) {
		format = fmt.Sprintf("%%0%dd", max(len(m[1]), len(m[2])))
	}
	if from > to {
		step = -step
	}
	for n := from; min(from, to) <= n && n <= max(from, to) && len(items) <= maxAlternatives; n += step {
		items = append(items, fmt.Sprintf(format, n))
	}
	return items
}
