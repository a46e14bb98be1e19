# `check` stopped at the first loss, and did not say so

**Found** by an independent test of the disks, on 0.4.1.

**Symptom.** Beside one lost block of a plain file, `check --repair` neither named nor mended a run's rotten copy. For a lost page it named no tree.

**Cause.** Trees, runs and tables were checked only if all before them was sound. A lost root, or any table that could not be read, would also have ended the check with an error.

**Fix.** Every layer is checked. A lost page is a problem of its tree, and of its table. A layer that damage keeps from being read is listed as not wholly checked.

**Cost.** A check of a damaged cluster takes as long as that of a sound one.

**Test.** `a_check_goes_on_to_every_layer_beside_a_loss_and_names_the_tree_of_a_lost_page`, in the tests of the scrub.
