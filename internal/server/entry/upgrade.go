package entry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

// version5RepliesFile is a reply table from before version 6 of the client protocol, whose replies were longer.
const version5RepliesFile = "replies2"

const version5RowSize = intake.IDSize + onion.Version5ReplySize

// concurrentConversions is how many tables are in memory, and on the disk twice, during ConvertTables.
const concurrentConversions = 4

// ConvertTables rewrites the reply tables of version 5 in a worker's folder. Call it before the worker starts, or it
// would report them as lost. It removes each only when its successor is synced, so it can be interrupted at any point.
//
// A table that cannot be read stays until its round lapses, and the worker fetches the other copy, as for any missing table.
func ConvertTables(ctx context.Context, folder durable.Folder, log *slog.Logger) error {
	names, err := folder.List()
	if err != nil {
		return err
	}
	files := map[string][]string{} // by table: its file, and any spare or temporary one
	for _, name := range names {
		if _, isOld := durable.RoundOf(name, version5RepliesFile); isOld {
			table, _, _ := strings.Cut(name, ".")
			files[table] = append(files[table], name)
		}
	}
	if len(files) > 0 {
		log.Info("converting the reply tables of an earlier release", "tables", len(files))
	}

	folder = durable.WithSpares(folder)
	g, converting := errgroup.WithContext(ctx)
	g.SetLimit(concurrentConversions)
	for table, names := range files {
		g.Go(func() error {
			if converting.Err() != nil {
				return converting.Err()
			}
			old, err := durable.ReadChecked(folder, table)
			if err != nil || len(old)%version5RowSize != 0 {
				log.Warn("could not read a stored file; check this worker's disk", "file", table, "err", err)
				return nil
			}

			converted := RepliesFile + strings.TrimPrefix(table, version5RepliesFile)
			if err := durable.WriteChecked(folder, converted, shortenRows(old)); err != nil {
				return fmt.Errorf("convert %s: %w; make room on the disk, and start the node again", table, err)
			}
			for _, name := range names {
				err = errors.Join(err, folder.Remove(name))
			}
			return err
		})
	}
	return g.Wait()
}

// shortenRows converts a table in place.
func shortenRows(old []byte) []byte {
	table := old[:0]
	for row := range slices.Chunk(old, version5RowSize) {
		reply := onion.ShortenVersion5(row[intake.IDSize:])
		table = append(append(table, row[:intake.IDSize]...), reply[:]...)
	}
	return table
}
