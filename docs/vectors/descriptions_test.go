package vectors

import (
	"crypto/ed25519"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"math/big"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// syntaxCases spell network.toml in other ways. A lenient parser reads the signed
// values from the invalid ones too, so only their syntax can get them refused.
func syntaxCases(n *netconf.Network) (cases []vector) {
	text := string(n.Text())
	add := func(valid bool, name, old, replacement string) {
		if !strings.Contains(text, old) {
			panic("network.toml does not contain " + old)
		}
		cases = append(cases, vector{Name: name, Valid: valid, TOML: strings.ReplaceAll(text, old, replacement)})
	}
	const genesis = "2026-01-01T00:00:00Z"
	key := base64.StdEncoding.EncodeToString(n.Newest().Positions[0].SigningKey)

	add(true, "lines that end in CR LF", "\n", "\r\n")
	add(true, "tabs and comments", "\n", "\t# \"ü\t\n\t")
	add(true, "no spaces", " = ", "=")
	add(true, "defaults left out", "from = 0\n", "")
	add(true, "defaults written out", "[[position.worker]]\n", "[[position.worker]]\nledger = \"\"\ndrained = false\n")
	add(true, "genesis with nine decimals, west of UTC", genesis, "2025-12-31T23:30:00.000000000-00:30")
	add(true, "a period in every unit", `"30s"`, `"0h0m029s999ms998us1.5µs500ns"`)

	add(false, "genesis with no offset", genesis, "2026-01-01T00:00:00")
	add(false, "genesis as a date", genesis, "2026-01-01")
	add(false, "genesis as a string", genesis, `"`+genesis+`"`)
	add(false, "genesis with ten decimals", genesis, "2026-01-01T00:00:00.0000000001Z")
	add(false, "genesis with a space for the T", genesis, "2026-01-01 00:00:00Z")
	add(false, "genesis in lower case", genesis, strings.ToLower(genesis))
	add(false, "genesis with no seconds", genesis, "2026-01-01T00:00Z")
	add(false, "genesis with an offset of 24 hours", genesis, "2026-01-02T00:00:00+24:00")
	add(false, "genesis with an offset of 60 minutes", genesis, "2026-01-01T01:00:00+00:60")
	add(false, "a period with a sign", `"30s"`, `"+30s"`)
	add(false, "a period with no digit after its point", `"30s"`, `"30.s"`)
	add(false, "a period with no digit before its point", `"30s"`, `".5m"`)
	add(false, "a period with a Greek mu, U+03BC", `"30s"`, "\"30000000\u03bcs\"")
	add(false, "a period with a fraction of a nanosecond", `"30s"`, `"30.0000000001s"`)
	add(false, "a period of 65 bytes", `"30s"`, `"`+strings.Repeat("0", 62)+`30s"`)
	add(false, "base64 with a line break", key, key[:20]+`\n`+key[20:])
	add(false, "base64 with unused bits set", key, key[:42]+string(key[42]+1)+"=")
	add(false, "base64 with no padding", key, key[:43])
	add(false, "an integer with a sign", "from = 0", "from = +0")
	add(false, "an integer in hexadecimal", "shards = 2", "shards = 0x2")
	add(false, "an integer with a leading zero", "shards = 2", "shards = 02")
	add(false, "a string in single quotes", `"test"`, `'test'`)
	add(false, "a string in triple quotes", `"test"`, `"""test"""`)
	add(false, "a string with a Unicode escape", `"test"`, `"t\u0065st"`)
	add(false, "a quoted key", "noise =", `"noise" =`)
	add(false, "a key in upper case", "noise =", "NOISE =")
	add(false, "a key with a long s, which folds to s", "noise =", "\"noi\u017fe\" =")
	add(false, "a key set twice", "from = 0\n", "from = 0\nfrom = 0\n")
	add(false, "a header with spaces", "[[position]]", "[[ position ]]")
	add(false, "an empty list in place of tables", "from = 0\n", "from = 0\nearlier = []\n")
	add(false, "a list with a comma at its end", "\"]\n", "\",]\n")
	add(false, "a list on several lines", `", "`, "\",\n\"")
	add(false, "a byte order mark", "name =", "\ufeffname =")
	add(false, "a control character in a comment", "from = 0", "from = 0 # \x1b")
	add(false, "a CR with no LF", "from = 0\n", "from = 0\r\r\n")
	return cases
}

// valueCases are well formed and signed.
func valueCases(n *netconf.Network, f *nt.Founders) (cases []vector) {
	type D = netconf.Configuration
	add := func(valid bool, name string, change func(*D, *nt.Founders)) {
		d := nt.Must(netconf.Decode(n.Text()))
		signers := *f
		change(&d, &signers)
		cases = append(cases, vector{Name: name, Valid: valid, TOML: string(nt.Must(nt.Sign(d, &signers).Marshal()))})
	}
	name := func(valid bool, what, name string) {
		add(valid, what, func(d *D, _ *nt.Founders) { d.Name = name })
	}
	address := func(valid bool, what, address string) {
		add(valid, what, func(d *D, _ *nt.Founders) { d.Positions[0].Gateways[0].Address = address })
	}
	signingKey := func(what string, key []byte) {
		add(false, what, func(d *D, _ *nt.Founders) { d.Positions[1].SigningKey = key })
	}
	place := func(valid bool, what string, list func(*D) *[]netconf.Node, node netconf.Node) {
		add(valid, what, func(d *D, _ *nt.Founders) { *list(d) = append(*list(d), node) })
	}

	name(true, "a name with both escapes and a #", `"a" \ #b`)
	name(true, "a name of 255 bytes", strings.Repeat("n", 255))
	name(false, "a name of 256 bytes", strings.Repeat("n", 256))
	name(false, "a name with a control character", "a\x1b")

	address(true, "an IPv6 address, and port 65535", "[2001:db8::1]:65535")
	address(true, "a host of 253 bytes", strings.Repeat("h", 253)+":1")
	address(false, "a host of 254 bytes", strings.Repeat("h", 254)+":1")
	address(false, "port 65536", "example.org:65536")
	address(false, "port 70000", "example.org:70000")
	address(false, "port 0", "example.org:0")
	address(false, "a port with a leading zero", "example.org:0443")
	address(false, "a port by name", "example.org:https")
	address(false, "no port", "example.org:")
	address(false, "no host", ":443")
	address(false, "a host with a space", "example org:443")
	address(false, "a host that begins with a hyphen", "-example.org:443")
	address(false, "a name in brackets", "[example.org]:443")
	address(false, "an IPv6 address with a zone", "[fe80::1%eth0]:443")

	order4 := nt.Must(new(edwards25519.Point).SetBytes(make([]byte, 32)))
	signingKey("two positions with one signing key", n.Newest().Positions[0].SigningKey)
	signingKey("a root's key as a signing key", f.Authorities[0].Key.Public().(ed25519.PublicKey))
	signingKey("a signing key that is the identity", edwards25519.NewIdentityPoint().Bytes())
	signingKey("a signing key of mixed order", new(edwards25519.Point).Add(edwards25519.NewGeneratorPoint(), order4).Bytes())
	signingKey("a signing key that is not on the curve", new([32]byte{2})[:])

	root := func(what, subject string, owner int) {
		add(false, what, func(d *D, signers *nt.Founders) {
			template := &x509.Certificate{SerialNumber: big.NewInt(2), NotBefore: d.Genesis, NotAfter: d.Genesis.AddDate(1, 0, 0)}
			template.Subject.CommonName = subject
			key := f.Authorities[owner].Key
			d.Positions[1].CA = nt.Must(x509.CreateCertificate(nil, template, template, key.Public(), key))
			signers.Authorities[1] = f.Authorities[owner]
		})
	}
	root("two roots with one key", "another", 0)
	root("a root of over 1,024 bytes", strings.Repeat("r", 500), 1)
	add(false, "two positions with one root", func(d *D, signers *nt.Founders) {
		d.Positions[1].CA = d.Positions[0].CA
		signers.Authorities[1] = f.Authorities[0]
	})

	replicas := func(d *D) *[]netconf.Node { return &d.Positions[1].Replicas }
	workers := func(d *D) *[]netconf.Node { return &d.Positions[1].Workers }
	gateways := func(d *D) *[]netconf.Node { return &d.Positions[1].Gateways }
	place(true, "a vacant worker", workers, netconf.Node{})
	place(false, "a drained worker with no address", workers, netconf.Node{Drained: true})
	place(false, "a worker with a ledger", workers, netconf.Node{Address: "a:1", Ledger: "a:2"})
	place(false, "a fourth replica that is vacant", replicas, netconf.Node{})
	place(false, "a fourth replica that is drained", replicas, netconf.Node{Address: "a:1", Ledger: "a:2", Drained: true})
	place(false, "a vacant gateway in position 2", gateways, netconf.Node{})
	place(false, "a drained gateway in position 2", gateways, netconf.Node{Address: "a:1", Drained: true})

	zone := func(valid bool, what, zone string) {
		add(valid, what, func(d *D, _ *nt.Founders) { d.Positions[1].Replicas[1].Zone = zone })
	}
	zone(true, "a zone of 63 bytes", strings.Repeat("z", 63))
	zone(false, "a zone of 64 bytes", strings.Repeat("z", 64))
	zone(false, "a zone with a space", "rack 1")
	zone(false, "a zone that begins with a hyphen", "-a")
	place(false, "a vacant worker with a zone", workers, netconf.Node{Zone: "a"})

	retention := func(valid bool, what string, retention time.Duration) {
		add(valid, what, func(d *D, _ *nt.Founders) { d.Retention = retention })
	}
	retention(true, "a retention of one period", n.Period)
	retention(true, "a retention of 24 hours", 24*time.Hour)
	retention(false, "a retention of less than a period", n.Period-1)
	retention(false, "a retention of over 24 hours", 24*time.Hour+1)

	deskKey, _ := nt.DeskKey(0)
	table := func(valid bool, what string, changes ...func(*D)) {
		add(valid, what, func(d *D, _ *nt.Founders) {
			for _, change := range changes {
				change(d)
			}
		})
	}
	table(true, "table servers alone", nt.Tables(2, 0))
	table(true, "a table with a desk", nt.Tables(2, 4), nt.Listed(deskKey, 4096))
	table(false, "a desk without table servers", nt.Listed(deskKey, 256))
	table(false, "a desk that is listed twice", nt.Tables(2, 4), nt.Listed(deskKey, 256), nt.Listed(deskKey, 512))
	table(false, "a desk with 257 rows", nt.Tables(2, 4), nt.Listed(deskKey, 257))
	table(false, "an issue of 3 rounds", nt.Tables(2, 3))
	table(false, "table servers in one zone", nt.Tables(2, 4), func(d *D) { d.Positions[1].Tables[1].Zone = "a" })
	table(false, "table servers in two positions", nt.Tables(2, 4), func(d *D) { d.Positions[2].Tables = nil })

	return slices.Concat(cases, signatureCases(n, f), extensionCases(n, f))
}

// extensionCases are of an edition with every extension, which follows one with none.
func extensionCases(n *netconf.Network, f *nt.Founders) (cases []vector) {
	d := n.Newest().Next(100, n.Genesis)
	d.Retention = 6 * time.Hour
	d.Positions[1].IssuersFrom = netconf.BaseGeneration + 1
	d.Positions[0].Replicas[2].Zone = "eu-west_1.A"
	d.Positions[0].Gateways[0].Zone = "north"
	d.Positions[2].Workers = append(d.Positions[2].Workers, netconf.Node{}, netconf.Node{Address: "a:1", Zone: "south"})
	text := string(nt.Must(nt.Sign(d, f).Marshal()))

	add := func(valid bool, name, text, old, replacement string) {
		cases = append(cases, vector{Name: name, Valid: valid, TOML: strings.Replace(text, old, replacement, 1)})
	}
	add(true, "an edition with extensions after one without", text, "", "")
	add(true, "a retention in nanoseconds", text, `"6h0m0s"`, "21_600_000_000_000")
	add(false, "a retention changed after signing", text, `"6h0m0s"`, `"5h"`)
	add(false, "a zone changed after signing", text, `"north"`, `"North"`)
	add(false, "a zone removed after signing", text, `zone = "south"`, "")

	plain := string(n.Text())
	add(true, "an empty zone written out", plain, "[[position.worker]]\n", "[[position.worker]]\nzone = \"\"\n")
	add(true, "a retention of 0 written out", plain, "noise =", "retention = \"0s\"\nnoise =")
	add(false, "a retention of half a nanosecond", plain, "noise =", "retention = \"0.5ns\"\nnoise =")
	add(false, "a zone added after signing", plain, "[[position.worker]]\n", "[[position.worker]]\nzone = \"a\"\n")
	add(false, "a zone of a whole position", plain, "shards =", "zone = \"\"\nshards =")
	return cases
}

// signatureCases tell the Ed25519 verification rules apart.
func signatureCases(n *netconf.Network, f *nt.Founders) (cases []vector) {
	add := func(name string, signature []byte) {
		d := nt.Must(netconf.Decode(n.Text()))
		d.Signatures[0] = signature
		cases = append(cases, vector{Name: name, TOML: string(nt.Must(d.Marshal()))})
	}

	// S + ℓ satisfies the verification equation as S does.
	genuine := n.Newest().Signatures[0]
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := slices.Clone(genuine[32:])
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)
	add("a signature whose S is not reduced", slices.Concat(genuine[:32], s))

	// With R = B + T for a point T of order 4, S = 1 + ka satisfies only the cofactored equation.
	key := f.Authorities[0].Key
	hash := n.Newest().Hash()
	expanded := sha512.Sum512(key.Seed())
	secret := nt.Must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32]))
	one := nt.Must(edwards25519.NewScalar().SetCanonicalBytes(new([32]byte{1})[:]))
	order4 := nt.Must(new(edwards25519.Point).SetBytes(make([]byte, 32)))
	r := new(edwards25519.Point).Add(edwards25519.NewGeneratorPoint(), order4).Bytes()
	challenge := sha512.Sum512(slices.Concat(r, key[32:], []byte("deaddrop description"), hash[:]))
	k := nt.Must(edwards25519.NewScalar().SetUniformBytes(challenge[:]))
	add("a signature that passes only the cofactored check", slices.Concat(r, k.MultiplyAdd(k, secret, one).Bytes()))
	return cases
}
