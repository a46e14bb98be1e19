# 1320. What is bound is authorized, by its type

## The problem

The binder notes the privileges that an expression takes, and the executor checks them. Six callers outside `plan` had a binder of their own, and one dropped the notes. Any role could read any table.
Two more rules rested on habit: all stored text read with its owner's rights, where no owner meant the administrator; and a deferred trigger ran for whoever came to it.

## What was chosen

- `Binder` is private to `plan`. `bind::standalone` gives other crates an `Unauthorized<T>`, which only an `Authorizer` opens, or else an expression that takes no privilege, or no expression.
- The binder has a `Lender`: nobody, a role or the administrator. `isolated` takes one as an argument, so each kind of stored text must say which it has. Only a view has one.
- A deferred duty notes who deferred it.

## What was rejected

| option | why not |
|---|---|
| Add the missing `enter` | It mends one caller. The next could forget it again. |
| `#[must_use]` on `Uses` | The faulty line was `(slot_count, _)`, which that accepts. |
| Run every deferred trigger for the session | A `SECURITY DEFINER` routine that posts entries and checks them at once with `SET CONSTRAINTS` works in PostgreSQL, and would get 42501. |
| Run every deferred trigger for whoever deferred it, as PostgreSQL 18 does | The manual promises the session's role. At the commit the routine's search path is gone, so its owner's rights would meet the caller's path. |

So a deferred trigger runs for the session, unless the principal that deferred it also hastens it.

## What is left

Inside `plan`, the compiler of routines and the binder of formulas still handle `Uses` themselves. Plans carry theirs, and `enter` checks them by convention. `every_place` guards those.
