package worker

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A Duty is a kind of work that a worker takes on by serving a piece.
type Duty int

// The duties.
const (
	PeelShard Duty = iota
	GatherBucket
	StoreReplies
)

// Admit checks a request for a piece, and counts it against the worker's load. A piece that
// belongs to a whole shard or a whole bucket leaves the other index zero. Admit makes an
// early caller wait for the round's Start, because a refusal would send the caller on to
// every other worker.
func (w *Worker) Admit(ctx context.Context, duty Duty, piece api.CellArgs) (*Round, mix.Shape, error) {
	r, err := w.Round(piece.Round)
	if err != nil {
		return nil, mix.Shape{}, err
	}
	if err := w.Clock.SleepUntil(ctx, w.Net.Start(piece.Round)); err != nil {
		return nil, mix.Shape{}, err
	}
	w.tests.noteAwaited(ctx)
	shape, err := r.shape().Wait(ctx)
	if err != nil {
		return nil, shape, err
	}
	if piece.Shard >= shape.Shards || piece.Bucket >= shape.Buckets {
		return nil, shape, rpc.ErrBadRequest
	}

	index, total := piece.Shard, shape.Shards
	if duty == GatherBucket {
		index, total = piece.Bucket, shape.Buckets
	}
	allowed, err := r.order(shape.Position, index)
	if err != nil {
		return nil, shape, err
	}
	if !slices.Contains(allowed, w.Self) {
		return nil, shape, rpc.ErrForbidden
	}

	// Only this position's replicas ask a worker to store replies, and the last one in a second zone must store them all.
	if duty != StoreReplies && !r.takeOn(duty, index, total) {
		return nil, shape, rpc.ErrUnavailable
	}
	return r, shape, nil
}

// serveReceived tells a replica what this worker has received as an input shard.
func (w *Worker) serveReceived(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	r, shape, err := w.Admit(ctx, PeelShard, api.CellArgs{Round: args.Round, Shard: args.Shard})
	if err != nil {
		return nil, err
	}

	r.MarkLate(InputStep(args.Shard), req.Late)
	r.peeled(args.Shard) // a backup worker will be asked for the cells next
	shard, err := r.received(shape, args.Shard).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(shard)
}

func (w *Worker) serveCell(ctx context.Context, req rpc.Request, args api.CellArgs) ([]byte, error) {
	r, _, err := w.Admit(ctx, PeelShard, args)
	if err != nil {
		return nil, err
	}

	r.MarkLate(InputStep(args.Shard), req.Late)
	peeled, err := r.peeled(args.Shard).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, r.Memory, peeled.Cells[args.Bucket])
}

// admitOutsider is Admit for a caller from another position. It also checks that the caller has
// the same round keys as this position.
func (w *Worker) admitOutsider(ctx context.Context, req rpc.Request, duty Duty, piece api.CellArgs) (*Round, mix.Shape, error) {
	r, shape, err := w.Admit(ctx, duty, piece)
	if err != nil {
		return nil, shape, err
	}
	return r, shape, r.checkKeys(ctx, req)
}

func (w *Worker) serveOutput(ctx context.Context, req rpc.Request, args api.BucketArgs) ([]byte, error) {
	r, shape, err := w.admitOutsider(ctx, req, GatherBucket, api.CellArgs{Round: args.Round, Bucket: args.Bucket})
	if err != nil {
		return nil, err
	}

	bucket, err := r.gathered(shape, args.Bucket).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, r.Memory, bucket.Output)
}

func (w *Worker) serveBoardPart(ctx context.Context, req rpc.Request, args api.BucketArgs) ([]byte, error) {
	r, shape, err := w.admitOutsider(ctx, req, GatherBucket, api.CellArgs{Round: args.Round, Bucket: args.Bucket})
	if err != nil {
		return nil, err
	}

	// The jitter that hides the time of the match is at the end of this step.
	if _, err := r.returned(shape, args.Bucket).Wait(ctx); err != nil {
		return nil, err
	}
	bucket, err := r.gathered(shape, args.Bucket).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, nil, bucket.Board)
}

func (w *Worker) serveBackCell(ctx context.Context, req rpc.Request, args api.CellArgs) ([]byte, error) {
	r, shape, err := w.Admit(ctx, GatherBucket, args)
	if err != nil {
		return nil, err
	}

	r.MarkLate(Step{Name: "return", Index: args.Bucket}, req.Late)
	back, err := r.returned(shape, args.Bucket).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, r.Memory, back[args.Shard])
}

func (w *Worker) serveReplies(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	r, shape, err := w.admitOutsider(ctx, req, PeelShard, api.CellArgs{Round: args.Round, Shard: args.Shard})
	if err != nil {
		return nil, err
	}

	r.MarkLate(InputStep(args.Shard), req.Late)
	replies, err := r.Replies(shape, args.Shard).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, r.Memory, replies)
}
