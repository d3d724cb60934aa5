// Package api defines every endpoint that one server calls on another: its path, its
// arguments, its size limits and who may call it. Servers and callers both go through
// these definitions. docs/api.md describes each endpoint.
//
// To add an endpoint, define it in endpoints.go and call its Serve method in the server. Then
// add it to docs/api.md, to the allowed callers in test/adversary/access_test.go, and to the
// allowed endpoints in test/privacy/rules_test.go.
package api

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A Caller is a role, and the positions from which that role may call an endpoint.
type Caller struct {
	Role netconf.Role
	From Origin
}

// An Origin selects positions, relative to the position of the server.
type Origin string

// The origins.
const (
	Own      Origin = "own"
	Next     Origin = "next"
	Previous Origin = "previous"
	First    Origin = "first"
	Any      Origin = "any"
)

func (o Origin) includes(caller, server int) bool {
	return o == Any || caller == map[Origin]int{Own: server, Next: server + 1, Previous: server - 1, First: 1}[o]
}

// Varies is the MaxAnswer of an endpoint whose answer grows with the round or the request.
// Such an endpoint is called with CallUpTo.
const Varies = -1

// A Spec is the part of an endpoint that does not depend on the type of its arguments.
type Spec struct {
	Pattern   string // the path, with each argument's name in braces
	MaxBody   int    // in bytes
	MaxAnswer int    // in bytes, or Varies
	Callers   []Caller
}

// maxShort is the longest request or answer that shares a connection with pings.
const maxShort = 8 << 10

// bulk depends on the endpoint alone, so the connection that carries a call shows nothing of its content.
func (s Spec) bulk() bool { return s.MaxAnswer == Varies || max(s.MaxBody, s.MaxAnswer) > maxShort }

// crossesLongLink reports whether the answer is a long one for a neighbouring position.
func (s Spec) crossesLongLink() bool {
	isNeighbour := func(c Caller) bool { return c.From == Next || c.From == Previous }
	return s.MaxAnswer == Varies && slices.ContainsFunc(s.Callers, isNeighbour)
}

// All lists every endpoint.
var All []Spec

// An Endpoint takes arguments of type A, which are numbers in the path. A is either a
// single number or a struct, whose fields appear in the path in their order.
type Endpoint[A any] struct{ Spec }

// A Handler answers calls to an endpoint. See rpc.Handler.
type Handler[A any] func(context.Context, rpc.Request, A) ([]byte, error)

func define[A any](pattern string, maxBody, maxAnswer int, callers ...Caller) Endpoint[A] {
	if strings.Count(pattern, "{") != len(fields(new(A))) {
		panic("api: the arguments do not match " + pattern)
	}
	spec := Spec{pattern, maxBody, maxAnswer, callers}
	All = append(All, spec)
	return Endpoint[A]{spec}
}

// fields returns the numbers that make up an endpoint's arguments.
func fields[A any](args *A) []reflect.Value {
	v := reflect.ValueOf(args).Elem()
	if v.Kind() != reflect.Struct {
		return []reflect.Value{v}
	}
	all := make([]reflect.Value, v.NumField())
	for i := range all {
		all[i] = v.Field(i)
	}
	return all
}

// Path returns the endpoint's path for the given arguments.
func (e Endpoint[A]) Path(args A) string {
	path, _, _ := strings.Cut(e.Pattern, "/{")
	for _, field := range fields(&args) {
		path += fmt.Sprintf("/%d", field.Interface())
	}
	return path
}

// Call returns a call to the endpoint, which is not yet addressed to a node. The body may be nil.
func (e Endpoint[A]) Call(args A, body []byte) rpc.Call {
	return e.CallUpTo(e.MaxAnswer, args, body)
}

// CallUpTo is Call for an endpoint whose answer has no fixed limit.
func (e Endpoint[A]) CallUpTo(maxAnswer int, args A, body []byte) rpc.Call {
	return rpc.Call{
		Path: e.Path(args), Body: body, Limit: maxAnswer,
		Bulk: e.bulk(), LossProbes: e.crossesLongLink(), Striped: e.crossesLongLink() || e.Pattern == Table.Pattern,
	}
}

// Serve adds the endpoint to a node's endpoints.
func (e Endpoint[A]) Serve(mux *rpc.Mux, handle Handler[A]) {
	var allowed []rpc.Group
	for _, caller := range e.Callers {
		for position := 1; position <= onion.Positions; position++ {
			if caller.From.includes(position, mux.Position) {
				allowed = append(allowed, rpc.Group{Position: position, Role: caller.Role})
			}
		}
	}

	mux.Handle(e.Pattern, e.MaxBody, func(ctx context.Context, req rpc.Request) ([]byte, error) {
		var args A
		for i, field := range fields(&args) {
			field.Set(reflect.ValueOf(req.Args[i]).Convert(field.Type()))
		}
		return handle(ctx, req, args)
	}, allowed...)
}

// NewMux returns the endpoints that every replica and worker has.
func NewMux(position int, client *rpc.Client) *rpc.Mux {
	mux := rpc.NewMux(position)
	mux.PaceMbit = client.PaceMbit()
	Stats.Serve(mux, func(context.Context, rpc.Request, None) ([]byte, error) {
		t := client.Traffic()
		return json.Marshal(Traffic{WANBytes: t.WANBytes.Load(), Calls: t.Calls.Load(), Handshakes: t.Handshakes.Load(), ByEndpoint: mux.Calls(), Dials: client.Dials()})
	})
	return mux
}

// A Traffic is a node's answer to Stats, in JSON. config.Traffic says what each field counts.
type Traffic struct {
	WANBytes, Calls, Handshakes int64
	ByEndpoint, Dials           map[string]int64 `json:",omitempty"` // see rpc.Mux.Calls and rpc.Client.Dials
}
