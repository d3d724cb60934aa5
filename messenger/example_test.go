package messenger_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// A source knocks at a desk and writes to it. This network has no servers, so the
// message waits; `deaddrop-lab dev` starts one that has.
func Example() {
	desk := create(messenger.Options{Network: configuration, Lines: 20, Desk: "The Daily Signal"})
	defer desk.Wipe()
	card := must(desk.Card()) // for the newsroom's web site

	source := create(messenger.Options{Network: configuration})
	defer source.Wipe()
	// Run for as long as the program does, whether or not there is anything to say.
	go source.Run(context.Background(), messenger.Transport{})

	id := must(source.Knock("", card))
	must(source.Send(id, "I have something that you should see."))
	for _, c := range source.Contacts() {
		fmt.Printf("%s (%s): %s [%s]\n", c.Name, c.State, c.Last.Text, c.Last.State)
	}
	// Output: The Daily Signal (knocking): I have something that you should see. [queued]
}

// A desk that accepts everyone, and prints what they write.
func ExampleMessenger_Changed() {
	desk := must(messenger.Open("desk", []byte(os.Getenv("PASSPHRASE"))))
	defer desk.Close()
	go desk.Run(context.Background(), messenger.Transport{})

	printed := map[messenger.ID]uint64{}
	for {
		changed := desk.Changed()
		for _, c := range desk.Contacts() {
			if c.State == messenger.Request && desk.Status().FreeLines > 0 {
				must(0, desk.Accept(c.ID, ""))
			}
			for _, m := range desk.Messages(c.ID) {
				if !m.Mine && m.Number > printed[c.ID] {
					fmt.Println(c.Name, m.Text)
					printed[c.ID] = m.Number
					must(0, desk.MarkReadTo(c.ID, m.Number))
				}
			}
		}
		<-changed
	}
}

func create(o messenger.Options) *messenger.Messenger {
	dir, passphrase := must(os.MkdirTemp("", "messenger")), []byte("several words that nobody would guess")
	must(0, messenger.Create(dir, passphrase, o))
	return must(messenger.Open(dir, passphrase))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// configuration stands for the file that a network's operators publish.
var configuration = func() []byte {
	d := gatewaytest.Describe(1, time.Now())
	d.Positions[0].Gateways[0].Address = "127.0.0.1:1"
	n, _, err := nt.Fresh(d, time.Now())
	return must(must(n, err).Newest().Configuration.Marshal())
}()
