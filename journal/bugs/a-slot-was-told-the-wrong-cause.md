# A slot was told the wrong cause of its loss

A slot was broken for lack of room while it read a spilled change log. That run was deleted under it, so its client heard that the stream was "lost or damaged".
`a_large_delete_of_a_published_table_works_on_full_disks` showed it when [541](../decisions/541-runs-without-zeroing.md) gave its seed another history.
A reader that finds a part missing now gets the cause that the register has.
