package socks

import (
	"fmt"
	"net"
	"net/url"
	"strings"
)

// defaultPort is that of a proxy's URL that has none (RFC 1928, section 3).
const defaultPort = "1080"

// FromEnvironment returns the proxy that an environment, in the form of os.Environ, names for all programs, or
// "" if it names none. If that is a proxy that Dial cannot use, or there are two, or it loads a wrapper such as
// torsocks, it returns an error, and the caller must not connect: the user may believe that all traffic is hidden.
// NO_PROXY makes no exception.
func FromEnvironment(environment []string) (found Proxy, _ error) {
	var foundIn string
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		if wrapper := preloadedWrapper(name, value); wrapper != "" {
			return "", fmt.Errorf("%s loads %s, which cannot redirect deaddrop's connections", name, wrapper)
		}
		if !namesProxy(name) || value == "" {
			continue
		}

		p, ok := parseURL(value)
		if !ok { // the value is not quoted, because it may hold a password
			return "", fmt.Errorf("%s names a proxy that deaddrop cannot use, since it is not of the form socks5h://HOST:PORT, with no login", name)
		}
		if found != "" && p != found {
			return "", fmt.Errorf("%s and %s name different proxies", foundIn, name)
		}
		found = p
		foundIn = name
	}
	return found, nil
}

// wrappers send a program's connections through a proxy by replacing the C library's calls, which Go does not use.
var wrappers = []string{"torsocks", "tsocks", "proxychains", "dsocks"}

// preloadedWrapper returns the wrapper that a variable loads into each program, if any. Dante's socksify loads dsocks.
func preloadedWrapper(name, value string) string {
	if name != "LD_PRELOAD" && name != "DYLD_INSERT_LIBRARIES" {
		return ""
	}
	for _, wrapper := range wrappers {
		if strings.Contains(value, "lib"+wrapper) {
			return wrapper
		}
	}
	return ""
}

func namesProxy(variable string) bool {
	switch strings.ToUpper(variable) {
	case "ALL_PROXY", "HTTPS_PROXY", "HTTP_PROXY", "SOCKS_PROXY", "SOCKS5_PROXY":
		return true
	}
	return false
}

// parseURL treats socks5 like socks5h, so the proxy always resolves names. It refuses a
// login, because each connection needs one of its own.
func parseURL(text string) (Proxy, bool) {
	u, err := url.Parse(text)
	if err != nil || (u.Scheme != "socks5" && u.Scheme != "socks5h") || u.User != nil {
		return "", false
	}

	p := Proxy(u.Host)
	if u.Port() == "" {
		p = Proxy(net.JoinHostPort(u.Hostname(), defaultPort))
	}
	return p, p.Check() == nil
}
