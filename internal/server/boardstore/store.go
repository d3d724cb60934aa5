// Package boardstore keeps boards on disk. A Store holds the pages that a worker of position 1
// replicates. An Archive is a gateway's cache of whole boards.
package boardstore

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
)

// PageFile is the file of a Store. An attacker who seizes them gets what any reader can get, and the
// pages of a round that has not yet ended, which already include all their noise.
const PageFile = "page"

// DefaultRoom holds a day of a fault-free network's pages many times over.
const DefaultRoom = 2 << 30

// blockSize is the least that a file takes on disk.
const blockSize = 4 << 10

// A Store is the pages that one worker keeps. It is safe
// for concurrent use. A file is whole or missing, which is fs.ErrNotExist.
type Store struct {
	folder durable.Folder
	room   int64

	mu    sync.Mutex
	sizes map[string]int64 // of the pages at the last Sweep
	used  int64
}

// New returns a store that keeps at most room bytes of pages, in addition to the latest
// round's.
func New(folder durable.Folder, room int64) *Store { return &Store{folder: folder, room: room} }

// Put syncs a page.
func (s *Store) Put(round uint64, page int, boxes []byte) error {
	err := s.folder.Write(durable.Name(PageFile, round, page), boxes)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used += int64(len(boxes)) + blockSize
	return err
}

// Full reports whether the next Sweep may remove pages before their time.
func (s *Store) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used >= s.room
}

// Has reports whether a page is here.
func (s *Store) Has(round uint64, page int) bool {
	return durable.Has(s.folder, durable.Name(PageFile, round, page))
}

// Page returns a whole page.
func (s *Store) Page(round uint64, page int) ([]byte, error) {
	return durable.Read(s.folder, durable.Name(PageFile, round, page))
}

// Leaf returns one leaf of a page, which is empty past the page's end.
func (s *Store) Leaf(round uint64, page, leaf int) ([]byte, error) {
	file, err := s.folder.Open(durable.Name(PageFile, round, page))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	from := min(int64(leaf)*board.LeafSize, file.Size())
	boxes := make([]byte, min(board.LeafSize, file.Size()-from))
	_, err = io.ReadFull(io.NewSectionReader(file, from, int64(len(boxes))), boxes)
	return boxes, err
}

// Drop removes a page, if it is here.
func (s *Store) Drop(round uint64, page int) error {
	return s.remove(durable.Name(PageFile, round, page))
}

func (s *Store) remove(name string) error {
	if err := s.folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Sweep removes everything from before round first. Then it removes pages, oldest round first,
// until the rest fit, but never those of round spared or later. It returns how many rounds
// lost their pages early.
func (s *Store) Sweep(first, spared uint64) (early int, err error) {
	names, err := s.folder.List()
	s.mu.Lock()
	known := s.sizes
	s.mu.Unlock()

	sizes := map[string]int64{}
	pages := map[uint64][]string{}
	var used int64
	for _, name := range names {
		round, page := durable.RoundOf(name, PageFile)
		if page && round < first {
			err = errors.Join(err, s.remove(name))
		} else if page {
			sizes[name] = known[name]
			if sizes[name] == 0 {
				size, _ := s.size(name) // an error means that the file has just been removed
				sizes[name] = size + blockSize
			}
			pages[round] = append(pages[round], name)
			used += sizes[name]
		}
	}

	for _, round := range slices.Sorted(maps.Keys(pages)) {
		if used <= s.room || round >= spared {
			break
		}
		for _, name := range pages[round] {
			used -= sizes[name]
			err = errors.Join(err, s.remove(name))
		}
		early++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sizes = sizes
	s.used = used
	return early, err
}

func (s *Store) size(name string) (int64, error) {
	file, err := s.folder.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size(), nil
}
