package hot_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// village is a small town, in which a crowd needs few reads.
var village = plan{cohortMbit: 20, peers: 60, size: 512 << 10, seed: 1}

const pieces = 8

// wantQuick fails unless a crowd was served within the bound from two seconds after it came, and never failed or was given a stale revision.
func wantQuick(t *testing.T, visits []*visit) {
	t.Helper()
	all, later := latencies(visits, 0, time.Hour), latencies(visits, settled, time.Hour)
	if worst := all[len(all)-1]; worst == time.Hour || p99(later) > bound {
		t.Errorf("the slowest read took %v, and p99 was %v after the first %v", worst, p99(later), settled)
	}
}

func (w *town) ask(from, to proof.Contact, request wire.Message) error {
	_, err := rpc.Call[wire.Message](rpc.NewLink(w.t.Context(), street{w, from.ID}), to, request, 10*time.Second)
	return err
}

func (w *town) ref() proof.Ref { return w.newest.Load().Proof.Proposal.Ref() }

func (w *town) isHot() bool {
	return w.houses[w.members[0].ID].Withholds(&wire.Query{Block: w.ref().Block, MaxBytes: proof.MaxBlockBytes, TakesCaches: true})
}

func TestACrowdOfAnySizeIsServedQuicklyWhileItsBlockIsRewritten(t *testing.T) {
	slow.EvenIfShort(t)
	for _, times := range []float64{0.5, 1, 4} {
		inTown(t, village, func(w *town) {
			w.spoil(time.Second)
			w.keepWriting(500 * time.Millisecond)
			wantQuick(t, w.crowd(times, 4*time.Second))
			if copies := float64(w.seeds.Load()) / pieces / float64(w.seq.Load()); copies > 3.5 {
				t.Errorf("at %v times its uplinks, the cohort sent %.1f copies of each revision to caches", times, copies)
			}
		})
	}
}

func TestEveryLargeCrowdIsServedQuicklyJustAfterCachesHaveDied(t *testing.T) {
	slow.Test(t)
	for i := 0; i < 20 && !t.Failed(); i++ {
		inTown(t, village, func(w *town) {
			w.spoil(time.Second)
			w.keepWriting(500 * time.Millisecond)
			wantQuick(t, w.crowd(4, 4*time.Second))
		})
	}
}

// Only a few such crowds meet several new caches at once, one of them with a dead parent.
func TestEveryCrowdIsServedQuicklyThoughACacheWaitsForItsPiece(t *testing.T) {
	slow.Test(t)
	for range 30 {
		inTown(t, village, func(w *town) {
			w.spoil(time.Second)
			w.keepWriting(500 * time.Millisecond)
			wantQuick(t, w.crowd(1, 4*time.Second))
		})
	}
}

func TestBlocksOfAnySizeAreCached(t *testing.T) {
	slow.EvenIfShort(t)
	for _, size := range []int{64 << 10, 150 << 10, proof.MaxBlockBytes} {
		inTown(t, plan{cohortMbit: 10, peers: 60, size: size}, func(w *town) {
			wantQuick(t, w.crowd(2, 3*time.Second))
		})
	}
}

func TestACrowdIsServedThoughTwoMembersAreDead(t *testing.T) {
	slow.EvenIfShort(t)
	inTown(t, village, func(w *town) {
		w.houses[w.members[0].ID].dead.Store(true)
		w.houses[w.members[2].ID].dead.Store(true) // which names caches for the same pieces
		w.keepWriting(time.Second)
		wantQuick(t, w.crowd(2, 4*time.Second))
	})
}

func TestTheNumberOfCachesFollowsTheCrowd(t *testing.T) {
	slow.EvenIfShort(t)
	caches := func(times float64) (count int) {
		inTown(t, plan{cohortMbit: 50, peers: 200, size: 512 << 10}, func(w *town) {
			w.crowd(times, 2*time.Second)
			count = w.caches()
		})
		return count
	}
	if none, few, many := caches(0.1), caches(1), caches(2.5); none > 0 || few == 0 || many < 2*few || many > 150 {
		t.Errorf("%d, %d and %d caches", none, few, many)
	}
}

func TestABlockGoesBackToItsCohortWhenTheCrowdHasGone(t *testing.T) {
	inTown(t, village, func(w *town) {
		if w.crowd(2, time.Second); !w.isHot() || w.write() == 0 {
			t.Fatal("the block is not hot, or a vote on it did not wait")
		}
		if w.houses[w.members[0].ID].Voted(&w.newest.Load().Proof.Proposal) > 0 {
			t.Error("a proposal that was sent again was held again")
		}
		if w.crowd(0.05, 5*time.Second); w.isHot() || w.write() > 0 {
			t.Error("the block is still hot")
		}
		w.crowd(0.01, 25*time.Second)
		fills := w.fills.Load()
		w.write()
		if time.Sleep(time.Second); w.fills.Load() > fills {
			t.Error("holders are still being filled")
		}
	})
}

func TestACohortServesTheCrowdItselfIfNobodyElseCan(t *testing.T) {
	for _, peers := range []int{0, 3, 20} {
		inTown(t, plan{cohortMbit: 20, peers: peers, size: 512 << 10}, func(w *town) {
			for _, peer := range w.others {
				w.houses[peer.ID].dead.Store(true)
			}
			if took := latencies(w.crowd(0.6, 5*time.Second), 0, time.Hour); p99(took) > 2*time.Second {
				t.Errorf("with %d other peers, p99 was %v", peers, p99(took))
			}
		})
	}
}

func TestOnlyAMemberCanMakeACacheFetch(t *testing.T) {
	inTown(t, village, func(w *town) {
		stranger, cache, fetch := w.others[0], w.others[1], &wire.FetchPiece{Ref: w.ref()}
		if err := w.ask(stranger, cache, &wire.Recruit{Ref: w.ref()}); !errors.Is(err, wire.ErrForbidden) {
			t.Errorf("a stranger recruited a cache: %v", err)
		}
		if err := w.ask(w.members[0], w.members[1], &wire.Recruit{Ref: w.ref()}); !errors.Is(err, wire.ErrForbidden) {
			t.Errorf("a member recruited another: %v", err)
		}
		if err := w.ask(stranger, cache, fetch); !errors.Is(err, wire.ErrMissing) || w.fills.Load() > 0 {
			t.Errorf("a stranger made a cache fetch: %v", err)
		}
		if err := errors.Join(w.ask(w.members[0], cache, &wire.Recruit{Ref: w.ref()}), w.ask(stranger, cache, fetch)); err != nil {
			t.Errorf("a recruited cache does not serve, although nobody further up its line was recruited: %v", err)
		}
	})
}

// A request that waits for a piece holds the place of a read, and a lying member can name a piece that never comes.
func TestAPieceThatNeverComesCannotTakeThePlacesOfReads(t *testing.T) {
	inTown(t, village, func(w *town) {
		cache, liar, waiting := w.houses[w.others[0].ID], w.members[0], 0
		w.houses[liar.ID].dead.Store(true)
		for seq := range uint64(8) {
			ref := proof.Ref{Block: w.ref().Block, Revision: proof.Revision{Seq: seq}}
			cache.Recruit(liar.ID, &wire.Recruit{Ref: ref})
			for range flow.MaxCalls[wire.Read] / 8 {
				if cache.Await(&wire.FetchPiece{Ref: ref}, func() {}) {
					waiting++
				}
			}
		}
		if waiting > flow.MaxCalls[wire.Read]/4 {
			t.Errorf("%d requests are waiting", waiting)
		}
		time.Sleep(time.Minute)
		if cache.Recruit(liar.ID, &wire.Recruit{Ref: w.ref()}); !cache.Await(&wire.FetchPiece{Ref: w.ref()}, func() {}) {
			t.Error("nobody may wait any more")
		}
	})
}

func TestQueriesAloneMakeNobodyFetchAnything(t *testing.T) {
	inTown(t, village, func(w *town) {
		w.keepWriting(500 * time.Millisecond)
		for range 2000 {
			street{town: w}.Go(w.members[0], &wire.Query{Block: w.ref().Block, TakesCaches: true}, time.Second, func(wire.Message, error) {})
			time.Sleep(time.Millisecond)
		}
		if !w.isHot() || w.fills.Load() > 0 {
			t.Errorf("hot is %v, and caches fetched %d pieces", w.isHot(), w.fills.Load())
		}
	})
}

func TestAGreedyMemberCannotPushOutWhatIsBeingRead(t *testing.T) {
	inTown(t, village, func(w *town) {
		cache, junk := w.others[0], w.ref()
		if err := w.ask(w.members[0], cache, &wire.Recruit{Ref: w.ref()}); err != nil {
			t.Fatal(err)
		}
		for range 10 {
			if err := w.ask(w.others[1], cache, &wire.FetchPiece{Ref: w.ref()}); err != nil || w.fills.Load() > 1 {
				t.Fatalf("the piece was fetched %d times: %v", w.fills.Load(), err)
			}
			for range 1000 {
				junk.Revision.Seq++
				w.houses[cache.ID].Recruit(w.members[1].ID, &wire.Recruit{Ref: junk, Index: 1})
				time.Sleep(time.Millisecond)
			}
		}
	})
}

// An auditor must see the member's own copy, however hot the block is.
func TestAnAuditorIsNotSentToTheCaches(t *testing.T) {
	inTown(t, village, func(w *town) {
		w.crowd(2, time.Second)
		member := w.houses[w.members[0].ID]
		query := func(takesCaches bool) *wire.Head {
			return member.Query(proof.Key{}, &wire.Query{Block: w.ref().Block, WithProof: true, MaxBytes: proof.MaxBlockBytes, TakesCaches: takesCaches}, w.member).(*wire.Head)
		}
		if head := query(true); len(head.Advice.Holders) == 0 || len(head.Copy.Bytes) > 0 {
			t.Fatal("the block is not hot")
		}
		if head := query(false); len(head.Advice.Holders) > 0 || len(head.Copy.Bytes) != w.size {
			t.Error("an auditor was sent to the caches")
		}
	})
}

func TestACacheKeepsToItsVolunteersLimit(t *testing.T) {
	inTown(t, village, func(w *town) {
		const seconds = 10
		cache := w.houses[w.others[0].ID]
		cache.line.Cap(1000) // so that only its shaper holds it back
		if err := w.ask(w.members[0], w.others[0], &wire.Recruit{Ref: w.ref()}); err != nil {
			t.Fatal(err)
		}
		for i := range seconds * 1000 {
			street{w, proof.Key{byte(i), 31: 1}}.Go(w.others[0], &wire.FetchPiece{Ref: w.ref()}, time.Minute, func(_ wire.Message, err error) {
				if err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if sent := float64(cache.read.Load()*wire.PieceBytes) / seconds; sent > cache.speed || sent < cache.speed/2 {
			t.Errorf("it sent %.0f bytes a second, with a limit of %.0f", sent, cache.speed)
		}
	})
}

func TestDeadCachesHoldUpAVoteOnlyForAWhile(t *testing.T) {
	inTown(t, village, func(w *town) {
		w.crowd(2, 3*time.Second)
		for _, peer := range w.others {
			w.houses[peer.ID].dead.Store(true)
		}
		began := time.Now()
		if held := w.write(); held == 0 || time.Since(began) > time.Second+townTrip {
			t.Errorf("the vote was held for %v, and the write took %v", held, time.Since(began))
		}
	})
}

func TestReadersWhomTheCohortCanCarryCostItOneCopyAndNoRoundTrip(t *testing.T) {
	slow.EvenIfShort(t)
	inTown(t, plan{cohortMbit: 50, peers: 60, size: proof.MaxBlockBytes, routeless: true, seed: 1}, func(w *town) {
		w.keepWriting(time.Second)
		first := w.crowd(0.3, 10*time.Second) // in which the guides come to hear of the holders
		w.fromMembers.Store(0)
		later := w.crowd(0.3, 10*time.Second)
		took := latencies(append(first, later...), 0, time.Hour)
		copies := float64(w.seeds.Load()) / wire.MaxPieces / float64(w.seq.Load())
		share := float64(w.fromMembers.Load()) / wire.MaxPieces / float64(len(later))
		if took[len(took)/2] > 3*townTrip || p99(took) > 250*time.Millisecond || copies > 1.2 || share > 0.5 {
			t.Errorf("p50 was %v and p99 %v; the cohort sent %.1f copies of each revision, and %.2f of the readers' pieces", took[len(took)/2], p99(took), copies, share)
		}
	})
}

func TestNoHolderIsFilledForABlockThatIsWrittenAsOftenAsItIsRead(t *testing.T) {
	inTown(t, village, func(w *town) {
		w.keepWriting(100 * time.Millisecond)
		if w.crowd(0.25, 8*time.Second); w.fills.Load() > 0 {
			t.Errorf("holders fetched %d pieces", w.fills.Load())
		}
	})
}

func TestMembersStopNamingHoldersThatLieOrAreDead(t *testing.T) {
	inTown(t, village, func(w *town) {
		w.spoil(0)
		w.crowd(1, 6*time.Second)
		for range 20 {
			var located wire.Located
			w.houses[w.members[0].ID].Locate(proof.Key{}, &wire.Locate{Block: w.ref().Block, ToRead: true}, &located)
			if len(located.Advice.Holders) != pieces {
				t.Errorf("%d holders are named", len(located.Advice.Holders))
			}
			for _, named := range located.Advice.Holders {
				if h := w.houses[named.ID]; h.lies.Load() || h.dead.Load() {
					t.Errorf("a holder is named that lies (%v) or is dead", h.lies.Load())
				}
			}
		}
	})
}

func TestHoldersSendNoPiecesThatANewRevisionLacks(t *testing.T) {
	inTown(t, plan{cohortMbit: 20, peers: 20, size: 512 << 10, routeless: true}, func(w *town) {
		sent := func() (pieces int64) {
			for _, h := range w.houses {
				pieces += h.read.Swap(0)
			}
			return pieces
		}
		w.crowd(0.5, 5*time.Second)
		w.size = 4 << 10
		w.write()
		time.Sleep(townTrip)
		before := sent()
		w.crowd(0.005, time.Second)
		if after := sent(); before < 10*pieces || after > 0 {
			t.Errorf("holders sent %d pieces before the block shrank, and %d after", before, after)
		}
	})
}

// This is the busiest block of the lab's home. Each further copy would take an eighth of the cohort's uplinks.
func TestABlockThatIsOftenRewrittenLeavesItsCohortAboutOnceForItsHolders(t *testing.T) {
	slow.EvenIfShort(t)
	inTown(t, plan{cohortMbit: 20, otherMbit: 20, peers: 53, size: proof.MaxBlockBytes, routeless: true, seed: 1}, func(w *town) {
		w.spoil(4 * time.Second)
		w.keepWriting(500 * time.Millisecond)
		took := latencies(w.crowd(0.8, 20*time.Second), settled, time.Hour)
		copies := float64(w.seeds.Load()) / wire.MaxPieces / float64(w.seq.Load())
		if t.Logf("%.2f copies; p50 %v, p99 %v", copies, took[len(took)/2], p99(took)); copies > 1.5 || p99(took) > 700*time.Millisecond {
			t.Fail()
		}
	})
}

// wantAllServed fails if any read of a crowd failed or was stale.
func wantAllServed(t *testing.T, visits []*visit) {
	t.Helper()
	took := latencies(visits, 0, time.Hour)
	if served := slices.Index(took, time.Hour); served >= 0 {
		t.Errorf("%d of %d reads failed", len(took)-served, len(took))
	}
}

func TestASmallNetworkServesACrowdThatItsCohortAloneCannot(t *testing.T) {
	slow.EvenIfShort(t)
	for _, peers := range []int{7, 10} {
		for _, times := range []float64{1.1, 1.5} {
			inTown(t, plan{cohortMbit: 20, peers: peers, size: 512 << 10, seed: 1}, func(w *town) {
				wantAllServed(t, w.crowd(times, 14*time.Second))
			})
		}
	}
}

// The crowd wants over four fifths of what the seven holders' lines carry.
func TestASmallNetworkServesACrowdThatNearlyFillsItsHolders(t *testing.T) {
	slow.Test(t)
	inTown(t, plan{cohortMbit: 20, peers: 7, size: 512 << 10, seed: 1}, func(w *town) {
		wantAllServed(t, w.crowd(2, 14*time.Second))
	})
}

func TestASmallNetworkServesACrowdThatComesInBursts(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "reads-1501", `\d+ of \d+ reads failed`) {
		return
	}
	inTown(t, plan{cohortMbit: 20, peers: 7, size: 512 << 10, seed: 6}, func(w *town) {
		wantAllServed(t, w.crowd(2, 14*time.Second))
	})
}

// Every holder lies, and the crowd is more than the cohort can serve. Members check holders at a bounded rate, so it takes them some seconds.
func TestMembersStopNamingCachesThatLie(t *testing.T) {
	slow.EvenIfShort(t)
	inTown(t, plan{cohortMbit: 20, peers: 7, size: 512 << 10, seed: 1}, func(w *town) {
		for _, peer := range w.others {
			w.houses[peer.ID].lies.Store(true)
		}
		var first, later int
		for at, named := range map[time.Duration]*int{3 * time.Second: &first, 12 * time.Second: &later} {
			time.AfterFunc(at, func() {
				*named = len(w.houses[w.members[0].ID].Query(proof.Key{}, &wire.Query{Block: w.ref().Block, TakesCaches: true}, w.member).(*wire.Head).Advice.Holders)
			})
		}
		if w.crowd(1.5, 12*time.Second); first == 0 || later > 0 {
			t.Errorf("%d caches that lie are named at first, and %d later", first, later)
		}
	})
}
