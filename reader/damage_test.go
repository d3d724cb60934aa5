package reader_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/reader"
)

// written returns a disk on which a reader has run.
func written(t *testing.T, w *gw.World) *disk {
	d := newDisk()
	_, stop := start(t, w, d)
	after(w, 2)
	stop()
	return d
}

func handover(w *gw.World, d *disk) *vault.Call {
	r := nt.Must(reader.New(&reader.Config{Network: w.Net.Text(), Storage: d}))
	return nt.Must(vault.ParseCall(r.Handover()))
}

func TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWholeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const sector = 4096
		w := gw.New(t, 1)
		whole := written(t, w)
		want := handover(w, whole).State
		random := rand.New(rand.NewPCG(1, 2))

		for try := range 50 {
			copies := [2][]byte{bytes.Clone(whole.records["vault.1"]), bytes.Clone(whole.records["vault.2"])}
			for i, place := range random.Perm(14)[:2+random.IntN(12)] {
				damaged := copies[i%2][2*place*sector:][:sector]
				if random.IntN(2) == 0 {
					clear(damaged)
				} else {
					damaged[random.IntN(sector)] ^= 1 << random.IntN(8)
				}
			}
			if short := random.IntN(4); short < len(copies) {
				copies[short] = copies[short][:30*sector]
			}

			d := whole.clone()
			d.records["vault.1"], d.records["vault.2"] = copies[0], copies[1]
			if got := handover(w, d); got.Damaged || !bytes.Equal(got.State, want) {
				t.Fatalf("try %d was not mended", try)
			}
		}
	})
}

func TestCopiesThatHaveLostNeighbouringBlocksMakeAWholeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const block = 4096
		w := gw.New(t, 1)
		whole := written(t, w)
		want := handover(w, whole).State

		for border := block; border < vault.Size; border += block {
			for _, names := range [][2]string{{"vault.1", "vault.2"}, {"vault.2", "vault.1"}} {
				before, behind := bytes.Clone(whole.records[names[0]]), bytes.Clone(whole.records[names[1]])
				clear(before[border-block : border])
				clear(behind[border : border+block])
				if border/block%2 == 0 {
					behind = behind[:border]
				}

				d := whole.clone()
				d.records[names[0]], d.records[names[1]] = before, behind
				if got := handover(w, d); got.Damaged || !bytes.Equal(got.State, want) {
					t.Fatalf("%s was damaged before byte %d, and %s from there on, which was not mended", names[0], border, names[1])
				}
			}
		}
	})
}

func TestCopiesThatHaveBeenEmptiedAreNoFirstWrite(t *testing.T) {
	for _, left := range []int{0, 5000} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			d := written(t, w)
			d.records["vault.1"] = d.records["vault.1"][:left]
			delete(d.records, "vault.2")

			r, stop := start(t, w, d)
			after(w, 5)
			stop()
			if !r.Status().VaultDamaged || len(d.records["vault.1"]) != left {
				t.Errorf("a vault of which %d bytes were left was silently replaced", left)
			}
		})
	}
}

func TestAVaultThatCannotBeMendedIsReportedAndKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := written(t, w)
		damaged := bytes.Clone(d.records["vault.1"])
		clear(damaged[4096:8192])
		d.records["vault.1"], d.records["vault.2"] = damaged, damaged

		r, stop := start(t, w, d)
		after(w, 5)
		stop()
		wantRounds(t, w, 2, 4, 5)
		if !r.Status().VaultDamaged || !handover(w, d).Damaged {
			t.Error("the damage is not reported in this visit and the next")
		}
		if !bytes.Equal(d.records["vault.1"], damaged) || !bytes.Equal(d.records["vault.2"], damaged) {
			t.Error("the copies were overwritten")
		}
	})
}

func TestAFirstWriteThatWasCutShortIsNoDamage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		d := newDisk()
		d.records["vault.1"] = written(t, w).records["vault.1"][:5000]
		if handover(w, d).Damaged {
			t.Error("a vault that was never stored is called damaged")
		}
	})
}
