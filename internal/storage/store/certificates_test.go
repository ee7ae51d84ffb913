package store_test

import (
	"fmt"
	"reflect"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
)

func TestACertificateOutlastsCompactionAndARebuildAndGoesWithItsRevision(t *testing.T) {
	onBoth(t, store.Options{MaxBytes: 8 << 20}, func(t *testing.T, w *world, r *rig) {
		var commits []commit
		for i := range 60 {
			c := w.commit(fmt.Sprint("page", i), 1, 30<<10)
			wantError(t, r.SetCertificate(w.cohort.Certify(c.Proof())), store.ErrNotFound)
			check(r.write(c))
			check(r.SetCertificate(w.cohort.Certify(c.Proof())))
			commits = append(commits, c)
		}
		before := r.Usage().Bytes
		for i, c := range commits {
			switch i % 3 {
			case 1:
				check(r.Remove(c.Ref()))
			case 2:
				check(r.write(w.commit(c.proposal().Name, 2, 0, keepFrom(2))))
			}
			if i%3 > 0 {
				wantError(t, errorOf(r.Certificate(c.Ref())), store.ErrNotFound)
			}
		}
		if check(r.settle()); r.Usage().Bytes > before*3/4 {
			t.Fatalf("compaction has left %d of %d bytes", r.Usage().Bytes, before)
		}
		for _, again := range []func(){func() {}, r.reopen, r.rebuild} {
			again()
			for i := 0; i < len(commits); i += 3 {
				if got, err := r.Certificate(commits[i].Ref()); !reflect.DeepEqual(got, w.cohort.Certify(commits[i].Proof())) {
					t.Fatalf("number %d is %+v: %v", i, got, err)
				}
			}
		}
	})
}

func TestADamagedCertificateIsDroppedAndCostsNothingElse(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		c := w.commit("atlas", 1, 100)
		cert, id := w.cohort.Certify(c.Proof()), r.ID()
		check(r.write(c))
		check(r.SetCertificate(cert))
		r.reopen()
		r.corrupt(cert.Acks.Signatures[0][:])
		wantError(t, errorOf(r.Certificate(c.Ref())), store.ErrCorrupt)
		equal(t, "that it has one", must(r.HasCertificate(c.Ref())), false)
		equal(t, "the id", r.ID(), id)
		r.mustHave(c)
	})
}
