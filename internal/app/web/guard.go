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

// guard passes on, without its first path element, a request that has the
// secret there and that no other site sent. Any other gets the same bare 404,
// so a probe does not learn that this is deaddrop.
//
// The secret is no cookie, because a browser sends those to every port.
//
// Each answer has a proof that no request repeats. Whoever takes the port after
// us is sent the secret, but cannot pass for us without the proof.
func guard(host, secret string, next http.Handler) http.Handler {
	next = http.StripPrefix("/"+secret, next)
	proof := rand.Text()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Cache-Control", "no-store")
		h.Set("X-Content-Type-Options", "nosniff")
		given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 || r.Host != host || foreign(r) {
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

// foreign reports whether a browser says that another origin made the request.
// Another port of this machine is another origin. Programs send neither header.
func foreign(r *http.Request) bool {
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return origin != "" && origin != "http://"+r.Host || site != "" && site != "same-origin" && site != "none"
}
