package main

import "lanternpost.org/lanternpost/internal/lab/watch"

type timeCommand struct {
	Dirs []string `arg:"" name:"dir" type:"existingdir" help:"Folders in or below which the shares' --out folders are."`
}

func (c *timeCommand) Run(out *output) error {
	records, err := watch.Load(c.Dirs...)
	if err != nil {
		return usageError{err}
	}
	summary, err := watch.Summarise(records)
	if err != nil {
		return usageError{err}
	}
	return out.print(summary, summary.Print)
}
