package sigcheck

import field "github.com/cloudflare/circl/math/fp25519"

// Nothing in this file takes constant time, and none of it sees a secret.

var (
	one = field.Elt{1}

	// curveD is the d of the curve -x² + y² = 1 + dx²y², which is -121665/121666.
	curveD = field.Elt{
		0xa3, 0x78, 0x59, 0x13, 0xca, 0x4d, 0xeb, 0x75, 0xab, 0xd8, 0x41, 0x41, 0x4d, 0x0a, 0x70, 0x00,
		0x98, 0xe8, 0x79, 0x77, 0x79, 0x40, 0xc7, 0x8c, 0x73, 0xfe, 0x6f, 0x2b, 0xee, 0x6c, 0x03, 0x52,
	}

	half = func() (h field.Elt) {
		field.Inv(&h, &field.Elt{2})
		return h
	}()
)

// A point is (x/z, y/z), with t = xy/z. The formulas for it are those of
// Hisil, Wong, Carter and Dawson (2008), which have no special cases.
type point struct{ x, y, z, t field.Elt }

var identity = point{y: one, z: one}

// An addend is a point in the form that is cheapest to add: (y+x)/2, (y-x)/2 and dxy.
type addend struct{ sum, difference, product field.Elt }

// addend requires that p is normalized.
func (p *point) addend() addend {
	a := addend{sum: p.y, difference: p.x}
	field.AddSub(&a.sum, &a.difference)
	field.Mul(&a.sum, &a.sum, &half)
	field.Mul(&a.difference, &a.difference, &half)
	field.Mul(&a.product, &p.x, &p.y)
	field.Mul(&a.product, &a.product, &curveD)
	return a
}

// add adds q to p, or subtracts it.
func (p *point) add(q *addend, subtract bool) {
	var e, h, c field.Elt
	sum, difference, g, f := &q.sum, &q.difference, &p.z, &c
	if subtract {
		sum, difference, g, f = difference, sum, f, g
	}
	field.AddSub(&p.y, &p.x)
	field.Mul(&h, &p.y, sum)
	field.Mul(&e, &p.x, difference)
	field.Mul(&c, &p.t, &q.product)
	field.AddSub(&h, &e)
	field.AddSub(&p.z, &c)
	p.complete(&e, f, g, &h)
}

func (p *point) double() {
	var e, f, g, h field.Elt
	field.Add(&e, &p.x, &p.y)
	field.Sqr(&h, &p.x)
	field.Sqr(&g, &p.y)
	field.Sqr(&f, &p.z)
	field.Sqr(&e, &e)
	field.AddSub(&h, &g)
	field.Add(&f, &f, &f)
	field.Sub(&e, &h, &e)
	field.Add(&f, &f, &g)
	p.complete(&e, &f, &g, &h)
}

// complete sets p to (e/g, h/f). It sets z last, so f or g may be z.
func (p *point) complete(e, f, g, h *field.Elt) {
	field.Mul(&p.x, e, f)
	field.Mul(&p.y, g, h)
	field.Mul(&p.t, e, h)
	field.Mul(&p.z, f, g)
}

// normalize makes every z one, with a single inversion.
func normalize(points []point) {
	if len(points) == 0 {
		return
	}
	product := one
	for i := range points {
		points[i].t = product // of the z before it
		field.Mul(&product, &product, &points[i].z)
	}
	field.Inv(&product, &product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		var inverse field.Elt
		field.Mul(&inverse, &product, &p.t)
		field.Mul(&product, &product, &p.z)
		field.Mul(&p.x, &p.x, &inverse)
		field.Mul(&p.y, &p.y, &inverse)
		field.Mul(&p.t, &p.x, &p.y)
		p.z = one
	}
}

// encode returns the canonical encoding of a normalized point.
func (p *point) encode() [32]byte {
	x, y := p.x, p.y
	field.Modp(&x)
	field.Modp(&y)
	y[31] |= x[0] << 7
	return y
}

// decode accepts canonical encodings only.
func decode(encoding [32]byte) (point, bool) {
	p := point{y: encoding, z: one}
	p.y[31] &= 0x7f
	var u, v field.Elt // x² = u/v
	field.Sqr(&u, &p.y)
	field.Mul(&v, &u, &curveD)
	field.Sub(&u, &u, &one)
	field.Add(&v, &v, &one)
	if !field.InvSqrt(&p.x, &u, &v) {
		return p, false
	}
	if p.encode() != encoding {
		field.Neg(&p.x, &p.x)
	}
	field.Mul(&p.t, &p.x, &p.y)
	return p, p.encode() == encoding
}
