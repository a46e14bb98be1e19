# Incremental backups of 3.4 GiB

They had been tried only to 250 MiB ([155](155-backups-that-share-their-files.md)). This was one series, of 40 million transfers in 61 runs, beside 6,000 payments a second on a busy machine. Nothing failed, and nothing was changed.

| backup | what happened to it | its last attempt: found there | took | peak memory |
|---|---|---|---|---|
| 1 | killed twice after 4 s; then its instance was killed | 1.6 of 3.3 GiB | 11 s | 252 MiB |
| 2 | 15 s later | 3.2 of 3.3 GiB | 2.5 s | 321 MiB |
| 3 | a minute later; killed once | 1.2 of 3.4 GiB | 25 s | 564 MiB |
| 4 | with `--keep 3`, which removed the first | 3.3 of 3.4 GiB | 14 s | 578 MiB |

The three that were kept were each restored into a cluster of another shape, in 10 to 17 s and under 200 MiB. The books verified, and each count of transfers lay between those read before and after its backup. `check` found the second sound.

- **Compaction makes old rows new.** The third backup copied 2.1 GiB for 40 MB of payments. The likely cause is that the loaded history was still sinking into its bottom level. In the long run a backup copies what compaction has written since the last, or all, whichever is less.
- Each restore was first killed after 4 s, and then began from nothing: it records its progress every 10 s. Going on from a bookmark was not seen at this size.

```sh
conclave up --detach --cache 128MiB --redo 512MiB --disks 4 --disk-size 5GiB
conclave bench --accounts 500000 --history 40000000 --steps load
conclave bench --steps run --rate 6000 --connections 100 --duration 900s &
timeout -s KILL 4 conclave backup B; conclave backup B --json    # and so on
conclave init --dir R --instances 2 --disks 6; conclave restore --dir R B --number 2; conclave up --dir R --detach
conclave bench --dir R --steps verify
```
