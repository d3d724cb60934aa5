// Boards prints the size and a digest of each board before a round.
//
//	boards NETWORK-FILE ROUND
//
// make.sh builds it against the released client package, and the tests against the present one.
package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/client"
)

func main() {
	network, err := client.LoadNetwork(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	end, err := strconv.ParseUint(os.Args[2], 10, 64)
	if err != nil {
		log.Fatal(err)
	}

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	boards := client.NewBoards(network, nil)
	for round := uint64(1); round < end; round++ {
		board, err := boards.Read(ctx, round)
		if err != nil && !errors.Is(err, client.ErrExpired) {
			log.Fatalf("round %d: %v", round, err)
		}
		if board.Len() > 0 {
			fmt.Printf("%d %d %x\n", round, board.Len(), sha256.Sum256(fmt.Append(nil, board.Contents())))
		}
	}
}
