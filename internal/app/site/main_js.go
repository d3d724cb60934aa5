// Command site is the program of the readers' site, for js/wasm. deaddrop-server site compiles it, and page/ is the rest.
//
// The page runs it twice, so that a browser downloads one program, whoever its user is:
//
//	the shell   a reader.Reader, in a Worker that has the network and the storage, for every visitor
//	the vault   a messenger.Vault, in a Worker that has neither, only while a source has unlocked it
//
// It decides nothing, and only carries calls between those types and page/worker.js.
package main

import (
	"errors"
	"syscall/js"
)

// A call is one function for JavaScript. Its result is []byte, or what js.ValueOf takes.
type call func(args []js.Value) (any, error)

func main() {
	js.Global().Set("program", map[string]any{
		"shell": export(new(shell).calls()),
		"vault": export(new(vault).calls()),
	})
	select {}
}

// export makes functions that take (args, resolve, reject). Each call gets a goroutine, since a callback must not block.
func export(calls map[string]call) map[string]any {
	functions := map[string]any{}
	for name, run := range calls {
		functions[name] = js.FuncOf(func(_ js.Value, given []js.Value) any {
			args := make([]js.Value, given[0].Length())
			for i := range args {
				args[i] = given[0].Index(i)
			}
			resolve, reject := given[1], given[2]

			go func() {
				if result, err := run(args); err != nil {
					reject.Invoke(js.Global().Get("Error").New(err.Error()))
				} else {
					resolve.Invoke(toJS(result))
				}
			}()
			return nil
		})
	}
	return functions
}

// await blocks until a promise is settled.
func await(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	resolve := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer resolve.Release()
	reject := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = errors.New(js.Global().Call("String", args[0]).String())
		close(settled)
		return nil
	})
	defer reject.Release()

	promise.Call("then", resolve, reject)
	<-settled
	return value, err
}

func toJS(value any) any {
	data, isBytes := value.([]byte)
	if !isBytes {
		return value
	}
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// bytesOf takes a Uint8Array, and returns nil for an empty one.
func bytesOf(array js.Value) []byte {
	if array.Length() == 0 {
		return nil
	}
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}
