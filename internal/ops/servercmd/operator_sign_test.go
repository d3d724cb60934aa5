package servercmd

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// firstDraft makes three operators, and returns the last one's folder and the file of their first edition.
func firstDraft(t *testing.T) (dir, file string) {
	var o *operator.Operator
	var parts []operator.Part
	for p := 1; p <= onion.Positions; p++ {
		inventory := fmt.Sprintf("[nodes]\nworker0 = { address = 'w0.p%d:1' }\nworker1 = { address = 'w1.p%[1]d:1' }\n", p)
		for i := range 3 {
			inventory += fmt.Sprintf("replica%d = { address = 'r%[1]d.p%d:1', ledger = 'r%[1]d.p%[2]d:2' }\n", i, p)
		}
		if p == 1 {
			inventory += "gateway0 = { address = 'g0:1' }\ngateway1 = { address = 'g1:1' }\n"
		}
		dir = filepath.Join(t.TempDir(), "office")
		o = nt.Must(operator.Init(dir, operator.Settings{Position: p, Floor: 300, RootKey: dir + ".pem"}, []byte(inventory), time.Now()))
		nt.Must(o.WritePart(time.Now()))
		parts = append(parts, nt.Must(operator.ReadPart(filepath.Join(dir, operator.PartFile(p)))))
	}

	terms := operator.Terms{Name: "test", Period: 30 * time.Second, Noise: 300, Capacity: 1000, Begin: time.Now().Add(24 * time.Hour).Truncate(time.Minute)}
	file = filepath.Join(t.TempDir(), "edition1.toml")
	if err := operator.WriteDraft(file, nt.Must(o.Draft(terms, parts, time.Now()))); err != nil {
		t.Fatal(err)
	}
	return dir, file
}

// pipeFor replaces a standard file with one end of a pipe until the test ends, and returns the other end.
func pipeFor(t *testing.T, standard **os.File) *os.File {
	theirs, ours, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	if standard != &os.Stdin {
		theirs, ours = ours, theirs
	}
	old := *standard
	*standard = theirs
	t.Cleanup(func() {
		*standard = old
		theirs.Close()
		ours.Close()
	})
	return ours
}

// answerYes runs sign, and calls meanwhile before it answers sign's question.
func answerYes(t *testing.T, sign operatorSignCommand, meanwhile func()) error {
	keyboard, screen := pipeFor(t, &os.Stdin), pipeFor(t, &os.Stderr)
	done := make(chan error, 1)
	go func() {
		defer screen.Close()
		done <- sign.Run(t.Context())
	}()
	for shown := bufio.NewReader(screen); ; {
		text, err := shown.ReadString(':')
		if err != nil {
			t.Fatalf("sign asked no question: %v", <-done)
		}
		if strings.HasSuffix(text, "Type yes:") {
			break
		}
	}

	meanwhile()
	io.WriteString(keyboard, "yes\n")
	return <-done
}

func TestAnUnansweredSignHoldsUpNoOtherCommand(t *testing.T) {
	var sign operatorSignCommand
	sign.Dir, sign.File = firstDraft(t)
	err := answerYes(t, sign, func() {
		if lock, err := lockfile.Exclusive(filepath.Join(sign.Dir, lockName)); err != nil {
			t.Errorf("no other command can run: %v", err)
		} else {
			lock.Remove()
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestSignAbandonsNoEditionThatItDidNotShow(t *testing.T) {
	sign := operatorSignCommand{Abandon: true}
	sign.Dir, sign.File = firstDraft(t)
	first := nt.Must(operator.ReadDraft(sign.File))
	second := first
	second.Edition = 2
	sign.File = filepath.Join(t.TempDir(), "edition2.toml")
	if err := operator.WriteDraft(sign.File, second); err != nil {
		t.Fatal(err)
	}

	err := answerYes(t, sign, func() { nt.Must(nt.Must(operator.Open(sign.Dir)).Sign(first, false, time.Now())) })
	if err == nil || !strings.Contains(err.Error(), "read it again") {
		t.Errorf("got %v, want a refusal that asks for another reading", err)
	}
}
