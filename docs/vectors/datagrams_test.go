package vectors

import (
	"bytes"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The gateway's number has two different bytes, so that their order matters.
const sampleGateway = 258

var (
	sampleID = ticket.RequestID{1, 2, 3, 4, 5, 6, 7, 8}
	// A ticket is opaque to clients, so any bytes will do.
	sampleTicket = wire.Ticket{
		Edition: 2, From: round + 1,
		Key: ticket.ClientKey(nt.Seed("client key")), Ticket: ticket.Ticket{0xaa, ticket.Size - 1: 0xbb},
	}
)

func sealRequest(gateway int, frame []byte, padTo int) []byte {
	return ticket.AppendRequest(nil, &sampleTicket.Ticket, &sampleTicket.Key, gateway, sampleID, frame, padTo)
}

func sealResponse(gateway int, frames ...[]byte) []byte {
	return ticket.AppendResponse(nil, &sampleTicket.Key, gateway, sampleID, slices.Concat(frames...))
}

func datagram(name string, valid bool, data []byte) vector {
	return vector{Name: name, Valid: valid, Key: sampleTicket.Key[:], Gateway: sampleGateway, Datagram: data}
}

// overTLS is a request that arrives as the fields of a Sealed frame, and so needs no padding.
func overTLS(name string, valid bool, data []byte) vector {
	v := datagram(name, valid, data)
	v.TLS = true
	return v
}

// flipped changes one bit of a copy.
func flipped(data []byte, at int) []byte {
	data = bytes.Clone(data)
	data[at] ^= 1
	return data
}

func requests() []vector {
	poll := wire.Append(nil, wire.Poll{Round: round})
	upload := wire.Append(nil, wire.Upload{Round: round, Onion: onion.Onion{0xaa, 255: 0xbb}})
	claim := wire.Append(nil, wire.Claim{Round: round, ID: onion.ID{0xaa, 15: 0xbb}})
	sound := sealRequest(sampleGateway, poll, wire.PollDatagram)
	padding := wire.PollDatagram - ticket.RequestOverhead - len(poll)

	return []vector{
		datagram("a Poll", true, sound),
		datagram("an Upload", true, sealRequest(sampleGateway, upload, wire.UploadDatagram)),
		datagram("a Claim", true, sealRequest(sampleGateway, claim, wire.ClaimDatagram)),
		datagram("a hedged Claim", true, sealRequest(sampleGateway, claim, wire.HedgeDatagram)),
		datagram("a Poll with padding that is not zero", true, sealRequest(sampleGateway, slices.Concat(poll, bytes.Repeat([]byte{0xcc}, padding)), 0)),
		datagram("a Poll of 1,200 bytes", true, sealRequest(sampleGateway, poll, ticket.MaxSize)),
		overTLS("a Poll over TLS", true, sealRequest(sampleGateway, poll, 0)),
		overTLS("an Upload over TLS", true, sealRequest(sampleGateway, upload, 0)),
		overTLS("a Claim over TLS", true, sealRequest(sampleGateway, claim, 0)),
		overTLS("a frame that is cut off, over TLS", false, sealRequest(sampleGateway, poll[:len(poll)-1], 0)),
		datagram("sealed for another gateway", false, sealRequest(sampleGateway+1, poll, wire.PollDatagram)),
		datagram("a changed ticket", false, flipped(sound, ticket.Size-1)),
		datagram("a changed id", false, flipped(sound, ticket.Size)),
		datagram("changed padding", false, flipped(sound, len(sound)-17)),
		datagram("one byte removed", false, sound[:len(sound)-1]),
		datagram("one byte added", false, slices.Concat(sound, []byte{0})),
		datagram("a response, reflected behind the ticket", false, slices.Concat(sampleTicket.Ticket[:], sealResponse(sampleGateway, poll, make([]byte, padding)))),
		datagram("authentic, but with no frame", false, sealRequest(sampleGateway, nil, wire.PollDatagram)),
		datagram("authentic, but with a Fetch", false, sealRequest(sampleGateway, wire.Append(nil, wire.Fetch{Round: round}), wire.PollDatagram)),
		datagram("authentic, but a Poll of 559 bytes", false, sealRequest(sampleGateway, poll, wire.PollDatagram-1)),
		datagram("authentic, but an Upload of 919 bytes", false, sealRequest(sampleGateway, upload, wire.UploadDatagram-1)),
		datagram("authentic, but a Claim of 199 bytes", false, sealRequest(sampleGateway, claim, wire.HedgeDatagram-1)),
		datagram("authentic, but over 1,200 bytes", false, sealRequest(sampleGateway, poll, ticket.MaxSize+1)),
	}
}

func responses(a netconf.Announcement) []vector {
	accepted := wire.Append(nil, wire.Accepted{Round: round - 1, AskAfterMillis: 2500})
	outcome := wire.Append(nil, wire.Outcome{Round: round, Status: wire.Replied, Reply: onion.Reply{0xaa, 143: 0xbb}})
	sound := sealResponse(sampleGateway, outcome)
	otherKey := ticket.ClientKey(nt.Seed("another key"))

	// This request holds a whole frame and no padding, so only the associated data is wrong.
	waiting := wire.Append(nil, wire.Waiting{Round: round, State: wire.Slow})
	reflected := sealRequest(sampleGateway, waiting, 0)[ticket.Size:]

	return []vector{
		datagram("an Outcome", true, sound),
		datagram("Accepted, Ticket and Announce", true, sealResponse(sampleGateway, accepted, wire.Append(nil, sampleTicket), wire.Append(nil, wire.Announce{Announcement: a}))),
		datagram("sealed by another gateway", false, sealResponse(sampleGateway+1, outcome)),
		datagram("sealed under another key", false, ticket.AppendResponse(nil, &otherKey, sampleGateway, sampleID, outcome)),
		datagram("a changed id", false, flipped(sound, 0)),
		datagram("a changed tag", false, flipped(sound, len(sound)-1)),
		datagram("one byte short", false, sound[:len(sound)-1]),
		datagram("shorter than a nonce", false, sound[:23]),
		datagram("a request, reflected without its ticket", false, reflected),
		datagram("authentic, but with no frame", false, sealResponse(sampleGateway)),
		datagram("authentic, but with a frame that is cut off", false, sealResponse(sampleGateway, outcome[:len(outcome)-1])),
		datagram("authentic, but over 1,200 bytes", false, sealResponse(sampleGateway, bytes.Repeat(outcome, 8))),
	}
}

func workRequest(v vector) vector {
	got := vector{Key: v.Key, Gateway: v.Gateway, TLS: v.TLS, Datagram: v.Datagram}
	id, padded, err := ticket.OpenRequest(bytes.Clone(v.Datagram), (*ticket.ClientKey)(v.Key), v.Gateway)
	if err != nil {
		return got
	}

	request, err := wire.ParseRequest(padded)
	if err != nil || (!v.TLS && len(v.Datagram) < request.Kind.MinDatagram()) {
		return got
	}

	_, padding, _ := wire.Parse(padded)
	got.Valid = true
	got.Ticket = nt.Must(ticket.TicketOf(v.Datagram))[:]
	got.RequestID = id[:]
	got.Frame = padded[:len(padded)-len(padding)]
	if len(padding) > 0 {
		got.Padding = padding
	}
	return got
}

func workResponse(v vector) vector {
	got := vector{Key: v.Key, Gateway: v.Gateway, Datagram: v.Datagram}
	frames, err := ticket.OpenResponse(bytes.Clone(v.Datagram), (*ticket.ClientKey)(v.Key), v.Gateway)
	for rest := frames; err == nil && len(rest) > 0; {
		_, rest, err = wire.Parse(rest)
	}
	if err != nil {
		return got
	}

	got.Valid = true
	got.RequestID = new(nt.Must(ticket.RequestIDOf(v.Datagram)))[:]
	got.Frame = frames
	return got
}
