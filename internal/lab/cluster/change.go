package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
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

// Report fetches the node's status report, calling as its operator. Gateways have
// none.
func (n *Node) Report(ctx context.Context) (r health.Report, err error) {
	body, err := n.cluster.operators[n.ID.Position-1].Do(ctx, api.Status.Call(api.None{}, nil).At(n.ID))
	if err == nil {
		err = json.Unmarshal(body, &r)
	}
	return r, err
}

// EditInventory changes a position's inventory file, as its operator would with an editor.
func (c *Cluster) EditInventory(position int, change func(*operator.Inventory)) error {
	o := c.Operators[position-1]
	inv, err := o.Inventory()
	if err != nil {
		return err
	}
	change(&inv)
	text, err := toml.Marshal(inv)
	if err != nil {
		return err
	}
	return durable.Dir(o.Dir).Write(operator.InventoryFile, text)
}

// Place lists a node in its operator's inventory with new addresses, which adds or moves it.
func (c *Cluster) Place(id netconf.ID) error {
	e, err := c.place(id)
	if err != nil {
		return err
	}
	return c.EditInventory(id.Position, func(inv *operator.Inventory) { inv.Nodes[operator.ShortName(id)] = e })
}

// Publish has all three operators sign a new edition with their current parts. The
// edition applies from the earliest round allowed, which Publish returns. Only the
// last operator sends it to its replicas, so the other positions must get it through
// configuration sync.
func (c *Cluster) Publish(ctx context.Context, terms operator.Terms) (from uint64, err error) {
	now := time.Now()
	terms.From = c.Net.RoundAt(now) + netconf.Notice
	d, err := c.Agree(terms, now)
	if err != nil {
		return 0, err
	}
	if _, err := c.Operators[len(c.Operators)-1].Publish(ctx, d, now); err != nil {
		return terms.From, err
	}
	return terms.From, c.accept(d, now)
}

// accept gives a signed edition to every operator, and to c.Net.
func (c *Cluster) accept(d netconf.Configuration, now time.Time) (err error) {
	var n *netconf.Network
	for _, o := range c.Operators {
		if n, err = o.Accept(d, now); err != nil {
			return err
		}
	}
	_, err = c.Net.Adopt(n.Text())
	return err
}

// Join enrols a listed node on a new machine, with a new key and an empty disk, and
// starts it. If the name had a key before, that must be revoked.
func (c *Cluster) Join(id netconf.ID) (*Node, error) {
	err := c.add(id, fmt.Sprintf("%v.edition%d", id, c.Net.Newest().Edition))
	if err == nil {
		err = c.EnableMetrics()
	}
	if err != nil {
		return nil, err
	}
	return c.Node(id), c.Node(id).Start()
}

// InstallFile copies one of the operator's files into the node's folder, under the
// given name.
func (n *Node) InstallFile(path, name string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return durable.Dir(n.Dir).Write(name, text)
}

// Renew has each operator certify its nodes' keys until the given time, and publish the
// new certificates to its replicas.
func (c *Cluster) Renew(ctx context.Context, until time.Time) error {
	for _, o := range c.Operators {
		now := time.Now()
		if _, err := o.Renew(now, until.Sub(now)); err != nil {
			return err
		}
		if err := o.PublishRenewals(ctx, now); err != nil {
			return err
		}
	}
	return nil
}
