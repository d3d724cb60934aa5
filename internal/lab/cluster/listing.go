package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// addFirstDesk gives Config.NewDesk an edition 0, because a desk gets its key only once its network exists.
func (c *Cluster) addFirstDesk(terms *operator.Terms, now time.Time) error {
	if c.cfg.NewDesk == nil {
		return nil
	}
	d, err := c.draft(*terms, now)
	if err != nil {
		return err
	}
	d.Edition = 0
	if err := c.signUnreviewed(&d); err != nil {
		return err
	}
	text, err := d.Marshal()
	if err != nil {
		return err
	}

	desk, err := c.cfg.NewDesk(text)
	terms.Desks = append(slices.Clip(terms.Desks), desk)
	return err
}

// signUnreviewed signs an edition that the operators' tools would refuse.
func (c *Cluster) signUnreviewed(d *netconf.Configuration) error {
	d.Signatures = nil
	for _, o := range c.Operators {
		root, err := o.Root()
		if err != nil {
			return err
		}
		d.Signatures = append(d.Signatures, root.Sign(*d))
	}
	return nil
}

// ListFromTheStart lists desks from the first round, and must come before Start. A desk gets its key
// only once its network exists, so this signs an edition that takes the place of the first one.
// The desk's store should then adopt c.Net.Text().
func (c *Cluster) ListFromTheStart(desks ...netconf.Desk) error {
	d := c.Net.Newest().Configuration
	d.Edition++
	d.Desks = slices.Concat(d.Desks, desks)
	if err := c.signUnreviewed(&d); err != nil {
		return err
	}
	if err := c.accept(d, time.Now()); err != nil {
		return err
	}

	err := c.writeNetworkFile()
	for _, n := range c.nodes {
		err = errors.Join(err, n.InstallFile(c.NetworkFile, operator.NetworkFile))
	}
	return err
}

// List publishes an edition that lists, resizes or removes desks, and returns its first round.
func (c *Cluster) List(ctx context.Context, desks ...netconf.Desk) (from uint64, err error) {
	if from, err = c.Publish(ctx, operator.Terms{Desks: desks}); err != nil {
		return 0, err
	}
	return from, c.writeNetworkFile()
}

func (c *Cluster) writeNetworkFile() error {
	return durable.Dir(filepath.Dir(c.NetworkFile)).Write(filepath.Base(c.NetworkFile), c.Net.Text())
}

// Attach opens the operators' folders of a cluster that another process runs. The result has no
// nodes, and can only make editions.
func Attach(networkFile string) (c *Cluster, err error) {
	c = &Cluster{NetworkFile: networkFile}
	for i := range c.Operators {
		if c.Operators[i], err = operator.Open(operatorDir(filepath.Dir(networkFile), i+1)); err != nil {
			return nil, err
		}
	}
	c.Net, err = c.Operators[0].Network()
	return c, err
}

func operatorDir(dir string, position int) string {
	return filepath.Join(dir, fmt.Sprint("operator.p", position))
}
