package register

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/disk"
)

// restart keeps the log and its friends. Friend 2 is dark from then on, if the disk is lost.
func (p *process) restart(f Folder, lost bool) *process {
	memory, origin := p.world.Own.Memory, disk.Origin{}
	if lost {
		memory, origin.Suspect, p.world.Friends[2].Dark = &disk.Memory{}, "its disk is empty", true
	}
	p.world.Boot(memory, origin)
	if p.world.Wait(15 * time.Second); p.world.Log.HalfOpen() != p.world.Friends[2].Dark {
		p.t.Fatal("the log is not half open")
	}
	p.Register = New()
	p.See(f)
	return p.hears(nil)
}

// onlyAtFriend2 has nobody else hear of what follows.
func (p *process) onlyAtFriend2() *process {
	p.world.Wait(time.Minute)
	p.world.Friends[0].Dark, p.world.Friends[1].Dark = true, true
	return p
}

func (p *process) lose(f Folder) *process {
	p.world.Wait(time.Minute)
	p.world.Friends[0].Dark, p.world.Friends[1].Dark = false, false
	return p.restart(f, true)
}

func (p *process) becomeWhole() *process {
	p.world.Friends[2].Dark = false
	p.world.Wait(time.Minute)
	return p.hears(nil)
}

func (p *process) expectWorking(when string, present places, working ...access.Pass) {
	p.t.Helper()
	for pass := range present {
		if works := !p.Revoked(pass) && !p.Dormant(pass); works != slices.Contains(working, pass) {
			p.t.Errorf("%s, pass %d works: %t\n%s", when, pass, works, p.file())
		}
	}
}

func TestOnlyPassesThatAreIssuedSinceTheLossWorkWhileHalfOpen(t *testing.T) {
	const kept, revoked, renewed, renewal, forward, unlogged = 1, 2, 3, 4, 5, 6
	old := places{kept: phone, revoked: ByHand, renewed: ana}
	p := started(t, old, "", nil)
	file := p.file()
	p.onlyAtFriend2().edit(places{kept: phone, renewed: ana}).hears(nil)

	old[unlogged] = OfToken + "screen" // it was added while the node was stopped, at some time before the copy was made
	p.lose(folder(old, file)).expectWorking("on the old copy", old)
	now := places{kept: phone, revoked: ByHand, renewal: ana, forward: ByHand, unlogged: old[unlogged]}
	p.edit(now).hears(nil).expectWorking("after the edits", now, renewal, forward)
	p.restart(folder(now, p.file()), false).expectWorking("after a restart", now, renewal, forward)
	p.becomeWhole().expect("once it is whole", revoked, renewed).expectWorking("once it is whole", now, kept, renewal, forward, unlogged)
}

func TestARevocationThatIsInHandCountsWhileHalfOpen(t *testing.T) {
	p := started(t, places{1: ByHand}, "", nil)
	file := p.file()
	p.edit(nil).hears(nil).lose(folder(places{1: ByHand}, file)).expect("on the old copy", 1)
}

func TestAnEarlyCopyIsRuledOnOnlyOnceTheNodeIsWhole(t *testing.T) {
	const gone, kept = 1, 2
	p := starting(t, folder(nil, "")).onlyAtFriend2()
	p.Register = upgraded(t, places{kept: ByHand}).Register
	f := folder(places{gone: ByHand, kept: ByHand}, "")
	f.Late, f.Early = true, []access.Pass{gone, kept}
	p.hears(nil).lose(f).expect("while it is half open").becomeWhole().expect("once it is whole", gone)
}

func TestATokenThatComesAndGoesWhileHalfOpenShutsOutEarlierOnesWhateverTheDate(t *testing.T) {
	p := starting(t, folder(places{1: phone}, "")).onlyAtFriend2().hears(nil)
	file := p.file()
	p.date = time.Time{}
	p.lose(folder(nil, "")).edit(places{2: phone}).hears(nil).edit(nil).hears(nil).becomeWhole()
	p.restart(folder(places{1: phone}, file), false).expect("on the old copy", 1, 2)
}
