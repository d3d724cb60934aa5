// Lines runs two lines of the client package that talk to each other, and prints their results.
//
//	lines leave NETWORK-FILE DIR   exits at a round's deadline, before it has the replies, and prints that round
//	lines claim NETWORK-FILE DIR   prints each delivered payload, and runs until it is stopped
//
// make.sh builds it against the released client package, and the tests against the present one.
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/deaddrop/client"
)

func main() {
	claims := os.Args[1] == "claim"
	network, err := client.LoadNetwork(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}

	for i, name := range []string{"left", "right"} {
		store, err := client.OpenFileStore(filepath.Join(os.Args[3], name))
		if err != nil {
			log.Fatal(err)
		}
		line, err := client.New(client.Config{
			Network: network,
			Store:   store,
			Compose: func(round uint64) *client.Message {
				m := client.Message{Secret: [32]byte{1}, First: i == 0}
				copy(m.Payload[:], fmt.Sprintf("from %s in round %d", name, round))
				return &m
			},
			Report: func(r client.Result) {
				if claims && r.Outcome == client.Delivered {
					fmt.Printf("%s\n", bytes.TrimRight(r.Payload[:], "\x00"))
				}
			},
		})
		if err != nil {
			log.Fatal(err)
		}
		go func() { log.Fatal(line.Run(context.Background())) }()
	}
	if claims {
		select {}
	}

	last := network.RoundAt(time.Now()) + 4
	time.Sleep(time.Until(network.Deadline(last)))
	fmt.Println(last)
}
