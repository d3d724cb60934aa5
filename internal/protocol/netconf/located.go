package netconf

import "slices"

// Located returns the edition of a round, with each node's address and zone as Node gives them. A node is on its new
// machine as soon as an edition is published, so this is the edition by which to judge what would fail together.
//
// The result changes when an edition is published. So it must not decide anything that nodes have to compute alike.
func (n *Network) Located(round uint64) *Edition {
	e := *n.At(round)
	e.Positions = slices.Clone(e.Positions)
	for i := range e.Positions {
		locate := func(role Role, nodes []Node) []Node {
			nodes = slices.Clone(nodes)
			for index, then := range nodes {
				if now, listed := n.Node(ID{i + 1, role, index}); listed && then.Address != "" {
					now.Drained = then.Drained
					nodes[index] = now
				}
			}
			return nodes
		}

		p := &e.Positions[i]
		p.Replicas = locate(Replica, p.Replicas)
		p.Workers = locate(Worker, p.Workers)
		p.Gateways = locate(Gateway, p.Gateways)
		p.Tables = locate(Table, p.Tables)
	}
	return &e
}
