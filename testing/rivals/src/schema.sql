DROP TABLE IF EXISTS audit_books, audit_counter, audit_journal, audit_backlog, audit_done, audit_firsts, audit_mutex;
DROP SEQUENCE IF EXISTS audit_serials;

CREATE SEQUENCE audit_serials;

-- These two are only there to be locked.
CREATE TABLE audit_books (book bigint PRIMARY KEY, visitor bigint);
INSERT INTO audit_books SELECT book, 0 FROM generate_series(0, 4) book;
CREATE TABLE audit_counter (book bigint PRIMARY KEY);

CREATE TABLE audit_journal (
    book bigint, serial bigint DEFAULT nextval('audit_serials'), ticket bigint, balance bigint,
    PRIMARY KEY (book, serial)
);
INSERT INTO audit_journal SELECT book, 0, 0, 0 FROM audit_books;

-- No constraint keeps two workers from doing one job.
CREATE TABLE audit_backlog (job bigint PRIMARY KEY);
CREATE TABLE audit_done (worker bigint, job bigint, PRIMARY KEY (worker, job));

CREATE TABLE audit_firsts (key bigint PRIMARY KEY, ticket bigint);
CREATE TABLE audit_mutex (key bigint PRIMARY KEY);

CREATE OR REPLACE PROCEDURE audit_take(p_key bigint) LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_advisory_xact_lock(-1000 - p_key); END $$;
CREATE OR REPLACE PROCEDURE audit_share(p_key bigint) LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_advisory_xact_lock_shared(-1000 - p_key); END $$;
CREATE OR REPLACE PROCEDURE audit_linger(p_millis bigint) LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep(p_millis / 1000.0); END $$
