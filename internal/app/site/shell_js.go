package main

import (
	"encoding/json"
	"syscall/js"

	"github.com/harborline/deaddrop/reader"
)

// A shell is the program in the Worker that every visitor runs. The page calls start first, and once.
type shell struct{ r *reader.Reader }

func (s *shell) calls() map[string]call {
	return map[string]call{
		"start": func(args []js.Value) (_ any, err error) {
			s.r, err = reader.New(&reader.Config{Network: []byte(args[0].String()), Desks: args[1].String(), Storage: storage{args[2]}})
			if err == nil {
				go s.r.Run()
			}
			return nil, err
		},
		"status": func([]js.Value) (any, error) {
			text, err := json.Marshal(s.r.Status())
			return string(text), err
		},
		"handover": func([]js.Value) (any, error) { return s.r.Handover(), nil },
		"attach": func(args []js.Value) (any, error) {
			s.r.Attach(otherWorker{args[0]})
			return nil, nil
		},
		"detach": func([]js.Value) (any, error) {
			s.r.Attach(nil)
			return nil, nil
		},
	}
}

// storage is a reader.Storage over an object whose methods return promises.
type storage struct{ files js.Value }

func (s storage) Load(name string) ([]byte, error) {
	data, err := await(s.files.Call("load", name))
	if err != nil {
		return nil, err
	}
	return bytesOf(data), nil
}

func (s storage) Save(name string, data []byte) error {
	_, err := await(s.files.Call("save", name, toJS(data)))
	return err
}

// otherWorker is the vault as the shell sees it: a function that promises an answer, which is empty if the vault is gone.
type otherWorker struct{ ask js.Value }

func (w otherWorker) Exchange(request []byte) []byte {
	answer, err := await(w.ask.Invoke(toJS(request)))
	if err != nil {
		return nil
	}
	return bytesOf(answer)
}
