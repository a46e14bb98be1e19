# `status` and `top` told their own timeouts as facts

**How it showed.** On a machine at a load of over 150, `top` showed disks as offline and said "Not serving", while the cluster served and no epoch had taken a disk out.

**Cause.** `top` gives each process 0.7 s, and `status` 1 s. A disk that had not answered by then was `offline`, whatever the epoch said. Two such mirrors, or most vote disks,
made `serving` false. Without the vote disks a serving instance was `joining`, and a silent one `down`.

**Fix.** Silence is no fact, since the observer may be the one who is slow or cut off. A silent disk that no epoch is known to have taken out has the state `null`, as has a silent
instance while the votes are unheard. So has `serving`, if it rests on them. The headline then begins with "Not known", and counts those that did not answer. A port that refuses is still a fact.

**Test.** `status::what_the_observer_does_not_hear_is_not_known` cuts the observer off from one process after another.

**Cost.** Those three fields can be `null`. A vote majority that really is paused shows as "Not known" until the instances have lost contact and say so, or requests pile up.
