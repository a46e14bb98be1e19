//! One promise at a time.
