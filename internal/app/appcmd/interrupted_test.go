//go:build linux

package appcmd

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

func securityCheck(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// securityDesk makes a desk's store, and returns the flags that open it.
func securityDesk(t *testing.T) storeFlags {
	n, _ := nt.Found()
	f := storeFlags{Store: t.TempDir(), known: []byte("tide lantern gravel ferry moss")}
	securityCheck(t, messenger.Create(f.Store, f.known, messenger.Options{Network: n.Text(), Desk: "Desk", Lines: 1}))
	return f
}

// securityOutput runs a command with its standard output in a file.
func securityOutput(t *testing.T, path string, command func(context.Context) error) error {
	out := nt.Must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600))
	defer out.Close()
	defer func(before *os.File) { os.Stdout = before }(os.Stdout)
	os.Stdout = out
	return command(t.Context())
}

// A securityChat plays a running chat, in which each contact has one unread message.
type securityChat struct {
	mu      sync.Mutex
	unread  map[string]int
	removed string // a contact that somebody removes just after the next list of contacts
}

func (c *securityChat) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	message := func(id string) messenger.Message { return messenger.Message{Number: 1, Text: "from " + id} }
	id, verb, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/api/contacts/"), "/")

	var answer any = struct{}{}
	switch _, exists := c.unread[id]; {
	case r.URL.Path == "/api/state":
		var state web.State
		for _, id := range []string{"ana", "ben"} {
			if unread, exists := c.unread[id]; exists {
				state.Contacts = append(state.Contacts, messenger.Contact{ID: messenger.ID(id), Unread: unread, Last: new(message(id))})
			}
		}
		delete(c.unread, c.removed)
		answer = state
	case r.URL.Path == "/api/setup":
	case !exists:
		w.WriteHeader(http.StatusBadRequest)
		answer = map[string]string{"error": "there is no such contact"}
	case verb == "messages":
		answer = []messenger.Message{message(id)}
	case verb == "read":
		c.unread[id] = 0
	}
	json.NewEncoder(w).Encode(answer)
}

// pretendChatRuns makes the commands on a store go to a server, until the test ends.
func pretendChatRuns(t *testing.T, store string, chat *httptest.Server) {
	lock := nt.Must(lockfile.Exclusive(filepath.Join(store, "chat-address.lock")))
	t.Cleanup(func() { lock.Remove() })
	securityCheck(t, os.WriteFile(filepath.Join(store, "chat-address"), []byte(chat.URL+"/"), 0o600))
}

// docs/scripts.md: a message "stays unread until --new has printed it".
func TestInboxNewLosesNoMessageThatItDidNotPrint(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, first := range map[string]struct{ output, removed string }{
		"the output's disk is full":            {output: "/dev/full"},
		"another contact is removed meanwhile": {removed: "ben"},
	} {
		t.Run(name, func(t *testing.T) {
			c := inboxCommand{New: true, storeFlags: securityDesk(t)}
			chat := httptest.NewServer(&securityChat{unread: map[string]int{"ana": 1, "ben": 1}, removed: first.removed})
			defer chat.Close()
			pretendChatRuns(t, c.Store, chat)

			outputs := []string{filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")}
			if first.output != "" {
				securityCheck(t, os.WriteFile(outputs[0], nil, 0o600))
				t.Log("the first run:", securityOutput(t, first.output, c.Run))
			} else {
				t.Log("the first run:", securityOutput(t, outputs[0], c.Run))
			}
			securityCheck(t, securityOutput(t, outputs[1], c.Run))

			printed := string(nt.Must(os.ReadFile(outputs[0]))) + string(nt.Must(os.ReadFile(outputs[1])))
			if !strings.Contains(printed, "from ana") {
				t.Error("a message is marked as read, and neither run of inbox --new printed it")
			}
		})
	}
}

// The user renames the folder of a running chat, makes a new store under the old name, and wipes the renamed one.
func TestWipingARenamedStoreSparesTheOneInItsPlace(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Run("the folder", func(t *testing.T) { wipeARenamedStore(t, os.Rename) })
	t.Run("its files", func(t *testing.T) {
		wipeARenamedStore(t, func(from, to string) error {
			err := os.MkdirAll(to, 0o700)
			for _, file := range nt.Must(os.ReadDir(from)) {
				err = errors.Join(err, os.Rename(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())))
			}
			return err
		})
	})
}

func wipeARenamedStore(t *testing.T, rename func(from, to string) error) {
	flags := securityDesk(t)
	secret := nt.Must(flags.passphrase(t.Context(), false))
	offline := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	ctx, stop := context.WithCancel(t.Context())
	chat := nt.Must(web.Start(ctx, web.Config{Dir: flags.Store, Passphrase: secret, Dial: offline}))
	defer chat.Wait()
	defer stop()

	renamed := flags
	renamed.Store = filepath.Join(t.TempDir(), "old")
	securityCheck(t, rename(flags.Store, renamed.Store))
	securityCheck(t, rename(securityDesk(t).Store, flags.Store))
	second := nt.Must(web.Start(ctx, web.Config{Dir: flags.Store, Passphrase: secret, Dial: offline}))
	defer second.Wait()
	defer stop()

	if chatAt(ctx, chat.URL()).post("passphrase", web.Request{Passphrase: string(secret), Next: "another one"}, nil) == nil {
		t.Error("the first chat changed the passphrase of the other store")
	}
	wipe := wipeCommand{Yes: true, storeFlags: renamed}
	securityCheck(t, wipe.wipe(ctx))
	if chatAt(ctx, chat.URL()).post("wipe", web.Request{}, nil) == nil {
		t.Error("a second request made the first chat wipe the other store")
	}
	if left, _ := os.ReadDir(renamed.Store); len(left) > 0 {
		t.Errorf("the renamed folder still has %v", left)
	}
	if url, _ := web.Address(flags.Store); url != second.URL() {
		t.Error("the other store's chat has lost its address")
	}

	stop()
	second.Wait()
	other, err := messenger.Open(flags.Store, secret)
	if err != nil {
		t.Fatalf("the other store does not open: %v", err)
	}
	other.Close()
}

// A second inbox --new starts while the first has fetched a message, and has yet to print and mark it.
func TestTwoInboxesThatOverlapPrintAMessageOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	c := inboxCommand{New: true, storeFlags: securityDesk(t)}
	chat := httptest.NewServer(&securityChat{unread: map[string]int{"ana": 1}})
	defer chat.Close()
	defer nt.Must(lockfile.Exclusive(filepath.Join(c.Store, "chat-address.lock"))).Remove()
	securityCheck(t, os.WriteFile(filepath.Join(c.Store, "chat-address"), []byte(chat.URL+"/"), 0o600))

	c.JSON = true
	first := nt.Must(c.open(t.Context()))
	second := nt.Must(c.open(t.Context()))
	defer second.close()
	answer := nt.Must(c.read(first))
	done := make(chan error)
	go func() {
		_, err := c.read(second)
		done <- err
	}()
	time.Sleep(300 * time.Millisecond)

	printed := nt.Must(messengerPrinted(t, func() error {
		return c.runOn(first, func(*store) (cli.Answer, error) { return answer, nil })
	}))
	securityCheck(t, <-done)
	if len(printed) != 1 || len(second.marks) > 0 {
		t.Errorf("the first command printed %q, and the second took %v", printed, second.marks)
	}
}

// docs/newsroom.md: "make a backup, wipe the store and restore it". The service must then
// run the restored desk, or end, so that systemd starts it again.
func TestAServedDeskDoesNotStayOfflineAfterAWipeAndARestore(t *testing.T) {
	effort.SkipUnlessFull(t)
	flags := securityDesk(t)
	proxy := "127.0.0.1:1" // so that the lines try no other address
	serve := serveCommand{Listen: "127.0.0.1:0", transportFlags: transportFlags{Socks5: &proxy}, storeFlags: flags}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		serve.Run(ctx)
	}()
	defer func() { stop(); <-ended }()

	runsOrEnds := func(limit time.Duration) bool {
		for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
			select {
			case <-ended:
				return true
			default:
			}
			if runningChat(ctx, flags.Store) != nil {
				return true
			}
		}
		return false
	}
	if !runsOrEnds(time.Minute) {
		t.Fatal("the desk did not start")
	}

	file := filepath.Join(t.TempDir(), "backup")
	securityCheck(t, (&backupCommand{File: file, storeFlags: flags}).Run(ctx))
	securityCheck(t, (&wipeCommand{Yes: true, storeFlags: flags}).Run(ctx))
	securityCheck(t, (&restoreCommand{File: file, storeFlags: flags}).Run(ctx))
	if !runsOrEnds(8 * time.Second) {
		t.Error("the service is still up, and runs no desk")
	}
}

// The user presses Ctrl-Z to get a prompt, and types deaddrop wipe. The suspended chat keeps its
// locks and its port, and answers nothing. docs/newsroom.md: wipe "destroys the store at once".
func TestWipeDestroysTheKeyWhileTheChatIsSuspended(t *testing.T) {
	effort.SkipUnlessFull(t)
	flags := securityDesk(t)
	defer nt.Must(messenger.Open(flags.Store, flags.known)).Close()
	port := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer port.Close()
	defer nt.Must(lockfile.Exclusive(filepath.Join(flags.Store, "chat-address.lock"))).Remove()
	securityCheck(t, os.WriteFile(filepath.Join(flags.Store, "chat-address"), []byte("http://"+port.Addr().String()+"/secret/"), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	began := time.Now()
	err := (&wipeCommand{Yes: true, storeFlags: flags}).Run(ctx)
	if _, gone := os.Stat(filepath.Join(flags.Store, "key")); gone == nil || ctx.Err() != nil {
		t.Errorf("after %v, the store's key is still there (%v), and wipe says: %v", time.Since(began).Round(time.Second), gone == nil, err)
	}
}
