package socks

import (
	"strings"
	"testing"
)

func TestAProxyInTheEnvironmentIsUsedOrRefused(t *testing.T) {
	const refused = "refused"
	for environment, want := range map[string]Proxy{
		"":                                     "",
		"ALL_PROXY= NO_PROXY=* GOPROXY=direct": "",
		"ALL_PROXY=socks5h://127.0.0.1:9050":   "127.0.0.1:9050",
		"https_proxy=SOCKS5://[::1]:9050/":     "[::1]:9050",
		"http_proxy=socks5://localhost":        "localhost:1080",
		"all_proxy=socks5h://127.0.0.1:9050 HTTPS_PROXY=socks5://127.0.0.1:9050 NO_PROXY=*": "127.0.0.1:9050",
		"ALL_PROXY=socks5h://127.0.0.1:9050 all_proxy=socks5h://127.0.0.1:9150":             refused,
		"ALL_PROXY=socks5h://127.0.0.1:9050 HTTPS_PROXY=http://127.0.0.1:8118":              refused,
		"LD_PRELOAD=/usr/lib/libjemalloc.so.2 PATH=/opt/libtorsocks":                        "",
		"LD_PRELOAD=/usr/lib/torsocks/libtorsocks.so":                                       refused,
		"LD_PRELOAD=libjemalloc.so.2:libproxychains.so.4":                                   refused,
		"ALL_PROXY=socks5h://127.0.0.1:1080 LD_PRELOAD=/usr/lib/libtsocks.so":               refused,
		"LD_PRELOAD=libdl.so.2:libdsocksd.so.0":                                             refused,
		"DYLD_INSERT_LIBRARIES=/opt/lib/torsocks/libtorsocks.dylib":                         refused,
		"HTTP_PROXY=127.0.0.1:8118":                                                         refused,
		"SOCKS_PROXY=socks4a://127.0.0.1:9050":                                              refused,
		"ALL_PROXY=socks5h://me:hunter2@127.0.0.1:9050":                                     refused,
		"ALL_PROXY=socks5h://":                                                              refused,
		"ALL_PROXY=socks5h://127.0.0.1:90500":                                               refused,
	} {
		got, err := FromEnvironment(strings.Fields(environment))
		if err != nil && got == "" && !strings.Contains(err.Error(), "hunter2") {
			got = refused
		}
		if got != want {
			t.Errorf("%s: got %q, %v; want %q", environment, got, err, want)
		}
	}
}
