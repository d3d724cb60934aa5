// Package asmgen contains the programs that generate the project's assembly. It is a
// separate module, so that the product does not depend on avo. Run "go generate" in
// this folder.
package asmgen

//go:generate go run ./x25519 -out ../x25519/wide_amd64.s
//go:generate go run ./sha256 -out ../hmac16/wide_amd64.s
//go:generate go run ./chacha20 -out ../aead16/wide_amd64.s
//go:generate go run ./xorscan -out ../xorscan/wide_amd64.s
