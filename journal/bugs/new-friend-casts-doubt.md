# A new friend that had lost nothing made mail unknown

**Found by** the fault search, as seed 2748 of `--aim friends`.

**How it showed.** A node gains a friend, and loses its disk before that friend has been refilled. Its older friends are whole. A letter on its way ended `unknown`. (D5)

**Cause.** A keeper could say that it was refilled, or had never held a batch. In between it admitted a loss.

**Fix.** A third flag says that it has lost nothing and is not yet refilled. Like one that held nothing, such a friend casts no doubt and vouches for nothing.
A label that has once admitted a loss, for damage or a full disk, has an epoch and cannot say so.

**Tests.** The seed failed before, and is in `TestSeedsOfEachAimThatOnceFailed`. `TestAShelfThatAwaitsItsFirstRefillAdmitsOnlyARealLoss` guards the other side.

**Cost.** One bit in an answer, which 843aa44 skips. A keeper that has ever lost a disk still cannot say it.
