# The manifests could not be listed behind many empty leaves

**How it showed.** `a_manifest_may_be_larger_than_the_cache` got `TooLarge` once the new logs had changed its timing. The first guess, that
records had grown now that they hold whole rows, was wrong.

**Cause,** by reading: removing a manifest empties its leaves, and merging them comes later, or never. Both the removal and the listing
scanned over them and then validated that scan, which needs all of them in the cache at once.

**Fix.** The next key is found by a reader that is never validated. The listing repeats that search after its instant, and begins again if it finds other trees.
