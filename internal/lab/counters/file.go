package counters

import (
	"bufio"
	"compress/gzip"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
)

// A file of samples is text, compressed with gzip. After the heading, each line holds what the time and each
// counter rose by since the line before. That takes about 6 KB for 30 s.
const heading = "unix_ms user_ms kernel_ms interrupts_ms stolen_ms idle_ms servers_ms waits_for_core_ms disk_busy_ms " +
	"kb_in kb_out packets_in packets_out retransmissions drops"

// flushEvery is the most samples that a host loses when it is killed.
const flushEvery = 20

// A Writer writes samples.
type Writer struct {
	text    *gzip.Writer
	last    Sample
	written int
}

// NewWriter starts a file.
func NewWriter(file io.Writer) *Writer {
	w := &Writer{text: gzip.NewWriter(file), last: Sample{At: time.UnixMilli(0)}}
	fmt.Fprintln(w.text, heading)
	return w
}

// Write adds a sample. If that fails, the file ends there, and Close reports it.
func (w *Writer) Write(s Sample) {
	line := fmt.Append(nil, s.At.UnixMilli()-w.last.At.UnixMilli())
	for c, n := range s.Counts {
		line = fmt.Append(line, " ", n-w.last.Counts[c])
	}
	w.text.Write(append(line, '\n'))
	w.last = s

	w.written++
	if w.written%flushEvery == 0 {
		w.text.Flush()
	}
}

// Close ends the file.
func (w *Writer) Close() error { return w.text.Close() }

// Read returns a file's samples, as far as they are whole.
func Read(file io.Reader) (all Series) {
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil
	}
	lines := bufio.NewReader(text)
	lines.ReadString('\n') // the heading

	s := Sample{At: time.UnixMilli(0)}
	for {
		line, err := lines.ReadString('\n')
		fields := strings.Fields(line)
		if err != nil || len(fields) != 1+columns {
			return all
		}
		var rises [1 + columns]int64
		for k, field := range fields {
			if rises[k], err = strconv.ParseInt(field, 10, 64); err != nil {
				return all
			}
		}

		s.At = s.At.Add(time.Duration(rises[0]) * time.Millisecond)
		for c := range s.Counts {
			s.Counts[c] += rises[1+c]
		}
		all = append(all, s)
	}
}
