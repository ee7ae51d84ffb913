package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// The gang works on messages by reflection, so it also tampers with fields that are added after it was written.

// A memory holds every part of every message that the gang has seen, by type, the latest last.
type memory struct {
	parts    map[reflect.Type][]reflect.Value
	contents map[proof.Hash][]byte // by content root
}

func newMemory() memory {
	return memory{parts: make(map[reflect.Type][]reflect.Value), contents: make(map[proof.Hash][]byte)}
}

// remembered is how many parts of each type a memory holds.
const remembered = 48

func (m *memory) learn(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			m.learn(v.Elem())
		}
	case reflect.Slice:
		if data, ok := v.Interface().([]byte); ok {
			m.contents[proof.ContentRoot(data)] = data
			return
		}
		for i := range min(v.Len(), 8) {
			m.learn(v.Index(i))
		}
	case reflect.Struct:
		parts := append(m.parts[v.Type()], v)
		if len(parts) > remembered {
			parts = slices.Delete(parts, remembered/4, remembered/4+1) // the oldest stay, since they are the most out of date
		}
		m.parts[v.Type()] = parts
		for _, field := range fields(v) {
			m.learn(field)
		}
	}
}

func fields(v reflect.Value) (exported []reflect.Value) {
	for i := range v.NumField() {
		if v.Type().Field(i).IsExported() {
			exported = append(exported, v.Field(i))
		}
	}
	return exported
}

// A tampering is one liar's work on one message. Its plan decides where and how, and starts
// from the same seed each time that a move is made, so that a liar can tell one lie for ever.
type tampering struct {
	*gang
	liar *peer
	plan *rand.Rand
}

func choose[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// change alters one thing in v. It writes only to v itself and to fresh copies of what v refers to, which may be in the memory.
func (t tampering) change(v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int32, reflect.Int64:
		v.SetInt(choose(t.plan, 0, v.Int()+1, v.Int()/2, math.MaxInt64>>(64-v.Type().Bits())))
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(t.number(v.Uint()))
	case reflect.String:
		v.SetString(t.falseAddress())
	case reflect.Array:
		if _, isKey := v.Interface().(proof.Key); isKey {
			v.Set(reflect.ValueOf(pick(t.world, t.peers...).id))
		} else if v.Len() > 0 {
			t.change(v.Index(t.plan.IntN(v.Len())))
		}
	case reflect.Pointer:
		fresh := reflect.New(v.Type().Elem())
		switch dice := t.plan.IntN(4); {
		case v.IsNil() || dice == 0:
			t.invent(fresh.Elem(), 0)
		case dice == 1:
			fresh = reflect.Zero(v.Type())
		default:
			fresh.Elem().Set(v.Elem())
			t.change(fresh.Elem())
		}
		v.Set(fresh)
	case reflect.Slice:
		t.changeList(v)
	case reflect.Struct:
		if all := fields(v); len(all) > 0 && t.plan.IntN(8) > 0 {
			t.change(t.tempting(all))
		} else {
			t.invent(v, 0)
		}
	}
}

// tempting chooses a field. A list or an optional part leaves more room for a lie than a number does,
// and most of all one that the truth leaves out, since honest runs seldom try what comes of it.
func (t tampering) tempting(fields []reflect.Value) reflect.Value {
	for _, f := range fields {
		if f.Type() == reflect.TypeFor[wire.Advice]() { // its list is as tempting as one of the message's own
			fields = append(fields, f.FieldByName("Holders"))
		}
	}
	unused := slices.DeleteFunc(slices.Clone(fields), func(f reflect.Value) bool {
		return !(f.Kind() == reflect.Slice && f.Len() == 0 || f.Kind() == reflect.Pointer && f.IsNil())
	})
	if t.plan.IntN(3) == 0 && len(unused) > 0 {
		return choose(t.plan, unused...)
	}
	first, second := choose(t.plan, fields...), choose(t.plan, fields...)
	if first.Kind() == reflect.Slice || first.Kind() == reflect.Pointer {
		return first
	}
	return second
}

func (t tampering) changeList(v reflect.Value) {
	n := v.Len()
	v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, n), v))
	switch dice := t.plan.IntN(6); {
	case n == 0 || dice == 0:
		n = choose(t.plan, 1, 3, t.genesis.CohortSize, t.genesis.CohortSize, wire.MaxPieces)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		each := t.plan.Uint64()
		for i := range n {
			t.replanned(each).invent(v.Index(i), i)
		}
	case dice == 1:
		v.Set(v.Slice(0, choose(t.plan, 0, n/2, n-1)))
	case dice == 2 || v.Type().Elem().Kind() == reflect.Uint8:
		t.change(v.Index(choose(t.plan, 0, n-1)))
	default:
		each := t.plan.Uint64()
		for i := range n {
			t.replanned(each).change(v.Index(i))
		}
	}
}

// spoilItem blanks or changes one item in one of a reply's lists, so that the caller has to make do with part of an answer.
func (t tampering) spoilItem(reply reflect.Value) {
	lists := slices.DeleteFunc(fields(reply), func(f reflect.Value) bool { return f.Kind() != reflect.Slice || f.Len() == 0 })
	if len(lists) == 0 {
		return
	}
	list := choose(t.plan, lists...)
	if item := list.Index(t.plan.IntN(list.Len())); t.plan.IntN(2) == 0 {
		item.SetZero()
	} else {
		t.change(item)
	}
}

func (t tampering) replanned(seed uint64) tampering {
	t.plan = rand.New(rand.NewPCG(seed, 0))
	return t
}

func (t tampering) number(was uint64) uint64 {
	return choose(t.plan, 0, was+1, was-1, 2*was, was+uint64(time.Minute.Microseconds()), 1<<62+was, 1<<63, 1<<63, math.MaxUint64)
}

func (t tampering) falseAddress() string {
	return choose(t.plan, "nowhere", fmt.Sprint("nowhere", t.rand.Uint32()))
}

// invent fills v, which is item i of a list, with something that the gang has seen or can sign or make up.
func (t tampering) invent(v reflect.Value, i int) {
	switch p := v.Addr().Interface().(type) {
	case *proof.Contact:
		*p = t.contact(i)
		return
	case *wire.PieceSet:
		*p = 1 << choose(t.plan, 0, i%wire.MaxPieces)
		return
	case *proof.Proposal:
		if t.plan.IntN(3) > 0 && t.forge(&p.Bid) {
			t.recall(reflect.ValueOf(&p.Change).Elem())
			if t.plan.IntN(3) == 0 {
				p.Change = t.makeUpChange()
			}
			p.Sign(grantee())
			return
		}
	case *proof.Reservation:
		if t.plan.IntN(3) > 0 && t.forge(&p.Bid) {
			p.Sign(grantee())
			return
		}
	}
	switch {
	case v.Kind() == reflect.Struct && t.recall(v):
	case v.Kind() == reflect.Struct:
		for _, field := range fields(v) {
			t.invent(field, i)
		}
	case v.CanInt():
		v.SetInt(int64(choose(t.plan, 0, i)))
	case v.Kind() == reflect.Pointer && t.plan.IntN(2) == 0:
	default:
		t.change(v)
	}
}

// recall sets v to something of its type that the gang has seen, most often the latest that a client has sent.
func (t tampering) recall(v reflect.Value) bool {
	parts := t.parts[v.Type()]
	if sent := t.sent.parts[v.Type()]; t.plan.IntN(4) > 0 && len(sent) > 0 {
		parts = sent
	}
	if len(parts) > 0 {
		v.Set(choose(t.plan, parts[len(parts)-1], parts[len(parts)-1], pick(t.world, parts...)))
	}
	return len(parts) > 0
}

// contact names the liar, a member or any peer, at its true address or at a false one.
func (t tampering) contact(i int) proof.Contact {
	members := t.members(t.blocks[0])
	p := choose(t.plan, t.liar, members[i%len(members)], members[i%len(members)], pick(t.world, t.peers...))
	return proof.Contact{ID: p.id, Addrs: choose(t.plan, p.addrs, p.addrs, []string{t.falseAddress()})}
}

// forgeInto fills one of the places that a reply has for something that a writer has signed, and reports whether it has any.
func (t tampering) forgeInto(reply wire.Message) bool {
	places := slices.DeleteFunc(fields(reflect.ValueOf(reply).Elem()), func(f reflect.Value) bool {
		return f.Type() != reflect.TypeFor[*proof.Proposal]() && f.Type() != reflect.TypeFor[*proof.Reservation]()
	})
	if len(places) > 0 {
		place := choose(t.plan, places...)
		place.Set(reflect.New(place.Type().Elem()))
		t.invent(place.Elem(), 0)
	}
	return len(places) > 0
}

// forge makes a bid that is like one that the gang has seen, for the writer whose key it has.
func (t tampering) forge(bid *proof.Bid) bool {
	if !t.recall(reflect.ValueOf(bid).Elem()) {
		return false
	}
	bid.Grant = t.grant
	bid.Revision.Seq = choose(t.plan, bid.Revision.Seq-1, bid.Revision.Seq, t.number(bid.Revision.Seq), t.number(bid.Revision.Seq))
	return true
}

func (t tampering) makeUpChange() proof.Change {
	change, data := t.newChange()
	t.contents[change.Content], t.madeUp[change.ID] = data, true
	return change
}

// tidy makes the parts of a reply agree where the gang can, or most lies would be seen through at a glance.
func (t tampering) tidy(reply wire.Message) {
	switch r := reply.(type) {
	case *wire.Promise:
		if r.Pending != nil {
			r.Bytes = t.contents[r.Pending.Content]
		}
	case *wire.Head:
		if r.Copy != nil {
			p := &r.Copy.Proof.Proposal
			r.Revision, r.Hash, r.Size = p.Revision, p.Hash(), p.Size
		}
	}
}

// sendable returns a copy of m as the wire would carry it, or nil if it breaks one of the encoding's limits.
func sendable(m wire.Message) (carried wire.Message) {
	defer func() { _ = recover() }() // encoding panics on what it cannot express
	carried, _ = wire.Decode(wire.Append(nil, m))
	return carried
}
