package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/server/config"
)

// watchDisk returns a function that reports whether the node's disk is too full for more uploads. That function
// never touches the disk. Its answer is brought up to date once a second, until ctx ends.
func watchDisk(ctx context.Context, cfg *config.Node, log *slog.Logger) (isFull func() bool) {
	var full atomic.Bool
	free, known := durable.Free(cfg.Data)
	if !known || !cfg.StoresRounds() {
		return full.Load
	}

	room := free + cfg.DiskUsed()
	check := func() {
		free, known := durable.Free(cfg.Data)
		isFull := known && free < cfg.UploadReserve(room)
		switch wasFull := full.Swap(isFull); {
		case isFull && !wasFull:
			log.Error("the disk is too full for more uploads; see DeaddropDiskFull in docs/alerts.md")
		case wasFull && !isFull:
			log.Info("the disk has room for uploads again")
		}
	}
	check()
	go func() {
		for sleep.UntilTick(ctx, time.Second) {
			check()
		}
	}()
	return full.Load
}

// measureShortage returns a function that says how many bytes a gateway should free by removing old boards.
func measureShortage(cfg *config.Node) func() int64 {
	free, _ := durable.Free(cfg.Data)
	room := free + cfg.DiskUsed()
	return func() int64 {
		if free, known := durable.Free(cfg.Data); known {
			return cfg.ArchiveReserve(room) - free
		}
		return 0
	}
}
