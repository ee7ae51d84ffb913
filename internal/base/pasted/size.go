package pasted

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size reads a number of bytes, written as 500, 20MB or 1.5GiB.
func Size(text string) (int64, error) {
	typed := strings.TrimSpace(text)
	n, err := humanize.ParseBytes(typed)
	switch {
	case strings.Contains(typed, ","):
		return 0, fmt.Errorf("bad size %q: a comma could mark decimals or thousands; write 1.5TB or 1500GB", text)
	case err != nil || n > math.MaxInt64:
		return 0, fmt.Errorf("bad size %q: want a number of bytes, such as 20GB", text)
	case strings.Contains(typed, ".") && !strings.ContainsAny(strings.ToLower(typed), "kmgtpe"):
		return 0, fmt.Errorf("bad size %q: a fraction needs a unit, as in 0.5TB", text)
	case n == 0 && strings.ContainsAny(typed, "123456789"): // zero may mean no limit
		return 0, fmt.Errorf("bad size %q: it is less than one byte", text)
	}
	return int64(n), nil
}
