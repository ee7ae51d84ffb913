//go:build !amd64 || purego

package sigcheck

func evaluate(values []point, sums []sum) []point { return evaluateInTurn(values, sums) }
