package appcmd

import (
	"fmt"
	"net"
	"os"
	"strconv"
)

// heldPort returns the socket that the service manager has passed to this process, as sd_listen_fds(3)
// describes, or nil. The manager keeps it open while the desk is down, so nobody else can listen there.
func heldPort() (net.Listener, error) {
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil, nil
	}
	if count := os.Getenv("LISTEN_FDS"); count != "1" {
		return nil, fmt.Errorf("the service manager passed %s sockets; give deaddrop-desk.socket exactly one ListenStream", count)
	}

	const firstPassed = 3
	file := os.NewFile(firstPassed, "the desk's port")
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, fmt.Errorf("use the socket that the service manager passed: %w", err)
	}
	return listener, nil
}
