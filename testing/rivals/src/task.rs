//! What the rivals send.

const DRAW: &str = "SELECT nextval('audit_serials')";

/// So many tickets in a row race for one key.
const TICKETS_PER_KEY: i64 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    Draw,
    /// Locks a book, and draws twice. If the mode admits only one holder, the first draw is an entry's key.
    Hold(Book, Mode),
    /// Only locks it, as a payment does. With no draw to make it wait, that is left to its commit.
    Pass(Book, Mode),
    /// Reads the latest entries, without a lock.
    Follow(Book),
    AddJob,
    TakeJobs,
    /// Tries to be the first to insert this key.
    Race(i64),
    /// Tries to insert a key that serves as a mutex, and leaves it there.
    Enter,
    /// Deletes that key.
    Leave,
}

/// An entry of a ledger takes its balance from the one before. That of an outbox reads nothing, so only
/// the lock puts it in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Book {
    LedgerUnderRow,
    OutboxUnderRow,
    LedgerUnderAdvisory,
    OutboxUnderAdvisory,
    OutboxUnderTable,
}

/// Advisory keys and tables are locked only with `Share` and `Exclusive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    KeyShare,
    Share,
    NoKeyUpdate,
    /// The same lock, but taken by a plain `UPDATE`.
    Change,
    Exclusive,
}

impl Mode {
    const ALL: [Self; 5] =
        [Self::KeyShare, Self::Share, Self::NoKeyUpdate, Self::Change, Self::Exclusive];

    pub(crate) fn opposes(self, other: Self) -> bool {
        match (self.min(other), self.max(other)) {
            (Self::KeyShare, stronger) => stronger == Self::Exclusive,
            (_, stronger) => stronger != Self::Share,
        }
    }
}

impl Book {
    pub(crate) const ALL: [Self; 5] = [
        Self::LedgerUnderRow,
        Self::OutboxUnderRow,
        Self::LedgerUnderAdvisory,
        Self::OutboxUnderAdvisory,
        Self::OutboxUnderTable,
    ];

    pub(crate) fn is_ledger(self) -> bool {
        matches!(self, Self::LedgerUnderRow | Self::LedgerUnderAdvisory)
    }

    fn is_under_row(self) -> bool {
        matches!(self, Self::LedgerUnderRow | Self::OutboxUnderRow)
    }

    fn lock(self, mode: Mode, ticket: i64) -> (&'static str, Vec<i64>) {
        let book = self as i64;
        let sql = match (self, mode) {
            (Self::OutboxUnderTable, Mode::Exclusive) => {
                return ("LOCK audit_counter IN EXCLUSIVE MODE", vec![]);
            }
            (Self::OutboxUnderTable, _) => "DELETE FROM audit_counter WHERE book = $1",
            (_, Mode::Exclusive) if !self.is_under_row() => "CALL audit_take($1)",
            _ if !self.is_under_row() => "CALL audit_share($1)",
            (_, Mode::KeyShare) => "SELECT 1 FROM audit_books WHERE book = $1 FOR KEY SHARE",
            (_, Mode::Share) => "SELECT 1 FROM audit_books WHERE book = $1 FOR SHARE",
            (_, Mode::NoKeyUpdate) => "SELECT 1 FROM audit_books WHERE book = $1 FOR NO KEY UPDATE",
            (_, Mode::Exclusive) => "SELECT 1 FROM audit_books WHERE book = $1 FOR UPDATE",
            (_, Mode::Change) => {
                return ("UPDATE audit_books SET visitor = $2 WHERE book = $1", vec![book, ticket]);
            }
        };
        (sql, vec![book])
    }

    fn entry(self) -> &'static str {
        if self.is_ledger() {
            "INSERT INTO audit_journal (book, ticket, balance) SELECT book, $2, balance + 1 \
             FROM audit_journal WHERE book = $1 ORDER BY serial DESC LIMIT 1 RETURNING serial"
        } else {
            "INSERT INTO audit_journal (book, ticket, balance) VALUES ($1, $2, 0) RETURNING serial"
        }
    }
}

impl Task {
    /// `below` gives any number under its argument.
    pub fn choose(ticket: i64, mut below: impl FnMut(usize) -> usize) -> Self {
        match below(54) {
            0..3 => Self::Draw,
            3..9 => Self::Follow(Book::ALL[below(5)]),
            9..14 => Self::AddJob,
            14..18 => Self::TakeJobs,
            18..23 => Self::Race(ticket / TICKETS_PER_KEY),
            23 => Self::Hold(Book::OutboxUnderTable, Mode::Exclusive),
            24..26 => Self::Hold(Book::OutboxUnderTable, Mode::Share),
            26 => Self::Pass(Book::OutboxUnderTable, Mode::Share),
            46..50 => Self::Enter,
            50.. => Self::Leave,
            number => {
                let book = Book::ALL[below(4)];
                let mode = match Mode::ALL[below(5)] {
                    mode if book.is_under_row() => mode,
                    Mode::KeyShare | Mode::Share => Mode::Share,
                    _ => Mode::Exclusive,
                };
                if number < 32 { Self::Pass(book, mode) } else { Self::Hold(book, mode) }
            }
        }
    }

    /// Whether it may have to wait for a lock.
    pub fn may_wait(self) -> bool {
        matches!(self, Self::Hold(..) | Self::Pass(..) | Self::Race(_) | Self::Enter | Self::Leave)
    }

    /// That counts as a change of schema, and cannot be sent as a pipeline outside a block.
    pub fn locks_table(self) -> bool {
        self == Self::Hold(Book::OutboxUnderTable, Mode::Exclusive)
    }

    /// Each with the values of its parameters. A task that locks does so first. Its draws come second and last.
    pub fn statements(self, ticket: i64) -> Vec<(&'static str, Vec<i64>)> {
        let draw = || (DRAW, vec![]);
        let mut statements = match self {
            Self::Draw => return vec![draw()],
            Self::Pass(book, mode) => return vec![book.lock(mode, ticket)],
            Self::Follow(book) => {
                let latest =
                    "SELECT serial FROM audit_journal WHERE book = $1 ORDER BY serial DESC LIMIT 4";
                return vec![(latest, vec![book as i64])];
            }
            Self::AddJob => return vec![("INSERT INTO audit_backlog VALUES ($1)", vec![ticket])],
            Self::Leave => return vec![("DELETE FROM audit_mutex WHERE key = 0", vec![])],
            Self::Enter => {
                let insert =
                    "INSERT INTO audit_mutex VALUES (0) ON CONFLICT DO NOTHING RETURNING key";
                vec![(insert, vec![]), draw()]
            }
            Self::Hold(book, mode) if mode.opposes(mode) => {
                vec![book.lock(mode, ticket), (book.entry(), vec![book as i64, ticket])]
            }
            Self::Hold(book, mode) => vec![book.lock(mode, ticket), draw()],
            Self::TakeJobs => {
                let take = "WITH next AS \
                    (SELECT job FROM audit_backlog ORDER BY job LIMIT 2 FOR UPDATE SKIP LOCKED) \
                    INSERT INTO audit_done SELECT $1, job FROM next RETURNING job";
                let remove = "DELETE FROM audit_backlog \
                    WHERE job = ANY (ARRAY(SELECT job FROM audit_done WHERE worker = $1))";
                vec![(take, vec![ticket]), draw(), (remove, vec![ticket])]
            }
            Self::Race(key) => {
                let insert =
                    "INSERT INTO audit_firsts VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING key";
                vec![(insert, vec![key, ticket]), draw()]
            }
        };
        // A few linger for long enough to outlast their lock's master.
        let millis = if ticket % 128 == 0 { 600 } else { 20 };
        statements.extend((ticket % 4 == 0).then(|| ("CALL audit_linger($1)", vec![millis])));
        statements.push(draw());
        statements
    }
}
