// Greet shows the client package at work. It runs two lines, which trade a
// greeting through a network. Start one with "deaddrop-lab dev", then:
//
//	go run ./examples/greet NETWORK-FILE
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: greet NETWORK-FILE")
	}
	if err := run(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(path string) error {
	network, err := client.LoadNetwork(path)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "greet")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	var secret [32]byte // real partners agree on it beforehand
	rand.Read(secret[:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	lines, ctx := errgroup.WithContext(ctx)
	for i, name := range []string{"Alice", "Bob"} {
		m := client.Message{Secret: secret, First: i == 0}
		copy(m.Payload[:], "hello from "+name)
		lines.Go(func() error { return greet(ctx, network, filepath.Join(dir, name), m) })
	}
	return lines.Wait()
}

// greet sends m in every round until the partner answers. A real application
// keeps its line running: stopping here shows an observer who was talking.
func greet(ctx context.Context, network *client.Network, path string, m client.Message) error {
	dial, err := client.DialFromEnvironment()
	if err != nil {
		return err
	}
	store, err := client.OpenFileStore(path)
	if err != nil {
		return err
	}
	defer store.Close()
	ctx, done := context.WithCancel(ctx)
	defer done()
	line, err := client.New(client.Config{
		Network: network,
		Store:   store,
		Dial:    dial,
		Proxied: dial != nil,
		Compose: func(round uint64) *client.Message { return &m },
		Report: func(r client.Result) {
			fmt.Printf("%s, round %d: %v %q\n", filepath.Base(path), r.Round, r.Outcome, bytes.TrimRight(r.Payload[:], "\x00"))
			if r.Outcome == client.Delivered {
				done()
			}
		},
	})
	if err != nil {
		return err
	}
	if err := line.Run(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
