package controller

// Step observes the acceptors, and commits at most one version. The caller repeats it at once after an Action, and otherwise
// after about a second. The Status is valid with an error too.
func (c *Controller) Step() (Status, error) { panic("unimplemented") }

type (
	liveness struct{}
	join     struct{}
)
