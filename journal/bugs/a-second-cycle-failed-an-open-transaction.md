# An open transaction got 40P01 in a cycle that a whole one could have left unseen

**Found by** an independent test of the path of a payment. It was new in 0.6.0.

**How it showed.** A whole transaction was in a cycle of waits with one open transaction, and then with another. The locks had two masters. The second open transaction got 40P01.

**Cause.** In a cycle that only a survey finds, a transaction gave way only once, since the cycle might rest on locks that its session keeps.

**Fix.** One whose session keeps none gives way each time. It then waits without locks until the cycle has ended, as it does for a cycle that a master sees.

**Cost.** None is known.

**Test** (session, `waits`). `one_who_can_let_go_unseen_gives_way_again`.
