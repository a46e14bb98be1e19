DROP TABLE IF EXISTS audit_deeds, audit_references, audit_rows, audit_archive, audit_summaries, audit_copy,
    audit_causes, audit_triggered, audit_deferred;

CREATE TABLE audit_deeds (clerk bigint, number bigint, ticket bigint, jobs bigint, PRIMARY KEY (clerk, number));
CREATE TABLE audit_rows (number bigint, batch bigint, value bigint NOT NULL, padding text, PRIMARY KEY (number, batch));
CREATE TABLE audit_references (
    number bigint, batch bigint, PRIMARY KEY (number, batch), FOREIGN KEY (number, batch) REFERENCES audit_rows
);
CREATE TABLE audit_archive (ticket bigint, number bigint, batch bigint, value bigint, PRIMARY KEY (ticket, number, batch));
CREATE TABLE audit_summaries (
    ticket bigint PRIMARY KEY, accounts bigint, money bigint, entries bigint, transfers bigint, pulse bigint
);

-- Clients insert only causes, with the item's sign turned. Three triggers do the rest.
CREATE TABLE audit_causes (list bigint NOT NULL, item bigint PRIMARY KEY);
CREATE TABLE audit_triggered (list bigint PRIMARY KEY, items text NOT NULL);
CREATE TABLE audit_deferred (item bigint PRIMARY KEY);

CREATE OR REPLACE FUNCTION audit_before() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.item := -NEW.item;
    RETURN NEW;
END $$;
CREATE OR REPLACE FUNCTION audit_after() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_triggered VALUES (NEW.list, ' ' || NEW.item)
        ON CONFLICT (list) DO UPDATE SET items = audit_triggered.items || excluded.items;
    RETURN NULL;
END $$;
CREATE OR REPLACE FUNCTION audit_at_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_deferred VALUES (NEW.item);
    RETURN NULL;
END $$;

CREATE TRIGGER audit_before BEFORE INSERT ON audit_causes FOR EACH ROW EXECUTE FUNCTION audit_before();
CREATE TRIGGER audit_after AFTER INSERT ON audit_causes FOR EACH ROW EXECUTE FUNCTION audit_after();
CREATE CONSTRAINT TRIGGER audit_at_commit AFTER INSERT ON audit_causes DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION audit_at_commit();
