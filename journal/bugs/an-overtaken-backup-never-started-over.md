# An archive's overtaken backup never started over

**Seen** in the simulator: an archive had no backup to build on after six minutes. Its drawn limits lay below the rate of the redo, so the first backup was rightly overtaken three times.
But each later try then failed within 0.1 s. The restarts were counted in the progress, which the tries shared, so they went on from the same overtaken draft for ever.
Only the test shares it; `conclave archive` was not affected.

**Mended.** Each try counts its own. The test was wrong too, in demanding that such a backup finish. It now lifts its limits once it has been told that they are too low.
