//go:build !purego

package sigcheck

import (
	"encoding/binary"
	"sync"
	"unsafe"

	field "github.com/cloudflare/circl/math/fp25519"
	"golang.org/x/sys/cpu"
)

// With AVX-512's 52-bit multiplier, eight signatures take a little longer than two
// would in turn, so a proof's votes are checked side by side.
const lanes, worthLanes = 8, 3

var hasLanes = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// elements is a field element in each lane, as five limbs that are 51 bits apart.
// A limb is always below 2⁵², and below 2⁵¹ + 2¹⁵ unless it comes from gather.
type elements [5][lanes]uint64

// Results may overwrite arguments.

//go:noescape
func mul(z, x, y *elements)

// addSub takes no y that comes straight from gather.
//
//go:noescape
func addSub(sum, difference, x, y *elements)

// swap exchanges the lanes whose bits are set.
//
//go:noescape
func swap(x, y *elements, where uint8)

// gather reads the field at that offset in each addend.
//
//go:noescape
func gather(z *elements, from *[lanes]*addend, offset uintptr)

//go:noescape
func prefetch(from *[lanes]*addend)

// lane returns one of the elements.
func (e *elements) lane(i int) (out field.Elt) {
	var limbs [5]uint64
	for limb := range limbs {
		limbs[limb] = e[limb][i]
	}
	for limb := range 4 { // the last keeps its 52nd bit, for which there is room
		limbs[limb+1] += limbs[limb] >> 51
		limbs[limb] &= 1<<51 - 1
	}
	for word := range 4 {
		binary.LittleEndian.PutUint64(out[8*word:], limbs[word]>>(13*word)|limbs[word+1]<<(51-13*word))
	}
	return out
}

// points is a point in each lane, and room to work. Its formulas are those of type point.
type points struct{ x, y, z, t, e, f, g, h, spare elements }

// On the heap they start on a cache line, which on the stack they would not.
var pointsPool = sync.Pool{New: func() any { return new(points) }}

// A step is what to add in each lane.
type step struct {
	addends  [lanes]*addend
	negative uint8
}

func (p *points) add(s *step) {
	gather(&p.h, &s.addends, unsafe.Offsetof(addend{}.sum))
	gather(&p.e, &s.addends, unsafe.Offsetof(addend{}.difference))
	gather(&p.f, &s.addends, unsafe.Offsetof(addend{}.product))
	swap(&p.h, &p.e, s.negative)
	addSub(&p.y, &p.x, &p.y, &p.x)
	mul(&p.f, &p.f, &p.t)
	mul(&p.h, &p.h, &p.y)
	mul(&p.e, &p.e, &p.x)
	addSub(&p.g, &p.f, &p.z, &p.f)
	addSub(&p.h, &p.e, &p.h, &p.e)
	swap(&p.g, &p.f, s.negative)
	p.complete()
}

func (p *points) double() {
	addSub(&p.e, &p.spare, &p.x, &p.y)
	mul(&p.h, &p.x, &p.x)
	mul(&p.g, &p.y, &p.y)
	mul(&p.f, &p.z, &p.z)
	mul(&p.e, &p.e, &p.e)
	addSub(&p.h, &p.g, &p.h, &p.g)
	addSub(&p.f, &p.spare, &p.f, &p.f)
	addSub(&p.spare, &p.e, &p.h, &p.e)
	addSub(&p.f, &p.spare, &p.f, &p.g)
	p.complete()
}

func (p *points) complete() {
	mul(&p.x, &p.e, &p.f)
	mul(&p.y, &p.g, &p.h)
	mul(&p.t, &p.e, &p.h)
	mul(&p.z, &p.f, &p.g)
}

func (p *points) lane(i int) point { return point{p.x.lane(i), p.y.lane(i), p.z.lane(i), p.t.lane(i)} }

// evaluate appends the value of each sum to values.
func evaluate(values []point, sums []sum) []point {
	for hasLanes && len(sums) >= worthLanes {
		n := min(len(sums), lanes)
		p := pointsPool.Get().(*points)
		p.evaluate(sums[:n])
		for i := range n {
			values = append(values, p.lane(i))
		}
		pointsPool.Put(p)
		sums = sums[n:]
	}
	return evaluateInTurn(values, sums)
}

// evaluate works out a sum in each lane.
func (p *points) evaluate(sums []sum) {
	var steps [columns * sumCombs]step
	for i := range steps {
		for lane := range lanes {
			addend, flip := sums[min(lane, len(sums)-1)].term(i%sumCombs, columns-1-i/sumCombs) // spare lanes repeat the last
			steps[i].addends[lane] = addend
			steps[i].negative |= flip & (1 << lane)
		}
	}
	ones := elements{{1, 1, 1, 1, 1, 1, 1, 1}}
	p.x, p.y, p.z, p.t = elements{}, ones, ones, elements{}
	for i := range steps {
		prefetch(&steps[min(i+2, len(steps)-1)].addends) // tables are seldom in the processor's cache
		if i > 0 && i%sumCombs == 0 {
			p.double()
		}
		p.add(&steps[i])
	}
}
