# Secrets that change, and encrypted backups

**Changing secrets.** Each process reads its `secrets/` again every second. A signal would have to reach 32 processes on many hosts, and one that missed it would work
until its next reconnection, perhaps months later. Sending secrets through the cluster would let a leaked key follow its own replacement.

A caller proves both of its keys, so two processes talk if they have any in common, and a change takes two steps: add, retire. Proving only one would take three.

Certificates were valid until the year 4096. Now they last two years, which makes expiry a new way to stop a cluster: hence the alert, 30 days ahead, from what each
process has loaded. They are still valid from long ago, so a clock that is behind locks nobody out.

**Backups.** A restore reads hundreds of files a little at a time, and a later backup must read the earlier one's. So the encryption wraps the store, in chunks of 16 KiB that can be
opened singly, with AES-256-GCM and HKDF from `ring`, which TLS already rests on. `age` was considered: it has a reviewed format and public keys, but a backup that cannot
read its predecessor cannot be incremental, and its seekable reader would need an adapter of about the same size. The framing is therefore our own, and has had no outside review.
Its cost was not measured.
