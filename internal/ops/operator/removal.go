package operator

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	// spareFile has a line for each worker that has said that it keeps nothing, so that signing needs no network.
	spareFile = "spare.txt"
	spareWait = 10 * time.Second
)

// ConfirmRemovals fails unless each worker of position 1 that is deleted from the inventory has said
// that it keeps nothing. Call it before the part is sent, drafted or signed. The wait that Part demands
// is not enough, because replies are kept for a number of committed rounds, however long those take.
func (o *Operator) ConfirmRemovals(ctx context.Context, now time.Time) error {
	if _, err := o.Part(now); err != nil || o.Position != 1 {
		return err
	}
	inv, err := o.Inventory()
	if err != nil {
		return err
	}
	n, err := o.Network()
	if err != nil {
		return nil // Part has passed, so there is no edition yet
	}

	// An answer counts for one edition only, because the next may put the worker back into service.
	line := func(id netconf.ID) []byte {
		return fmt.Appendf(nil, "%v is spare in edition %d\n", id, n.Newest().Edition)
	}
	known, _ := os.ReadFile(o.path(spareFile)) // if it is lost, the workers are asked again
	var confirmed []byte
	var unknown []netconf.ID
	for i, node := range n.Newest().Positions[0].Workers {
		id := netconf.ID{Position: 1, Role: netconf.Worker, Index: i}
		if _, kept := inv.Nodes[ShortName(id)]; kept || node.Address == "" {
			continue
		}
		confirmed = append(confirmed, line(id)...)
		if !bytes.Contains(known, line(id)) {
			unknown = append(unknown, id)
		}
	}
	if len(unknown) == 0 {
		return nil
	}

	if err := o.askIfSpare(ctx, unknown, now); err != nil {
		return err
	}
	return o.write(spareFile, confirmed)
}

func (o *Operator) askIfSpare(ctx context.Context, ids []netconf.ID, now time.Time) error {
	cfg, _, err := o.credentials(nil, now)
	if err != nil {
		return fmt.Errorf("cannot tell whether %s keeps replies; run deaddrop-server operator part in the folder that has your keys: %w", ShortName(ids[0]), err)
	}

	for _, a := range survey.Nodes(ctx, cfg, rpc.Connect(cfg), ids, spareWait) {
		if a.Err != nil {
			return fmt.Errorf("cannot tell whether %s keeps replies; start it and run deaddrop-server operator part, or, if its machine is gone, list it with lost = true: %w", ShortName(a.ID), a.Err)
		}
		if !a.Report.Spare {
			return fmt.Errorf("%s still keeps replies or boards; keep it in the inventory, drained, until deaddrop-server status says that it may be switched off", ShortName(a.ID))
		}
	}
	return nil
}
