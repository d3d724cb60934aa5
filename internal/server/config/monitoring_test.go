package config

import (
	"strings"
	"testing"
)

func TestProfilesStayOnLoopback(t *testing.T) {
	for address, allowed := range map[string]bool{
		"": true, "127.0.0.1:6060": true, "[::1]:6060": true,
		":6060": false, "0.0.0.0:6060": false, "[::]:6060": false, "10.0.0.1:6060": false, "localhost:6060": false, "127.0.0.1": false,
	} {
		if err := (File{Profile: address}).checkMonitoring(); (err == nil) != allowed {
			t.Errorf("%q: %v", address, err)
		}
	}
}

func TestLogger(t *testing.T) {
	var out strings.Builder
	log, _ := File{LogLevel: "warn", LogFormat: "json"}.Logger(&out)
	log.Info("quiet")
	log.Warn("loud")
	if text := out.String(); strings.Contains(text, "quiet") || !strings.Contains(text, `"msg":"loud"`) {
		t.Error(text)
	}
	for _, f := range []File{{LogLevel: "loud"}, {LogFormat: "xml"}, {Metrics: "9100"}} {
		if f.checkMonitoring() == nil {
			t.Errorf("%+v was accepted", f)
		}
	}
}
