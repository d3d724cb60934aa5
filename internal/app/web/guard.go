package web

import (
	"crypto/rand"
	"crypto/subtle"
	"net/http"
	"strings"
)

// policy lets the page load its own files and call its own server, and nothing
// else. Trusted types make the browser refuse to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// guard admits a request only if the first element of its path is the secret and no other site
// sent it, and strips that element. Any other request gets the same plain 404, so a probe does
// not learn that this is deaddrop.
//
// The secret is not a cookie, because a browser sends cookies to every port of a host.
//
// Each response carries a random Proof header that no request contains. A process that takes
// the port after us receives the secret, but cannot impersonate us without the proof.
func guard(host, secret string, next http.Handler) http.Handler {
	next = http.StripPrefix("/"+secret, next)
	proof := rand.Text()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Cache-Control", "no-store")
		h.Set("X-Content-Type-Options", "nosniff")
		given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || r.Host != host || crossOrigin(r) {
			http.NotFound(w, r)
			return
		}
		if r.URL.Path == "/"+secret {
			http.Redirect(w, r, r.URL.Path+"/", http.StatusSeeOther)
			return
		}
		h.Set("Proof", proof)
		h.Set("Content-Security-Policy", policy)
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("X-DNS-Prefetch-Control", "off")
		next.ServeHTTP(w, r)
	})
}

// crossOrigin reports whether a browser says that another origin made the request.
// Another port of this machine is another origin. Programs send neither header.
func crossOrigin(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	site := r.Header.Get("Sec-Fetch-Site")
	return (origin != "" && origin != "http://"+r.Host) || (site != "" && site != "same-origin" && site != "none")
}
