package web

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"net/http"
	"net/netip"
	"strings"

	"github.com/harborline/deaddrop/messenger"
)

// policy lets the page load its own files and call its own server, and nothing
// else. Trusted types make the browser refuse to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

var errOwnerOnly = errors.New("only the person who runs this desk can do that")

// A user is whoever made a request. The zero user is the store's owner.
type user struct {
	journalist string
	token      string   // the journalist's
	proof      [32]byte // see guard
}

type userKey struct{}

func userOf(r *http.Request) user {
	u, _ := r.Context().Value(userKey{}).(user)
	return u
}

func ownerOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if userOf(r).token != "" {
			fail(w, http.StatusForbidden, errOwnerOnly)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// A guard admits a request only if the first element of its path is the owner's secret or a
// journalist's token and no other site sent it, and strips that element. Any other request gets
// the same plain 404, so a probe does not learn that this is deaddrop.
//
// The secret is not a cookie, because a browser sends cookies to every port of a host.
//
// Each response carries a Proof header that no request contains, and that differs between users.
// A process that takes the port after us receives the secret, but cannot impersonate us without
// the proof.
type guard struct {
	host         string
	secret       string
	proofKey     []byte
	authenticate func(token string) (journalist string, err error)
	admitted     http.Handler
	revoked      http.Handler // serves a journalist whose access has ended
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	who, next := g.identify(r, given)
	if next == nil {
		http.NotFound(w, r)
		return
	}
	if r.URL.Path == "/"+given {
		http.Redirect(w, r, r.URL.Path+"/", http.StatusSeeOther)
		return
	}

	proof := hmac.New(sha256.New, g.proofKey)
	proof.Write([]byte(given))
	proof.Sum(who.proof[:0])
	h.Set("Proof", hex.EncodeToString(who.proof[:]))
	h.Set("Content-Security-Policy", policy)
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("X-DNS-Prefetch-Control", "off")
	http.StripPrefix("/"+given, next).ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), userKey{}, who)))
}

// identify returns a request's user and their handler, which is nil if the request is refused.
func (g guard) identify(r *http.Request, given string) (user, http.Handler) {
	if crossOrigin(r) {
		return user{}, nil
	}
	if subtle.ConstantTimeCompare([]byte(given), []byte(g.secret)) == 1 && r.Host == g.host {
		return user{}, g.admitted
	}

	// A journalist's tunnel may begin at any loopback address. A name is never accepted, because
	// another site can point its own name at this machine.
	if at, err := netip.ParseAddrPort(r.Host); err != nil || !at.Addr().IsLoopback() {
		return user{}, nil
	}
	switch journalist, err := g.authenticate(given); {
	case err == nil:
		return user{journalist: journalist, token: given}, g.admitted
	case errors.Is(err, messenger.ErrRevoked):
		return user{token: given}, g.revoked
	}
	return user{}, nil
}

// crossOrigin reports whether a browser says that another origin made the request.
// Another port of this machine is another origin. Programs send neither header.
func crossOrigin(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	site := r.Header.Get("Sec-Fetch-Site")
	return (origin != "" && origin != "http://"+r.Host) || (site != "" && site != "same-origin" && site != "none")
}
