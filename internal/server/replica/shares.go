package replica

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// A secret is the XOR of three parts, and replica k stores parts k and k+1. Any
// two shares hold all three; one share lacks a part that looks random without
// the secret. The parts derive from the secret, so a replica that has lost its
// share can make the same one again.
const (
	partSize  = len(mix.Secret{})
	shareSize = api.SecretShareSize // two parts
)

func share(secret *mix.Secret, replica int) []byte {
	var parts [netconf.Replicas]mix.Secret
	defer clear(parts[:])
	parts[2] = *secret
	for k := range 2 {
		part, err := hkdf.Key(sha256.New, secret[:], nil, fmt.Sprint("deaddrop share ", k), partSize)
		if err != nil {
			panic(err)
		}
		parts[k] = mix.Secret(part)
		subtle.XORBytes(parts[2][:], parts[2][:], part)
		clear(part)
	}
	return append(append(make([]byte, 0, shareSize), parts[replica][:]...), parts[(replica+1)%netconf.Replicas][:]...)
}

// combine returns the secret with this hash, if two of the shares make it.
// Missing shares are nil.
func combine(shares [netconf.Replicas][]byte, hash mix.Digest) (*mix.Secret, bool) {
	for k, own := range shares {
		next := shares[(k+1)%netconf.Replicas]
		if len(own) != shareSize || len(next) != shareSize {
			continue
		}
		secret := new(mix.Secret)
		subtle.XORBytes(secret[:], own[:partSize], own[partSize:])
		subtle.XORBytes(secret[:], secret[:], next[partSize:])
		if secret.Hash() == hash {
			return secret, true
		}
	}
	return nil, false
}
