package fetch_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An ask is a request for a board's file.
type ask struct {
	Round uint64
	From  int
}

// newReader returns a reader that takes every connection for a gateway's own.
func newReader(n *netconf.Network, dial fetch.Dial) *fetch.Reader {
	return fetch.NewReader(n, dial, dial)
}

// connectTo returns a connection to a gateway that has only the first edition. It hangs up if respond fails.
func connectTo(respond func(ask, io.Writer) error) net.Conn {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		for in := bufio.NewReader(far); ; {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}

			var f ask
			fmt.Sscanf(r.URL.Path, wire.BoardsPath+"%d", &f.Round)
			fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &f.From)
			if r.URL.Path == wire.EditionPath {
				far.Write(response(http.StatusNoContent, nil))
			} else if respond(f, far) != nil {
				return
			}
		}
	}()
	return near
}

func header(status, length int) []byte {
	return fmt.Appendf(nil, "HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n", status, length)
}

func response(status int, body []byte) []byte { return append(header(status, len(body)), body...) }

// fileHeader begins the answer to f, for a file of the given length.
func fileHeader(f ask, length int) []byte {
	if f.From == 0 {
		return header(http.StatusOK, length)
	}
	return header(http.StatusPartialContent, length-f.From)
}

// answerOf is the answer of a gateway that has a summary and pages.
func answerOf(s board.Summary, pages [][]byte, f ask) []byte {
	file := slices.Concat(wire.BoardHead(s), slices.Concat(pages...))
	return append(fileHeader(f, len(file)), file[f.From:]...)
}

// boxesAt is where the boxes begin in an answer to f.
func (th *theft) boxesAt(f ask) int {
	head := len(wire.BoardHead(th.summary(f.Round, th.pages...)))
	return len(fileHeader(f, head+len(slices.Concat(th.pages...)))) + max(head-f.From, 0)
}
