# Optimising by a recorded profile

**Problem.** A transfer's profile is flat. Of its 70,000 instructions the costliest function has 4,500, and only thirteen have over 1,000. HammerDB's functions are as flat. No local change could gain a tenth.

**Chosen:** tell the compiler what is hot. `scripts/train.sh` records a mix of ledgers, forms and reports, and release builds use the result. They also have one unit of code generation for each crate,
since the profile names a private function by its unit. **The two were timed only together.**

0.4.0 against the first such build, which has the same path for a payment. `legs.sql` is not in the mix.

| | 0.4.0 | with the profile |
|---|---|---|
| instructions for a transfer | 70,300 | 58,700 |
| a point read | 29,900 | 23,000 |
| `legs.sql` | 141,000 | 118,100 |
| the hub's µs in user space, three times in turn | 18; 18; 19 | 14; 14; 15 |
| thousands a second meanwhile | 52; 55; 49 | 63; 63; 57 |

The last two rows are of eight pipelines on two instances, on a saturated machine.

| how to deliver it | verdict |
|---|---|
| Train in each build | It takes two builds, a cluster and LLVM's tools, and no two programs would be alike. |
| A flag in the Makefile | `cargo build --release` would give a slower program, and each would undo the other's build. |
| **Keep the profile, and add the flag in a wrapper of the compiler** | Chosen. The file has 2.5 MB once functions with no count of 10,000 are left out, and 7.7 with them. |

**Costs.** A release build takes about 38 minutes of processor time, much of it in a few long steps. The profile goes stale without a word, which only `make instructions` notices.
`cargo install --git` and other compilers get none of it.

**Wrong guess:** that a profile would outlast small changes. A symbol's name has a hash of its crate's version and dependencies, so one new dependency of `runtime` meant recording again.

**Not tried:** fat LTO, and a newer target processor.
