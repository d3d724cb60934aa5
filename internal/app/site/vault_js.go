package main

import (
	"syscall/js"

	"github.com/harborline/deaddrop/messenger"
)

// A vault is the program in the Worker that only a source runs. Until open or create has succeeded, the page calls
// nothing else but suggest. It locks the vault by ending the Worker, which frees its keys and Argon2id's memory.
type vault struct{ v *messenger.Vault }

func (w *vault) calls() map[string]call {
	return map[string]call{
		"suggest": func([]js.Value) (any, error) { return messenger.SuggestPassphrase(), nil },
		"create": func(a []js.Value) (_ any, err error) {
			w.v, err = messenger.CreateVault(bytesOf(a[0]), a[1].String())
			return nil, err
		},
		"open": func(a []js.Value) (_ any, err error) {
			w.v, err = messenger.OpenVault(bytesOf(a[0]), a[1].String())
			return nil, err
		},

		"exchange": func(a []js.Value) (any, error) { return w.v.Exchange(bytesOf(a[0])), nil },
		"view":     func([]js.Value) (any, error) { return string(w.v.View()), nil },

		"tipCost": func(a []js.Value) (any, error) { return asText(w.v.TipCost(a[0].String(), a[1].Bool())) },
		"tip":     func(a []js.Value) (any, error) { return w.v.Tip(a[0].String(), a[1].String(), a[2].Bool()) },
		"postCost": func(a []js.Value) (any, error) {
			return asText(w.v.PostCost(a[0].String(), a[1].Int(), a[2].String()))
		},
		"post": func(a []js.Value) (any, error) {
			return nil, w.v.Post(a[0].String(), a[1].Int(), a[2].String(), a[3].Int())
		},
		"drafts":     func([]js.Value) (any, error) { return w.v.Drafts(), nil },
		"keepDrafts": func(a []js.Value) (any, error) { return nil, w.v.KeepDrafts(a[0].String()) },
		"knockAgain": func(a []js.Value) (any, error) { return nil, w.v.KnockAgain(a[0].String()) },
		"markRead":   func(a []js.Value) (any, error) { return nil, w.v.MarkRead(a[0].String()) },
		"remove":     func(a []js.Value) (any, error) { return nil, w.v.Remove(a[0].String()) },
	}
}

func asText(json []byte, err error) (any, error) { return string(json), err }
