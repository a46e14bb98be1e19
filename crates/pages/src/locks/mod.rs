//! The global locks: getting pages that are not here, and giving up those that are.
//!
//! A `claim` asks for several pages at once, and an `interest` ties it to each; `age` says who wins a
//! tie. This instance's `holder` asks the page's `directory`, which has the page's present holder
//! give it up (`recall`). A reader may `borrow` a copy, and do without the lock.

pub(crate) mod age;
pub(crate) mod borrow;
pub(crate) mod claim;
pub(crate) mod directory;
pub(crate) mod holder;
pub(crate) mod interest;
pub(crate) mod recall;
