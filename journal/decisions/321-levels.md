# Levels, and the way back

**The problem.** The handshake demanded one protocol number, so no two releases could run side by side, and `status` took a refusal for a dead disk.

**What was chosen.** The epoch record's level says what may be written and sent. A handshake only checks that two ranges overlap.

- *A level for each connection* was the first idea. Connections outlive a finalize, and whatever one member writes all must read, so it would select nothing.
- *The range fits the old two bytes:* the newest protocol, and a count of older ones. Release 0.1 thereby offers exactly 36, and can be named.
- *Finalizing needs every configured instance to be a member.* What a stopped one last ran says nothing of what it will run next.
- *Three places refuse an old program,* since each alone has a gap. A disk server reads the level in its own header, but a blank disk has none. The handshake
  refuses it, but a connection may be older than the level. So members also check the level in each answer.

An interrupted finalize may have left its record accepted on one vote disk, from where any later ballot can carry it. So the way back ends when
the command starts, not when it succeeds.

A test build can pose as level 3, whose record has another format number. No message differs at that level, so the first real one still has to prove its own variants.
