package cluster

import (
	"fmt"
	"time"
)

// Stop ends the node with SIGTERM, as its operator would, and waits until it is gone.
func (n *Node) Stop() error {
	p, err := n.latest()
	if err != nil {
		return err
	}
	if err := p.Stop(2*n.cluster.cfg.Period + 10*time.Second); err != nil {
		return fmt.Errorf("stop %v: %w", n.ID, err)
	}
	return nil
}
