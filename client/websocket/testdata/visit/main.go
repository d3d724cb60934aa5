// Visit runs a reader in a page. It takes the global variable network, and keeps readerStatus up to date.
package main

import (
	"encoding/json"
	"syscall/js"
	"time"

	"github.com/harborline/deaddrop/reader"
)

func main() {
	r, err := reader.New(&reader.Config{Network: []byte(js.Global().Get("network").String())})
	if err != nil {
		panic(err)
	}
	go r.Run()
	for range time.Tick(100 * time.Millisecond) {
		status, _ := json.Marshal(r.Status())
		js.Global().Set("readerStatus", string(status))
	}
}
