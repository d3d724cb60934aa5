package configsync

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A response, and what an operator publishes, is encoded as
//
//	u8(version) u8(stale) u24(length) configuration u16(count)
//
// then, for each of count renewals,
//
//	u16(length) certificates
//
// and then, for each revocation,
//
//	u8(position) u8(old issuers) u64(time or generation) u16(length) key u16(length) issuer u16(length) signature
//
// A corrupt position writes these bytes, so decoding them must be cheap. Version 1
// was JSON, in which three bytes made the decoder allocate a whole revocation.
//
// The version also keeps out releases that write the same bytes but cannot work with this one. Those of
// version 7 enforce only the newest 256 revocations.
const version = 8

// maxRenewal is two certificates of the greatest size that a handshake accepts.
const maxRenewal = 2 * 768

func (a syncResponse) encode() []byte {
	b := []byte{version, 0}
	if a.Stale {
		b[1] = 1
	}
	length := binary.BigEndian.AppendUint32(nil, uint32(len(a.Configuration)))
	b = append(b, length[1:]...)
	b = append(b, a.Configuration...)

	b = binary.BigEndian.AppendUint16(b, uint16(len(a.Renewals)))
	for _, chain := range a.Renewals {
		b = binary.BigEndian.AppendUint16(b, uint16(len(chain)))
		b = append(b, chain...)
	}

	for _, r := range a.Revocations {
		b = append(b, byte(r.Position), 0)
		if r.OldIssuers {
			b[len(b)-1] = 1
		}
		b = binary.BigEndian.AppendUint64(b, uint64(r.Unix))
		for _, field := range []netconf.Bytes{r.Key, r.Issuer, r.Signature} {
			b = binary.BigEndian.AppendUint16(b, uint16(len(field)))
			b = append(b, field...)
		}
	}
	return b
}

var errMalformed = errors.New("the configuration sync message is malformed")

// decode leaves the configuration pointing into body. It copies the renewals and the
// revocations, which are kept for a long time.
func (a *syncResponse) decode(body []byte) error {
	s := cryptobyte.String(body)
	var got, stale uint8
	if !s.ReadUint8(&got) || got != version {
		return errVersion
	}
	if !s.ReadUint8(&stale) || stale > 1 || !s.ReadUint24LengthPrefixed((*cryptobyte.String)(&a.Configuration)) {
		return errMalformed
	}
	a.Stale = stale == 1

	var renewals uint16
	if !s.ReadUint16(&renewals) || renewals > config.MaxRenewals {
		return errMalformed
	}
	for range renewals {
		var chain cryptobyte.String
		if !s.ReadUint16LengthPrefixed(&chain) || len(chain) > maxRenewal {
			return errMalformed
		}
		a.Renewals = append(a.Renewals, bytes.Clone(chain))
	}

	for !s.Empty() {
		var position, oldIssuers uint8
		var unix uint64
		if len(a.Revocations) == onion.Positions*netconf.MaxHeld {
			return errMalformed
		}
		if !s.ReadUint8(&position) || !s.ReadUint8(&oldIssuers) || oldIssuers > 1 || !s.ReadUint64(&unix) {
			return errMalformed
		}

		r := netconf.Revocation{Position: int(position), Unix: int64(unix), OldIssuers: oldIssuers == 1}
		for _, field := range []*netconf.Bytes{&r.Key, &r.Issuer, &r.Signature} {
			var value cryptobyte.String
			if !s.ReadUint16LengthPrefixed(&value) {
				return errMalformed
			}
			*field = append(*field, value...)
		}
		a.Revocations = append(a.Revocations, r)
	}
	return nil
}
