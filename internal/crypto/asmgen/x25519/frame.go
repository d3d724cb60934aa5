package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// An element is a number modulo p = 2^255-19 in each 64-bit lane. Its limbs are
// registers or memory.
type element []operand.Op

// A frame moves elements between registers, arguments and a function's stack.
type frame struct {
	limbs, lanes int
	register     func() reg.VecVirtual
	move         func(...operand.Op)

	base        reg.Register // aligned to a vector
	slots, used int
}

func (f *frame) vector() int { return 8 * f.lanes } // bytes

// open reserves stack space for the given number of elements.
func (f *frame) open(slots int) {
	f.base, f.slots, f.used = build.GP64(), slots, 0
	build.LEAQ(build.AllocLocal((f.limbs*slots+1)*f.vector()).Offset(f.vector()-1), f.base)
	build.ANDQ(operand.I8(-f.vector()), f.base)
}

// slot returns an unused element of the frame.
func (f *frame) slot() element {
	f.used++
	if f.used > f.slots {
		panic("the frame is too small")
	}
	return f.spaced(f.base, f.used-1, f.vector())
}

// An argument's limbs have this many lanes. A function with fewer is called once for each part of them.
const argumentLanes = 8

// at is the i'th of the elements that an argument points to.
func (f *frame) at(pointer reg.Register, i int) element { return f.spaced(pointer, i, 8*argumentLanes) }

func (f *frame) spaced(pointer reg.Register, i, stride int) (e element) {
	for k := range f.limbs {
		e = append(e, operand.Mem{Base: pointer, Disp: (f.limbs*i + k) * stride})
	}
	return e
}

// apply emits an instruction into a new register.
func (f *frame) apply(op func(...operand.Op), in ...operand.Op) operand.Op {
	out := f.register()
	op(append(in, out)...)
	return out
}

func (f *frame) zero() operand.Op {
	z := f.register()
	build.VXORPS(z, z, z) // avo takes VPXORQ to read z
	return z
}

// fill returns an element with one given first limb, and one given value in all its
// other limbs.
func (f *frame) fill(first, rest operand.Op) element {
	e := element{first}
	for len(e) < f.limbs {
		e = append(e, rest)
	}
	return e
}

func (f *frame) load(a element) (r element) {
	for _, limb := range a {
		if operand.IsMem(limb) {
			limb = f.apply(f.move, limb)
		}
		r = append(r, limb)
	}
	return r
}

func (f *frame) store(dst, a element) element {
	for i, limb := range f.load(a) {
		f.move(limb, dst[i])
	}
	return dst
}

// keep moves an element to the stack frame, since avo does not spill registers.
func (f *frame) keep(a element) element { return f.store(f.slot(), a) }

// each applies an instruction limb by limb, as in "a op b".
func (f *frame) each(op func(...operand.Op), a, b element) (r element) {
	for i, limb := range f.load(a) {
		r = append(r, f.apply(op, b[i], limb))
	}
	return r
}

// finish clears the stack frame, whose contents depend on secret scalars.
func (f *frame) finish() {
	z := f.zero()
	for i := range f.used {
		f.store(f.spaced(f.base, i, f.vector()), f.fill(z, z))
	}
	build.VZEROUPPER()
	build.RET()
}
