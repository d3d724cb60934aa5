package xorscan

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"slices"
	"testing"
)

func TestEveryKernelMatchesASimpleScan(t *testing.T) {
	matrices := []Matrix{NewMatrix(128), NewMatrix(64)}
	rows := make([][RowSize]byte, 192)
	for i := range rows {
		rand.Read(rows[i][:])
		cut := i * 41
		matrices[i/128].Put(i%128, cut, rows[i][cut:])
		matrices[i/128].Put(i%128, 0, rows[i][:cut])
		var got [RowSize]byte
		matrices[i/128].Get(i%128, &got)
		if got != rows[i] {
			t.Fatalf("row %d changed in the matrix", i)
		}
	}

	vectors := [][]byte{bytes.Repeat([]byte{0xff}, 24), make([]byte, 24)}
	for range 15 {
		v := make([]byte, 24)
		rand.Read(v)
		vectors = append(vectors, v)
	}
	want := make([][RowSize]byte, len(vectors))
	for v, vector := range vectors {
		for i := range rows {
			if vector[i/8]>>(i%8)&1 == 1 {
				subtle.XORBytes(want[v][:], want[v][:], rows[i][:])
			}
		}
	}
	for _, k := range scanners() {
		if !slices.Equal(k.scan(nil, [][]byte{nil}), make([][RowSize]byte, 1)) {
			t.Errorf("%s is wrong for an empty table", k.name)
		}
		for _, n := range []int{0, 1, 4, 8, 9, 17} {
			if !slices.Equal(k.scan(matrices, vectors[:n]), want[:n]) {
				t.Errorf("%s is wrong for %d vectors", k.name, n)
			}
		}
	}
}

// BenchmarkScan scans a full table. Vectors of zeros, of ones and of random bits should take the same time.
func BenchmarkScan(b *testing.B) {
	const rows = 16384
	m := NewMatrix(rows)
	var row [RowSize]byte
	for i := range rows {
		rand.Read(row[:])
		m.Put(i, 0, row[:])
	}
	bits := map[string][]byte{"zeros": make([]byte, rows/8), "ones": bytes.Repeat([]byte{0xff}, rows/8), "random": row[:rows/8]}
	for _, k := range scanners() {
		for _, c := range []struct {
			batch int
			bits  string
		}{{1, "random"}, {16, "random"}, {64, "random"}, {256, "random"}, {256, "zeros"}, {256, "ones"}} {
			b.Run(fmt.Sprintf("%s/%d/%s", k.name, c.batch, c.bits), func(b *testing.B) {
				vectors := slices.Repeat([][]byte{bits[c.bits]}, c.batch)
				for b.Loop() {
					k.scan([]Matrix{m}, vectors)
				}
				b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*c.batch), "ms/vector")
			})
		}
	}
}
