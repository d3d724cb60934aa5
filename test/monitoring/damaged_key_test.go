//go:build cluster

package monitoring

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/status"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
)

func TestStatusShowsAGatewayWithADamagedKeyFile(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.start()
	gateway := b.node("gateway0.p1")
	b.must(os.Truncate(nt.Must(config.Load(gateway.Config())).Key, 10))
	b.await(func() error {
		answer := nt.Must(http.Get("http://" + gateway.File.Metrics + "/readyz"))
		answer.Body.Close()
		if answer.StatusCode == http.StatusOK {
			return errors.New("the gateway has not noticed the damage")
		}
		return nil
	})

	b.sees(1, "the gateway's damaged file", func(v status.View) bool {
		return slices.ContainsFunc(v.Nodes, func(n status.Node) bool {
			return n.ID == gateway.ID && n.State == status.Waiting && n.Detail == "for "+health.ValidFiles
		})
	})
}
