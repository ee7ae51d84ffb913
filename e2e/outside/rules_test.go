package outside

import (
	"testing"
	"time"
)

func TestEachRuleCatchesItsViolation(t *testing.T) {
	r1, r2, r3 := revision{1, 9}, revision{1, 10}, revision{2, 1}
	sound := []call{
		{Client: "a", Op: put, IfAbsent: true, Content: "one", Revision: r1},
		{Client: "a", Op: put, If: r1, Content: "two", Revision: r2},
		{Client: "b", Op: put, If: r1, Content: "late", Code: conflict},
		{Client: "b", Op: get, Content: "one", Revision: r1}, // stale, but not said to be fresh
	}
	violations := map[string]call{
		"documented outcome":      {Op: get, Code: otherError},
		"proof verifies":          {Op: put, Content: "three", Revision: r3, BadProof: "invalid"},
		"nothing invented":        {Op: get, Content: "forged", Revision: r3},
		"floor":                   {Client: "a", Op: get, Content: "one", Revision: r1},
		"one proposal":            {Op: get, Content: "one", Revision: r2},
		"fresh":                   {Op: get, Code: absent},
		"a gap is told":           {Op: get, Content: "two", Revision: r2, Gap: true, Fresh: true},
		"a miss has a gap":        {Op: get, Code: absent},
		"saved is not absent":     {Op: get, Want: r1, Code: absent},
		"a lost number has a gap": {Op: get, Want: r1, Code: absent},
		"ordered":                 {Op: put, Content: "three", Revision: revision{1, 1}},
		"no effect":               {Op: get, Content: "late", Revision: r3},
		"no going back":           {Op: get, Content: "one", Revision: r3, Fresh: true},
		"revoked stays out":       {Op: put, Content: "three", Revision: r3, Outlawed: true},
		"condition held":          {Op: put, If: r1, Content: "three", Revision: r3},
		"conflict is real":        {Op: put, If: r2, Content: "three", Code: conflict},
	}
	inTurn := func(calls ...call) (record []*call) {
		for i, c := range calls {
			c.Began, c.Ended = time.Duration(2*i), time.Duration(2*i+1)
			record = append(record, &c)
		}
		return record
	}
	if _, broken := judge(inTurn(sound...)); len(broken) > 0 {
		t.Errorf("a sound record breaks %v", broken)
	}
	for _, rule := range rules {
		violation, ok := violations[rule.name]
		if _, broken := judge(inTurn(append(sound, violation)...)); !ok || len(broken[rule.name]) == 0 {
			t.Errorf("%q catches nothing", rule.name)
		}
	}
}
