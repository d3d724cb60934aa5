package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// EnableMetrics sets File.Metrics on every node that lacks a metrics address. It takes
// effect at each node's next Start.
func (c *Cluster) EnableMetrics() (err error) {
	for _, n := range c.Nodes() {
		if n.File.Metrics == "" && err == nil {
			n.File.Metrics, err = n.SpareAddress()
		}
	}
	return err
}

// Get asks the node's metrics address for a path, such as /readyz. Any status but
// 200 is an error.
func (n *Node) Get(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.File.Metrics+path, nil)
	if err != nil {
		return nil, err
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%v: %s: %s: %s", n.ID, path, resp.Status, body)
	}
	return body, err
}

// AwaitCaughtUp waits until the node's /readyz reports that it has caught up, so that
// the next node of a rolling restart may be stopped.
func (n *Node) AwaitCaughtUp(ctx context.Context) error {
	for {
		_, err := n.Get(ctx, "/readyz")
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%v has not caught up: %w; see %s", n.ID, err, n.Log())
		}
	}
}
