package appcmd

import (
	"fmt"
	"net"
	"os"
	"strconv"
)

// heldPorts returns the sockets that the service manager has passed to this process, as sd_listen_fds(3)
// describes: the desk's, and then that of its health address. Either may be nil. The manager keeps them open
// while the desk is down, so nobody else can listen there.
func heldPorts() (desk, health net.Listener, err error) {
	if os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return nil, nil, nil
	}
	count := os.Getenv("LISTEN_FDS")
	if count != "1" && count != "2" {
		return nil, nil, fmt.Errorf("the service manager passed %s sockets; give deaddrop-desk.socket one ListenStream for the desk, and a second for its health", count)
	}

	const firstPassed = 3
	desk, err = passedSocket(firstPassed)
	if err == nil && count == "2" {
		health, err = passedSocket(firstPassed + 1)
	}
	return desk, health, err
}

func passedSocket(descriptor uintptr) (net.Listener, error) {
	file := os.NewFile(descriptor, "a port of the desk's")
	defer file.Close()
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, fmt.Errorf("use the socket that the service manager passed: %w", err)
	}
	return listener, nil
}
