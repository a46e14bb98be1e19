//! Seeded choices.

pub struct Random(u64);

fn setting(name: &str) -> u64 {
    std::env::var(name).map_or(1, |text| text.parse().expect("a number"))
}

pub fn rounds() -> usize {
    setting("CONCLAVE_ROUNDS") as usize
}

impl Random {
    pub fn seeded() -> Self {
        Self(setting("CONCLAVE_SEED"))
    }

    /// Another, which draws other choices.
    pub fn fork(&mut self) -> Self {
        Self(self.below(u32::MAX as usize) as u64)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (((self.0 >> 32) * bound as u64) >> 32) as usize
    }

    pub fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    /// One of the choices, which are separated by `|`.
    pub fn pick<'a>(&mut self, choices: &'a str) -> &'a str {
        let index = self.below(choices.split('|').count());
        choices.split('|').nth(index).unwrap()
    }

    /// Replaces each `#` with a digit.
    pub fn digits(&mut self, pattern: &str) -> String {
        pattern
            .chars()
            .map(|next| if next == '#' { char::from(b'0' + self.below(10) as u8) } else { next })
            .collect()
    }
}
