# A caller's nonce had only 64 bits

**How it showed.** By reading. [The pass](a-flood-keeps-a-member-out.md) took half of the nonce's place in the greeting. Whoever had recorded very many handshakes could
have waited for a nonce to come again, and replayed a callee's proof.

**Fix.** The greeting must keep its size. So the caller sends another 64 random bits with its proofs, and the proofs of both ends cover them.

**Test.** `handshake::a_callees_proof_is_good_for_only_one_rest_of_the_nonce`.

**Cost.** Eight bytes in each handshake. It is part of protocol 35.
